package metadata

import (
	"reflect"
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// A failover proceeds once every eligible node has reported or has lost its disk. If the lost disks and some restarted
// reporters meet a log grant, a write may have existed only on them: a recent image looks like a crash. The same holds
// for any number of torn reporters: a damaged last record looks like a torn one. Waiting cannot recover the write, so
// the failover leaves a Loss with IsPossible. That record is pending while the fork can still drop, which is until the
// next leader closes the earlier grants. It serves nothing before that. For a fenced table the record is pending until
// the merge has ended.

// PendingLoss says that Epoch's acknowledged writes above AfterIndex may be lost, on every table.
type PendingLoss struct {
	Epoch, AfterIndex uint64
	// DroppedWrites holds the writes up to AfterIndex that the next epoch's first frame drops. Their decisions or their
	// copies may be among the lost entries.
	DroppedWrites IndexRuns `json:",omitzero"`
}

// SetDroppedWrites replaces the PendingLoss.DroppedWrites of LossEpoch.
type SetDroppedWrites struct {
	LossEpoch uint64
	Writes    IndexRuns `json:",omitzero"`
}

// IndexRuns is a set of indexes, in the fields of a Loss. The zero value is empty.
type IndexRuns struct {
	AfterIndex, LastIndex uint64
	RunLengths            [][2]uint64 `json:",omitempty"`
}

// NewIndexRuns returns the set of indexes, which are ascending, for a Loss with tableCount tables.
func NewIndexRuns(indexes []uint64, tableCount int) IndexRuns {
	if len(indexes) == 0 {
		return IndexRuns{}
	}
	loss := Loss{AfterIndex: indexes[0] - 1, Tables: make([]api.TableID, tableCount)}
	loss.SetRuns(indexes)
	return IndexRuns{loss.AfterIndex, indexes[len(indexes)-1], loss.RunLengths}
}

// AppendLoss appends a possible loss of epoch's writes at the indexes of r, unless r or tables is empty.
func (r *IndexRuns) AppendLoss(losses []Loss, epoch uint64, tables []api.TableID) []Loss {
	if r.LastIndex == 0 || len(tables) == 0 {
		return losses
	}
	return append(losses, Loss{
		Epoch: epoch, AfterIndex: r.AfterIndex, LastIndex: r.LastIndex, RunLengths: r.RunLengths, Tables: tables,
		IsPossible: true,
	})
}

// FindPendingLoss returns epoch's PendingLoss, or nil.
func (s *State) FindPendingLoss(epoch uint64) *PendingLoss {
	return FindElement(s.PendingLosses, func(loss *PendingLoss) bool { return loss.Epoch == epoch })
}

// HasDroppedWrites reports whether command would change nothing.
func (s *State) HasDroppedWrites(command *SetDroppedWrites) bool {
	pending := s.FindPendingLoss(command.LossEpoch)
	return pending == nil || reflect.DeepEqual(pending.DroppedWrites, command.Writes)
}

func (s *State) setDroppedWrites(command *SetDroppedWrites) error {
	if s.HasDroppedWrites(command) {
		return errIgnored
	}
	s.PendingLosses = slices.Clone(s.PendingLosses)
	s.FindPendingLoss(command.LossEpoch).DroppedWrites = command.Writes
	return nil
}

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
		if start.Epoch <= lastEpoch && end > fork && s.FindPendingLoss(start.Epoch) == nil {
			s.PendingLosses = append(s.PendingLosses, PendingLoss{Epoch: start.Epoch, AfterIndex: fork})
		}
	}
}

// LeavesPossibleLoss reports whether the election of winner would record a possible loss for a log grant. The report of a
// further node may rule that out.
func (s *State) LeavesPossibleLoss(winner *candidate) bool {
	return s.findDoubtfulEpoch(winner.coverage) != 0
}

// findDoubtfulEpoch returns the last epoch that has served, if unaccounted nodes and uncertain or torn reporters meet
// one of its log grants. Otherwise it returns 0.
func (s *State) findDoubtfulEpoch(coverage Coverage) uint64 {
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
		grant := &s.Grants[i]
		if grant.Epoch == epoch && grant.IsLogGrant() &&
			(!grant.IsCoveredBy(coverage) || grant.isMetByTornLogs(coverage)) {
			return epoch
		}
	}
	return 0
}

// isMetByTornLogs reports whether the unaccounted nodes and all torn reporters meet the grant. It omits a reporter
// whose log is proven complete, and a sole holder, for which recordTornLogLosses adds the record.
func (g *Grant) isMetByTornLogs(coverage Coverage) bool {
	torn := coverage.Torn & coverage.Uncertain &^ g.FindSoleHolders()
	return g.Rule.IsMetBy(g.Eligible & (torn | ^coverage.Accounted))
}

// TakePendingLosses removes the PendingLosses of an unpublished state, once the fork is final. It returns their
// records, and leaves those of the fenced tables to their Fences.
func (s *State) TakePendingLosses() (losses []Loss) {
	for _, pending := range s.PendingLosses {
		var fenced []api.TableID
		if fence := s.FindFence(pending.Epoch); fence != nil {
			fence.HasPendingLoss = true
			fenced = fence.GetTables()
		}
		loss := Loss{Epoch: pending.Epoch, AfterIndex: pending.AfterIndex, IsPossible: true}
		var tables []api.TableID
		for _, table := range s.ListClientTables() {
			tables = append(tables, table.ID)
			if !slices.Contains(fenced, table.ID) {
				loss.Tables = append(loss.Tables, table.ID)
			}
		}
		if len(loss.Tables) > 0 {
			losses = append(losses, loss)
		}
		losses = pending.DroppedWrites.AppendLoss(losses, pending.Epoch, tables)
	}
	s.PendingLosses = nil
	return losses
}
