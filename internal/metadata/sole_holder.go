package metadata

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// One of two data nodes can meet a log grant alone. Its writes then need no table grant, so no fence would report them
// after a torn append. So the failover itself records the loss, except for the fenced tables: a disk that has not
// reported may hold writes above the fork, and only the lift knows which of them the merge has kept.

// recordTornLogLosses follows a failover that cuts previous, the earlier history, at fork.
func (s *State) recordTornLogLosses(previous History, fork uint64, coverage Coverage) {
	var lastEpoch uint64
	for i := range s.Grants {
		if grant := &s.Grants[i]; grant.IsLogGrant() && grant.FindSoleHolders()&coverage.Torn != 0 {
			lastEpoch = max(lastEpoch, grant.Epoch)
		}
	}
	for _, start := range previous {
		if end, _ := previous.FindEnd(start.Epoch); start.Epoch > lastEpoch || end <= fork {
			continue
		}
		tables := s.listTablesWithoutTornFence(start.Epoch, coverage)
		if fence := s.FindFence(start.Epoch); fence != nil {
			fenced, tableCount := fence.GetTables(), len(tables)
			tables = slices.DeleteFunc(tables, func(table api.TableID) bool { return slices.Contains(fenced, table) })
			fence.HasPendingLoss = fence.HasPendingLoss || len(tables) < tableCount
		}
		if len(tables) > 0 {
			s.Losses = append(s.Losses, Loss{Epoch: start.Epoch, AfterIndex: fork, Tables: tables, IsPossible: true})
		}
	}
}

// listTablesWithoutTornFence omits the tables for which the lift of epoch's fence will record the loss, after its
// merge.
func (s *State) listTablesWithoutTornFence(epoch uint64, coverage Coverage) (tables []api.TableID) {
	var fenced []api.TableID
	if fence := s.FindFence(epoch); fence != nil {
		fenced = ListGrantTables(slices.DeleteFunc(slices.Clone(fence.Grants), func(grant Grant) bool {
			return !grant.mayRestOnTornAppend(coverage)
		}))
	}
	for _, table := range s.ListClientTables() {
		if !slices.Contains(fenced, table.ID) {
			tables = append(tables, table.ID)
		}
	}
	return tables
}

// isAwaitedCopier reports whether a fence may wait for member to store its merged entries.
func (s *State) isAwaitedCopier(member *Member) bool {
	hasTwoDataNodes := s.GetTopology().GetNodes().Count() == 2
	return len(s.Fences) > 0 && hasTwoDataNodes && member.ID != s.Leader && s.GetCaughtUpReplicas().Contains(member.ID)
}
