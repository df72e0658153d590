package merge

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

// A merge drops the writes that cannot have been acknowledged above the safe index. With Fence.HasPendingLoss, the safe
// index may have been above the fork, so any of them may have been. The loss record then names those that precede the
// last merged write too.
//
// The same holds with a metadata.Fence.LogCheck, if a node outside the log grant returns with entries that the sole holder
// has lost. The lift's record begins at the first dropped write that no merged one follows, so that its list has those.
// A second record names the earlier ones.

// recordDropped follows the decision not to merge the orphaned write at index.
func (s *selector) recordDropped(index uint64, write *logentry.Entry) {
	if check := s.fence.LogCheck; check != nil && len(check.Tables) > 0 && !s.aborted[index] && len(write.Writes) > 0 {
		s.dropped = append(s.dropped, index)
	}
}

// getLossIndex returns the AfterIndex of the lift's loss record.
func (j *job) getLossIndex() uint64 {
	if offset, _ := slices.BinarySearch(j.dropped, j.getLastMerged()+1); offset < len(j.dropped) {
		return j.dropped[offset] - 1
	}
	return j.getSurvivingIndex()
}

// listUnverifiedWrites returns metadata.LiftFence.UnverifiedWrites.
func (j *job) listUnverifiedWrites() metadata.IndexRuns {
	count, _ := slices.BinarySearch(j.dropped, j.getLossIndex()+1)
	if count == 0 || j.fence.HasPendingLoss {
		return metadata.IndexRuns{}
	}
	return metadata.NewIndexRuns(j.dropped[:count], len(j.fence.LogCheck.Tables))
}

// recordUnfenced records an orphan that changes no fenced table. The record of the other tables includes it.
func (s *selector) recordUnfenced(index uint64, orphan *logentry.Entry) {
	if !s.fence.HasPendingLoss {
		return
	}
	isFenced := func(write logentry.Write) bool {
		return slices.ContainsFunc(s.fence.Grants, func(g metadata.Grant) bool { return slices.Contains(g.Tables, write.Table) })
	}
	if orphan.Kind != logentry.KindWrite || !slices.ContainsFunc(orphan.Writes, isFenced) {
		s.unfenced = append(s.unfenced, index)
	}
}

// listDropped follows the selection. It returns those of intents, and the indexes from the fork to lastIndex, that may
// hold a write to a fenced table and have not been merged. mergedEarlier is a result of listMerged.
func (s *selector) listDropped(intents []storage.Intent, lastIndex uint64, mergedEarlier []uint64) metadata.IndexRuns {
	var indexes []uint64
	for _, intent := range intents {
		indexes = append(indexes, intent.Index)
	}
	for index := s.fence.AfterIndex + 1; index <= lastIndex; index++ {
		indexes = append(indexes, index)
	}
	indexes = slices.DeleteFunc(indexes, func(index uint64) bool {
		return slices.ContainsFunc([][]uint64{s.merged, mergedEarlier, s.unfenced}, func(excluded []uint64) bool {
			_, isFound := slices.BinarySearch(excluded, index)
			return isFound
		})
	})
	return metadata.NewIndexRuns(indexes, len(s.fence.GetTables()))
}

// listMerged returns the orphans up to lastIndex of which store has a copy, ascending. It blocks.
func listMerged(store storage.Store, fence *metadata.Fence, lastIndex uint64) (merged []uint64, _ error) {
	for index := fence.AfterIndex + 1; index <= lastIndex; index++ {
		copyIndex, err := store.GetMergedIndex(api.Position{Epoch: fence.Epoch, Index: index})
		if err != nil {
			return nil, err
		}
		if copyIndex != 0 {
			merged = append(merged, index)
		}
	}
	return merged, nil
}
