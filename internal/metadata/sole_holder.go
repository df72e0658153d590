package metadata

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// One of two data nodes can meet a log grant alone. Its writes then need no table grant, so no fence would report them
// after a torn append. No other node can have them either, so the failover itself records the loss.

// listTornLogLosses returns the loss records of a failover that cuts previous, the earlier history, at fork.
func (s *State) listTornLogLosses(previous History, fork uint64, coverage Coverage) (losses []Loss) {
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
		if tables := s.listTablesWithoutTornFence(start.Epoch, coverage); len(tables) > 0 {
			isPossible := s.GetClusterVersion() >= api.ClusterVersion4
			losses = append(losses, Loss{Epoch: start.Epoch, AfterIndex: fork, Tables: tables, IsPossible: isPossible})
		}
	}
	return losses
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
