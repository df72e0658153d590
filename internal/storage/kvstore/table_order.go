package kvstore

import (
	"bytes"
	"slices"
	"sync"

	"github.com/tervola/quorate/internal/api"
)

// A RANGE or a QUERY reads one table, which may have a small part of a generation's rows. So each table has an order of
// its own: a scan searches only that table's runs, and the rows of a table that nobody scans are sorted only by the drain.
// See journal/documents-speed.md.

// tableOrders divides the rows of a generation by table, on demand.
type tableOrders struct {
	// mutex guards the other fields, and the records of each table.
	mutex sync.Mutex
	// dividedCount rows of the generation are in tables.
	dividedCount int
	tables       map[api.TableID]*tableOrder
}

type tableOrder struct {
	// records ascends, and only grows.
	records []record
	orderCache
}

// findRowTable returns the table whose rows include every key of s, if there is one.
func (s span) findRowTable() (table api.TableID, isFound bool) {
	if len(s.lower) < tablePrefixBytes || s.lower[0] != prefixRow {
		return 0, false
	}
	table = decodeTable(s.lower)
	return table, bytes.HasPrefix(s.upper, s.lower[:tablePrefixBytes]) || bytes.Compare(s.upper, newTableSpan(prefixRow, table).upper) <= 0
}

// selectTable returns the cache of table, and its records among rows, which are the first rows of the generation.
func (o *tableOrders) selectTable(source *arena, rows []record, table api.TableID) (*orderCache, []record) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.divideRows(source, rows)
	selected := o.getTable(table)
	count := len(selected.records)
	if len(rows) == 0 {
		count = 0
	} else if len(rows) < o.dividedCount {
		count, _ = slices.BinarySearch(selected.records, rows[len(rows)-1]+1)
	}
	return &selected.orderCache, selected.records[:count:count]
}

// listTables returns the tables of rows, and perhaps others.
func (o *tableOrders) listTables(source *arena, rows []record) (tables []api.TableID) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.divideRows(source, rows)
	for table := range o.tables {
		tables = append(tables, table)
	}
	return tables
}

func (o *tableOrders) divideRows(source *arena, rows []record) {
	for ; o.dividedCount < len(rows); o.dividedCount++ {
		r := rows[o.dividedCount]
		if key := source.getKey(r); len(key) >= tablePrefixBytes {
			order := o.getTable(decodeTable(key))
			order.records = append(order.records, r)
		}
	}
}

func (o *tableOrders) getTable(table api.TableID) *tableOrder {
	order := o.tables[table]
	if order == nil {
		if o.tables == nil {
			o.tables = map[api.TableID]*tableOrder{}
		}
		order = new(tableOrder)
		o.tables[table] = order
	}
	return order
}

// getOrder returns an order that has every record of state in both part and keys.
func (g *generation) getOrder(state *generationState, part section, keys span) sectionOrder {
	cache, records := &g.orders[part], state.records[part]
	if table, isFound := keys.findRowTable(); isFound && part == sectionRows {
		cache, records = g.tableOrders.selectTable(&g.arena, records, table)
	}
	return cache.getOrder(&g.arena, records)
}

// mergeRuns is orderCache.mergeRuns for the committed rows of each table whose getTableBit is in tableBits.
func (g *generation) mergeRuns(tableBits uint64) {
	getRows := func() []record { return g.committed.Load().records[sectionRows] }
	for _, table := range g.tableOrders.listTables(&g.arena, getRows()) {
		if getTableBit(encodeTableKey(prefixRow, table, nil))&tableBits == 0 {
			continue
		}
		cache, _ := g.tableOrders.selectTable(&g.arena, nil, table)
		cache.mergeRuns(&g.arena, func() []record {
			_, records := g.tableOrders.selectTable(&g.arena, getRows(), table)
			return records
		})
	}
}
