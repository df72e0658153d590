package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/metadata"
)

// MissingDictionary names a table whose archived values need a dictionary that no catalog has.
type MissingDictionary struct {
	Table string `json:"table"`
	// First is the position of the first such value.
	First api.Position `json:"first"`
}

// FindDictionary returns the dictionary id of table from any intact catalog, or nil. A replay's own catalogs may lack
// it: a backup omits those that the table's setting excludes, and CatalogFiles every content dictionary before cluster
// version 5.
func (a *Archive) FindDictionary(ctx context.Context, table api.TableID, id uint32) (*metadata.Dictionary, error) {
	objects, err := a.listCatalogObjects(ctx)
	for _, object := range slices.Backward(objects) {
		catalog, err := a.readCatalogObject(ctx, object)
		if errors.Is(err, ErrDamaged) {
			continue
		} else if err != nil {
			return nil, err
		}
		if definition := catalog.State.GetTable(table); definition != nil {
			for _, dictionary := range definition.Dictionaries {
				if dictionary.ID == id {
					return &dictionary, nil
				}
			}
		}
	}
	return nil, err
}

// findOldestDictionaryVersion returns the highest version, up to that of state, from which on objects have every
// dictionary of state's tables. The backup with state, or a later one, may omit one that FindDictionary then needs.
func (a *Archive) findOldestDictionaryVersion(
	ctx context.Context, objects []catalogObject, state *metadata.State,
) (uint64, error) {
	version, checker := state.Version, newDictionaryChecker(&metadata.State{})
	for _, object := range slices.Backward(objects) {
		catalog, err := a.readCatalogObject(ctx, object)
		if errors.Is(err, ErrDamaged) || errors.Is(err, ErrGap) {
			continue
		} else if err != nil {
			return 0, err
		}
		for _, table := range catalog.State.Tables {
			isUndefined := func(dictionary metadata.Dictionary) bool { return !checker.isDefined[dictionary.ID] }
			if state.GetTable(table.ID) != nil && slices.ContainsFunc(table.Dictionaries, isUndefined) {
				version = min(version, object.version)
			}
		}
		checker.addState(catalog.State)
	}
	return version, nil
}

// dictionaryChecker compares the dictionaries that entries use with those that catalogs define.
type dictionaryChecker struct {
	// start is the state from which a replay begins.
	start      *metadata.State
	isDefined  map[uint32]bool
	tableNames map[api.TableID]string
	// uses holds, in log order, the first use of each dictionary in isUsed.
	uses    []dictionaryUse
	isUsed  map[uint32]bool
	decoder logentry.Decoder
	// live holds the tables of the last catalog entry.
	live []api.TableID
}

type dictionaryUse struct {
	id       uint32
	table    api.TableID
	position api.Position
}

func newDictionaryChecker(start *metadata.State) *dictionaryChecker {
	c := &dictionaryChecker{
		start: start, isDefined: map[uint32]bool{}, tableNames: map[api.TableID]string{}, isUsed: map[uint32]bool{},
	}
	c.addState(start)
	return c
}

func (c *dictionaryChecker) addState(state *metadata.State) {
	for _, table := range state.Tables {
		c.tableNames[table.ID] = table.Name
		for _, dictionary := range table.Dictionaries {
			c.isDefined[dictionary.ID] = true
		}
	}
}

func (c *dictionaryChecker) addFrame(frame *logentry.Frame) error {
	entries, err := c.decoder.Decode(frame)
	if err != nil {
		return fmt.Errorf("%w: the frame that ends at %v: %w", ErrDamaged, frame.Last(), err)
	}
	for offset := range entries {
		if catalog := entries[offset].Catalog; catalog != nil {
			c.live = slices.Clone(catalog.Live)
		}
		for _, write := range entries[offset].Writes {
			if id := storedvalue.GetDictionaryID(write.Value); id != 0 && !write.Delete && !c.isUsed[id] {
				c.isUsed[id] = true
				position := api.Position{Epoch: frame.Epoch, Index: frame.FirstIndex + uint64(offset)}
				c.uses = append(c.uses, dictionaryUse{id, write.Table, position})
			}
		}
	}
	return nil
}

// hasUndefinedTable reports whether the added frames end with a table that was created after c.start, and that no state has.
func (c *dictionaryChecker) hasUndefinedTable() bool {
	return slices.ContainsFunc(c.live, func(id api.TableID) bool { return id >= c.start.NextTable && c.tableNames[id] == "" })
}

// listMissing returns at most one element for each table. It omits tables that were dropped before c.start.
func (c *dictionaryChecker) listMissing(ctx context.Context, a *Archive) (missing []MissingDictionary, _ error) {
	var tables []api.TableID
	for _, use := range c.uses {
		wasDropped := use.table < c.start.NextTable && c.start.GetTable(use.table) == nil
		if c.isDefined[use.id] || wasDropped || slices.Contains(tables, use.table) {
			continue
		}
		if found, err := a.FindDictionary(ctx, use.table, use.id); err != nil {
			return nil, err
		} else if found == nil {
			tables = append(tables, use.table)
			name := cmp.Or(c.tableNames[use.table], fmt.Sprintf("#%d", use.table))
			missing = append(missing, MissingDictionary{name, use.position})
		}
	}
	return missing, nil
}
