package kvstore

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
)

func (c *catalog) isDropped(table api.TableID) bool {
	_, isLive := slices.BinarySearch(c.Live, table)
	return table < c.NextTable && !isLive
}

func (c *catalog) isFenced(table api.TableID) bool {
	_, isFenced := slices.BinarySearch(c.Fenced, table)
	return isFenced
}

// applyCatalog deletes the keys of newly dropped tables and the tombstones of tables that no longer keep them.
func (a *applier) applyCatalog(logged *logentry.Catalog) {
	previous := a.catalog
	current := &catalog{
		NextTable: logged.NextTable,
		Live:      slices.Sorted(slices.Values(logged.Live)),
		Fenced:    slices.Sorted(slices.Values(logged.Fenced)),

		Resubmittable: slices.Sorted(slices.Values(logged.Resubmittable)),
	}
	candidates := slices.Clone(previous.Live)
	for table := max(previous.NextTable, 1); table < current.NextTable; table++ {
		candidates = append(candidates, table)
	}
	for _, table := range candidates {
		if current.isDropped(table) {
			for _, prefix := range []byte{prefixRow, prefixTombstone, prefixExpiry} {
				a.batch.deleteSpan(newTableSpan(prefix, table))
			}
		}
	}
	for _, table := range slices.Concat(previous.Fenced, previous.Resubmittable) {
		if !logged.KeepsTombstones(table) {
			a.batch.deleteSpan(newTableSpan(prefixTombstone, table))
		}
	}
	a.batch.set(catalogKey, current.encode(), nil)
	a.catalog = current
	a.store.nextCatalog.Store(current)
}
