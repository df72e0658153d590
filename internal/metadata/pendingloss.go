package metadata

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// A failover proceeds once every eligible node has reported or has lost its disk. If the lost disks and some restarted
// reporters meet a log grant, a write may have existed only on them: a recent image looks like a crash. Waiting cannot
// recover it, so the failover leaves a Loss with IsPossible. That record is pending while the fork can still drop, which
// is until the next leader closes the earlier grants. It serves nothing before that. For a fenced table the record is
// pending until the merge has ended. All of this needs api.ClusterVersion4.

// PendingLoss says that Epoch's acknowledged writes above AfterIndex may be lost, on every table.
type PendingLoss struct{ Epoch, AfterIndex uint64 }

// updatePendingLosses follows a failover that cuts previous, the earlier history, at fork. It copies the slice, which
// published states share.
func (s *State) updatePendingLosses(previous History, fork uint64, coverage Coverage) {
	s.PendingLosses = slices.Clone(s.PendingLosses)
	for i := range s.PendingLosses {
		s.PendingLosses[i].AfterIndex = min(s.PendingLosses[i].AfterIndex, fork)
	}
	lastEpoch := s.findDoubtfulEpoch(coverage)
	for _, start := range previous {
		end, _ := previous.FindEnd(start.Epoch)
		isPending := slices.ContainsFunc(s.PendingLosses, func(loss PendingLoss) bool { return loss.Epoch == start.Epoch })
		if start.Epoch <= lastEpoch && end > fork && !isPending {
			s.PendingLosses = append(s.PendingLosses, PendingLoss{start.Epoch, fork})
		}
	}
}

// findDoubtfulEpoch returns the last epoch that has served, if lost disks and uncertain reporters meet one of its log
// grants. Otherwise it returns 0.
func (s *State) findDoubtfulEpoch(coverage Coverage) uint64 {
	if s.GetClusterVersion() < api.ClusterVersion4 {
		return 0
	}
	epoch := s.Epoch
	for i := range s.Grants {
		epoch = min(epoch, s.Grants[i].Epoch)
	}
	coverage.Lost = 0
	coverage.Accounted |= SelectMembers(s.Members, func(m *Member) bool {
		return m.NeverCounted || (m.RetiredEpoch != 0 && m.RetiredEpoch <= epoch)
	})
	// The report of an incarnation that has not caught up counts toward nothing.
	coverage.Uncertain &= s.GetCaughtUpReplicas()
	// A disk that is replaced while the cluster is stopped takes the proof of the others' clean stops with it.
	if SelectMembers(s.Members, func(m *Member) bool { return !m.CaughtUp && m.Predecessor.IsBarred }) == 0 {
		coverage.Uncertain &^= coverage.CleanlyStopped
	}
	for i := range s.Grants {
		if grant := &s.Grants[i]; grant.Epoch == epoch && grant.IsLogGrant() && !grant.IsCoveredBy(coverage) {
			return epoch
		}
	}
	return 0
}

// recordPendingLosses follows the closing of the earlier grants.
func (s *State) recordPendingLosses() {
	for _, pending := range s.PendingLosses {
		var fenced []api.TableID
		if fence := s.FindFence(pending.Epoch); fence != nil {
			fence.HasPendingLoss = true
			fenced = fence.GetTables()
		}
		loss := Loss{Epoch: pending.Epoch, AfterIndex: pending.AfterIndex, IsPossible: true}
		for _, table := range s.ListClientTables() {
			if !slices.Contains(fenced, table.ID) {
				loss.Tables = append(loss.Tables, table.ID)
			}
		}
		if len(loss.Tables) > 0 {
			s.Losses = append(s.Losses, loss)
		}
	}
	s.PendingLosses = nil
}
