package metadata

import "slices"

// MaxUndecidedIndexes bounds UndecidedWrites.Indexes.
const MaxUndecidedIndexes = 1000

// UndecidedWrites names the writes that a merge has committed because their decisions may be among the lost entries.
// Each may have been acknowledged, or may never have met its floor.
type UndecidedWrites struct {
	// Indexes is ascending, and holds the first of Count writes.
	Indexes []uint64
	Count   int
	// IntentCount is the part of Count up to the fork. A later job finds the orphans again, but not an intent that has a copy,
	// so the two parts are united separately. Only a Fence from api.ClusterVersion6 on has it.
	IntentCount int `json:",omitempty"`
}

// AddUndecided adds to the Fence.Undecided of FenceEpoch. It commits before the copies of its writes are logged.
type AddUndecided struct {
	FenceEpoch uint64
	UndecidedWrites
}

// Union returns the writes of both. Beyond MaxUndecidedIndexes, its Count is a lower bound.
func (u UndecidedWrites) Union(other UndecidedWrites) UndecidedWrites {
	indexes := slices.Compact(slices.Sorted(slices.Values(slices.Concat(u.Indexes, other.Indexes))))
	indexes = indexes[:min(len(indexes), MaxUndecidedIndexes)]
	intentCount, orphanCount := max(u.IntentCount, other.IntentCount), max(u.Count-u.IntentCount, other.Count-other.IntentCount)
	return UndecidedWrites{indexes, max(intentCount+orphanCount, len(indexes)), intentCount}
}

// Includes reports whether Union would add nothing to u.
func (u UndecidedWrites) Includes(other UndecidedWrites) bool {
	union := u.Union(other)
	return union.Count == u.Count && slices.Equal(union.Indexes, u.Indexes)
}

// omitIndexes returns the writes of u without those at omitted.
func (u UndecidedWrites) omitIndexes(omitted []uint64) (kept UndecidedWrites) {
	for _, index := range u.Indexes {
		if !slices.Contains(omitted, index) {
			kept.Indexes = append(kept.Indexes, index)
		}
	}
	kept.Count = u.Count - len(u.Indexes) + len(kept.Indexes)
	return kept
}

func (s *State) addUndecided(command *AddUndecided) error {
	fence := s.FindFence(command.FenceEpoch)
	if fence == nil || fence.Undecided.Includes(command.UndecidedWrites) {
		return errIgnored
	}
	fence.Undecided = fence.Undecided.Union(command.UndecidedWrites)
	return nil
}
