package backup

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage/archive"
)

// The log says exactly which tables exist and which are fenced at a position, and which catalog was in force. The rest of
// the control state comes from the catalogs around the restore point:
//
//   - Users, scopes and settings, from the last catalog before the point that has the log's tables.
//   - Dictionaries, the epoch history and the losses of earlier epochs, from the latest catalog. They only grow, and a
//     node may learn of them after the entries that depend on them.

// catalogHistory is not empty, and ascending in version.
type catalogHistory []archive.Catalog

// loggedCatalog is the part of kvstore.Store that describes the last applied catalog entry.
type loggedCatalog interface {
	GetApplied() api.Position
	GetNextTable() api.TableID
	IsDropped(table api.TableID) bool
	IsFenced(table api.TableID) bool
}

func listLiveTables(logged loggedCatalog) (live []api.TableID) {
	for table := api.TableID(1); table < logged.GetNextTable(); table++ {
		if !logged.IsDropped(table) {
			live = append(live, table)
		}
	}
	return live
}

func (h catalogHistory) getLatest() *metadata.State { return h[len(h)-1].State }

// hasSequence reports whether h has the catalog of a frame. The backup's may be slightly ahead of its position.
func (h catalogHistory) hasSequence(sequence uint64) bool {
	return sequence <= h[0].State.GetCatalogSequence() ||
		slices.ContainsFunc(h, func(catalog archive.Catalog) bool { return catalog.State.GetCatalogSequence() == sequence })
}

// deriveState returns the control state at the position of logged, and the names that it has given to tables that no
// catalog defines.
func (h catalogHistory) deriveState(
	logged loggedCatalog, precedesPoint func(archive.Catalog) bool,
) (_ *metadata.State, generatedNames []string) {
	live := listLiveTables(logged)
	offset := h.findInForce(logged.GetNextTable(), live, precedesPoint)
	state, latest := *h[offset].State, h.getLatest()
	state.Epoch = latest.Epoch
	state.History, state.Skips = latest.History, latest.Skips
	state.NextTable = max(latest.NextTable, logged.GetNextTable())
	state.LastDictionary = latest.LastDictionary
	isLater := func(loss metadata.Loss) bool { return loss.Epoch >= logged.GetApplied().Epoch }
	state.Losses = slices.DeleteFunc(slices.Clone(latest.Losses), isLater)
	state.PendingLosses, state.LossChecks = latest.PendingLosses, latest.LossChecks
	state.Fences = h.listFences(offset, logged, live)
	state.Tables = nil
	for _, id := range live {
		if table := h.findDefinition(id, offset); table != nil {
			state.Tables = append(state.Tables, *table)
		}
	}
	for _, id := range live {
		if state.GetTable(id) == nil {
			generatedNames = append(generatedNames, state.AddUndefinedTable(id))
		}
	}
	return &state, generatedNames
}

// findInForce returns the offset of the last catalog before the point, or of the nearest that has exactly these tables.
func (h catalogHistory) findInForce(
	nextTable api.TableID, live []api.TableID, precedesPoint func(archive.Catalog) bool,
) (offset int) {
	var matching []int
	for i, catalog := range h {
		if precedesPoint(catalog) {
			offset = i
		}
		if catalog.State.NextTable == nextTable &&
			slices.Equal(slices.Sorted(slices.Values(listTableIDs(catalog.State))), live) {
			matching = append(matching, i)
		}
	}
	if len(matching) > 0 {
		return min(max(offset, matching[0]), matching[len(matching)-1])
	}
	if h[offset].State.Version == 0 {
		return offset + 1 // Without a backup, the first element is an empty state.
	}
	return offset
}

// findDefinition returns the settings of a table that are nearest to h[offset], with all its dictionaries; or nil.
func (h catalogHistory) findDefinition(id api.TableID, offset int) (definition *metadata.Table) {
	dictionaries := map[uint32]metadata.Dictionary{}
	for i, catalog := range h {
		table := catalog.State.GetTable(id)
		if table == nil {
			continue
		}
		if definition == nil || i <= offset {
			definition = new(*table)
		}
		for _, dictionary := range table.Dictionaries { // A catalog from archive.CatalogFiles lacks some.
			dictionaries[dictionary.ID] = dictionary
		}
	}
	if definition != nil {
		definition.Dictionaries = slices.SortedFunc(maps.Values(dictionaries), compareDictionaryIDs)
	}
	return definition
}

func compareDictionaryIDs(left, right metadata.Dictionary) int { return cmp.Compare(left.ID, right.ID) }

// listFences returns the fences whose merge the log has not completed. h[offset] is in force. The archive
// may have missed the catalog of a fence that followed the backup.
func (h catalogHistory) listFences(offset int, logged loggedCatalog, live []api.TableID) []metadata.Fence {
	var standing metadata.State
	position := logged.GetApplied()
	for _, catalog := range slices.Backward(h[offset:]) {
		for _, fence := range catalog.State.Fences {
			isStanding := fence.Epoch < position.Epoch && slices.ContainsFunc(fence.GetTables(), logged.IsFenced)
			if isStanding && standing.FindFence(fence.Epoch) == nil {
				standing.Fences = append(standing.Fences, fence)
			}
		}
	}
	standing.History, standing.ExaminedEpoch = h.getLatest().History, h.getLatest().ExaminedEpoch
	fenced := slices.DeleteFunc(slices.Clone(live), func(table api.TableID) bool { return !logged.IsFenced(table) })
	firstEpoch := h[0].State.Epoch
	for _, fence := range h[0].State.Fences {
		firstEpoch = min(firstEpoch, fence.Epoch)
	}
	return append(standing.Fences, listPossibleFences(&standing, firstEpoch, position, fenced)...)
}
