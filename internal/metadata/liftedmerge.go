package metadata

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// A merged write keeps its position, but survives only through its copy in a later epoch. The lift deletes the orphan
// logs. If the next failover loses that copy, as under a PendingLoss, a record of the later epoch does not name the
// write. So the state keeps each lifted merge until no fork can precede it.

// LiftedMerge describes the merge of Epoch's fence, whose fork was AfterIndex.
type LiftedMerge struct {
	Epoch, AfterIndex uint64
	Tables            []api.TableID
	MergedCopies
}

// MergedCopies describes what a merge has logged. It is zero if that is nothing.
type MergedCopies struct {
	// LastCopy is safe, and no copy follows it.
	LastCopy api.Position
	// ResumedWrites holds the intents that the leader of LastCopy has resumed.
	ResumedWrites IndexRuns `json:",omitzero"`
}

// addLiftedMerge copies the slice, which published states share.
func (s *State) addLiftedMerge(fence *Fence, copies MergedCopies) {
	if copies.LastCopy.Index != 0 {
		merge := LiftedMerge{fence.Epoch, fence.AfterIndex, fence.GetTables(), copies}
		s.LiftedMerges = append(slices.Clip(s.LiftedMerges), merge)
	}
}

// recordLostMerges follows a failover. It adds a possible loss for each merge that has left the history.
func (s *State) recordLostMerges() {
	merges := s.LiftedMerges
	s.LiftedMerges = nil
	for _, merge := range merges {
		if s.History.Contains(merge.LastCopy) {
			s.LiftedMerges = append(s.LiftedMerges, merge)
			continue
		}
		s.Losses = append(s.Losses, Loss{
			Epoch: merge.Epoch, AfterIndex: merge.AfterIndex, Tables: merge.Tables, IsPossible: true,
			IsMergeUndone: s.GetClusterVersion() >= api.ClusterVersion5,
		})
		s.Losses = merge.ResumedWrites.AppendLoss(s.Losses, merge.Epoch, merge.Tables)
	}
}
