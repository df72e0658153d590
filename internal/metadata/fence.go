package metadata

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// A fence lifts without a loss once nodes that cover its grants have accounted for their confirmations, and
// with a loss only after an operator has declared every other eligible node lost, or a reporter has discarded a last
// append on which an acknowledgement may rest. ASYNC grants can also expire, as fencetime.go explains.
//
// An incarnation accounts for itself by reporting its orphan logs. A new incarnation does not account for its
// predecessor, unless it has inherited that one's whole log: only the store or a control file was damaged, or
// the disk has returned after a start on an empty directory. It then reports the last stamp that it found with
// the log. That stamp passes the same test as in the disk check, against the record that the members had when
// the predecessor was replaced, so an old image accounts for nothing. Its entries are merged all the same.
//
// An image that is a few milliseconds old passes that test. So the fence also keeps what each successor has found in
// the node's files, which may refute a later one. And a disk that returns after it was declared lost is no proof.

// Fence holds the table grants of Epoch that a failover could not cover.
type Fence struct {
	Epoch uint64
	// AfterIndex is the fork: Epoch's entries above it are outside the history.
	AfterIndex uint64
	Grants     []Grant
	// Replaced holds the eligible nodes whose confirmations in Epoch came from an earlier incarnation.
	Replaced api.NodeSet `json:",omitempty"`
	// Predecessors holds that incarnation for each node of Replaced. It is zero if unknown.
	Predecessors map[api.NodeID]Predecessor `json:",omitempty"`
	// Lost is the subset of Replaced that an operator has declared lost.
	Lost api.NodeSet `json:",omitempty"`
	// StartMicros is a Unix time shortly after the failover, or 0 until a leader has recorded one.
	StartMicros int64 `json:",omitempty"`
	// IsExpired says that State.GetFenceTimeout has passed since then, so the ASYNC grants await nobody.
	IsExpired bool `json:",omitempty"`
	// AbandonedRules holds the rule texts of the doubtful grants under which a leader may have merged an undecided write.
	// Their tables get a loss record, whichever leader lifts the fence and whatever the nodes offer by then.
	AbandonedRules []string `json:",omitempty"`
	// Offers holds the end of each orphan log that a node has last reported, until the node is barred.
	Offers map[api.NodeID]uint64 `json:",omitempty"`
	// Undecided becomes that of the Loss.
	Undecided UndecidedWrites `json:",omitzero"`
	// HasPendingLoss says that the lift records a possible loss for the fenced tables: Epoch's PendingLoss, or that of
	// recordTornLogLosses.
	HasPendingLoss bool `json:",omitempty"`
	// LogCheck is nil in a fence from before api.ClusterVersion6.
	LogCheck *LogCheck `json:",omitempty"`
	// Topologies holds each set of data nodes under which the orphans may have been admitted. It is empty in a fence from
	// before api.ClusterVersion6.
	Topologies []api.NodeSet `json:",omitempty"`
}

// Predecessor is a replaced incarnation that has counted toward rules.
type Predecessor struct {
	Incarnation uint64
	// Stamp is its highest stamp that a majority knew of when a successor joined; zero if they knew none.
	Stamp Stamp
	// LogEnd is the last position that a successor has found in the node's files.
	LogEnd api.Position `json:",omitzero"`
	// IsDamaged says that a successor has found a part of its log destroyed, or an old image of it. A whole log may
	// then be an image too.
	IsDamaged bool `json:",omitempty"`
	// IsBarred says that an operator has given it up, perhaps before the fence existed.
	IsBarred bool `json:",omitempty"`
}

// LiftBasis holds the fields of a Fence on which a LiftFence rests. They only advance, so a basis that no longer holds
// never holds again.
type LiftBasis struct {
	Lost         api.NodeSet                `json:",omitempty"`
	Predecessors map[api.NodeID]Predecessor `json:",omitempty"`
}

// HoldsFor reports whether fence has gained no declare-lost and no finding about a predecessor. A node that is replaced
// after its report changes nothing: the merge already has what it held.
func (b *LiftBasis) HoldsFor(fence *Fence) bool {
	for node, predecessor := range b.Predecessors {
		if fence.Predecessors[node] != predecessor {
			return false
		}
	}
	return fence.Lost == b.Lost
}

// Loss records that Epoch's acknowledged writes to Tables above AfterIndex are lost. Its bounds can also include
// writes that have survived: see State.ReadLossPage.
type Loss struct {
	Epoch, AfterIndex uint64
	// LastIndex, unless it is 0, limits the record to the writes up to that index that a backup left suspended. With
	// IsPossible, they are those that a failover or a merge has dropped under a PendingLoss.
	LastIndex uint64 `json:",omitempty"`
	// RunLengths divides the indexes that follow AfterIndex. Each pair counts those of a run that the record includes, and
	// those that it then skips. The last run is not listed, and ends at LastIndex. See SetRuns.
	RunLengths [][2]uint64 `json:",omitempty"`
	// LastEpoch, unless it is 0, extends the record to every write of the epochs that follow Epoch, up to this one. A
	// restore or a recovery sets it, because the old cluster may have continued.
	LastEpoch uint64 `json:",omitempty"`
	Tables    []api.TableID
	// IsMergeUndone says that a failover has lost the last copies of Epoch's merge. The earlier copies may have survived.
	// It needs api.ClusterVersion5.
	IsMergeUndone bool `json:",omitempty"`
	// IsPossible says that entries above AfterIndex may exist, but that no acknowledgement of one is known.
	IsPossible bool `json:",omitempty"`
	// Undecided holds writes up to AfterIndex.
	Undecided UndecidedWrites `json:",omitzero"`
	// IsAcknowledged says that an operator has ended the resubmission, and with it the tombstones. IsWarningDeferred
	// precedes it while a report can still add a write. IsProvenAfterAcknowledgement follows it if one has proven the loss
	// anyway. The last two need api.ClusterVersion6. See acknowledge.go.
	IsAcknowledged               bool `json:",omitempty"`
	IsWarningDeferred            bool `json:",omitempty"`
	IsProvenAfterAcknowledgement bool `json:",omitempty"`
	// KnownReportCount is the last DeferLossWarning.ReportCount.
	KnownReportCount int `json:",omitempty"`
	// UnixMicros is the StartMicros of the fence that ended in this loss, or 0.
	UnixMicros int64 `json:",omitempty"`
	// IsListed says that only Gateways can have acknowledged the lost writes.
	IsListed bool      `json:",omitempty"`
	Gateways []Gateway `json:",omitempty"`
}

// GetEligible returns the nodes that may hold acknowledged writes behind the fence.
func (f *Fence) GetEligible() (nodes api.NodeSet) {
	for i := range f.Grants {
		nodes |= f.Grants[i].Eligible
	}
	return nodes
}

// GetTables returns the fenced tables in ascending order.
func (f *Fence) GetTables() []api.TableID { return ListGrantTables(f.Grants) }

// ListGrantTables returns the tables of grants in ascending order.
func ListGrantTables(grants []Grant) (tables []api.TableID) {
	for i := range grants {
		tables = append(tables, grants[i].Tables...)
	}
	slices.Sort(tables)
	return slices.Compact(tables)
}

// FindFence returns epoch's fence, or nil.
func (s *State) FindFence(epoch uint64) *Fence {
	return FindElement(s.Fences, func(fence *Fence) bool { return fence.Epoch == epoch })
}

// IsFenced reports whether any fence lists table.
func (s *State) IsFenced(table api.TableID) bool {
	return slices.ContainsFunc(s.Fences, func(fence Fence) bool {
		return slices.ContainsFunc(fence.Grants, func(grant Grant) bool { return slices.Contains(grant.Tables, table) })
	})
}

// IsAccountedBy reports whether node's current incarnation accounts for the node's confirmations.
// inheritedStamps holds the last stamp of each earlier incarnation whose whole log it holds.
func (f *Fence) IsAccountedBy(node api.NodeID, inheritedStamps []Stamp) bool {
	predecessor := f.Predecessors[node]
	isLast := func(stamp Stamp) bool {
		return stamp.GetIncarnation() == predecessor.Incarnation && !stamp.Less(predecessor.Stamp)
	}
	canBeAccounted := predecessor.Incarnation != 0 && !predecessor.IsDamaged && !f.Lost.Contains(node)
	return !f.Replaced.Contains(node) || (canBeAccounted && slices.ContainsFunc(inheritedStamps, isLast))
}

// GetKnownEnd returns the last index of the fence's epoch that node's files are known to have held, or 0. A report
// that ends before it accounts for nothing.
func (f *Fence) GetKnownEnd(node api.NodeID) uint64 {
	if end := f.Predecessors[node].LogEnd; end.Epoch == f.Epoch {
		return end.Index
	}
	return 0
}

// Resolve evaluates the fence, given the reports of orphan logs that the current leader has. If every grant is covered
// or abandoned, it returns the abandoned ones. Otherwise it returns the nodes whose report or DeclareLost is awaited.
// A grant that may rest on a torn append awaits nobody, but is abandoned too.
func (f *Fence) Resolve(coverage Coverage) (abandoned []Grant, awaited api.NodeSet) {
	for _, grant := range f.Grants {
		if !grant.IsCoveredBy(coverage) {
			if !grant.Rule.Async || !f.IsExpired {
				awaited |= grant.Eligible &^ coverage.Accounted &^ f.Lost
			}
			abandoned = append(abandoned, grant)
		} else if grant.mayRestOnTornAppend(coverage) || slices.Contains(f.AbandonedRules, grant.Rule.Text) {
			abandoned = append(abandoned, grant)
		}
	}
	if awaited != 0 {
		return nil, awaited
	}
	return abandoned, 0
}

// ListDoubtfulGrants returns the grants that would be uncovered if the lost nodes could still report.
func (f *Fence) ListDoubtfulGrants(coverage Coverage) []Grant {
	coverage.Lost = 0
	return slices.DeleteFunc(slices.Clone(f.Grants), func(grant Grant) bool { return grant.IsCoveredBy(coverage) })
}

// ListOrphanEpochs returns, in ascending order, the epochs that have a fence or a PendingLoss, or may still get one.
func (s *State) ListOrphanEpochs() []uint64 {
	var epochs []uint64
	for _, pending := range s.PendingLosses {
		epochs = append(epochs, pending.Epoch)
	}
	for _, fence := range s.Fences {
		epochs = append(epochs, fence.Epoch)
	}
	for _, grant := range s.Grants {
		if !grant.IsLogGrant() {
			epochs = append(epochs, grant.Epoch)
		}
	}
	slices.Sort(epochs)
	return slices.Compact(epochs)
}

// IsLost reports whether a loss record includes position, for any table.
func (s *State) IsLost(position api.Position) bool {
	return slices.ContainsFunc(s.Losses, func(loss Loss) bool {
		isBeyond := loss.LastIndex != 0 && loss.LastIndex < position.Index
		return loss.Epoch == position.Epoch && loss.AfterIndex < position.Index && !isBeyond
	})
}

// markReplaced records node's predecessor, unless the fence already awaits an earlier one. member may be nil.
func (f *Fence) markReplaced(node api.NodeID, member *Member) {
	if member != nil && !f.Replaced.Contains(node) {
		f.setPredecessor(node, member.Predecessor)
	}
	f.Replaced = f.Replaced.With(node)
}

// setPredecessor copies the map, which published states share.
func (f *Fence) setPredecessor(node api.NodeID, predecessor Predecessor) {
	f.Predecessors = maps.Collect(maps.All(f.Predecessors))
	f.Predecessors[node] = predecessor
}

// retireIncarnation records that member's current incarnation is being replaced, with what successor knows of the
// earlier ones.
func (s *State) retireIncarnation(member *Member, successor *JoinRequest) {
	if member.CaughtUp {
		member.Predecessor = Predecessor{Incarnation: member.Incarnation}
	}
	if member.CaughtUp && member.Role.IsVotingReplica() {
		member.RetiredEpoch = s.Epoch
		if s.Leader != api.NoNode {
			member.RetiredEpoch++
		}
	}
	member.Predecessor.observeSuccessor(successor, s.Epoch)
	for i := range s.Fences {
		if fence := &s.Fences[i]; fence.GetEligible().Contains(member.ID) {
			fence.markReplaced(member.ID, member)
			predecessor := fence.Predecessors[member.ID]
			predecessor.observeSuccessor(successor, fence.Epoch)
			fence.setPredecessor(member.ID, predecessor)
		}
	}
}

// observeSuccessor ignores what concerns another incarnation, or an epoch after lastEpoch.
func (p *Predecessor) observeSuccessor(successor *JoinRequest, lastEpoch uint64) {
	if stamp := successor.LastStamp; stamp.GetIncarnation() == p.Incarnation && p.Stamp.Less(stamp) {
		p.Stamp = stamp
	}
	if end := successor.LogEnd; end.Epoch <= lastEpoch && p.LogEnd.Less(end) {
		p.LogEnd = end
	}
	isOldImage := successor.InheritedStamp.GetIncarnation() == p.Incarnation && successor.InheritedStamp.Less(p.Stamp)
	if p.Incarnation != 0 && (successor.DamagedIncarnation == p.Incarnation || isOldImage) {
		p.IsDamaged = true
	}
}

// updateFences fences the table grants that need it, and fits every fence to the history.
func (s *State) updateFences(coverage Coverage) {
	for _, grant := range s.Grants {
		if grant.IsLogGrant() || !grant.needsFence(coverage) {
			continue
		}
		if s.FindFence(grant.Epoch) == nil {
			s.Fences = append(s.Fences, Fence{Epoch: grant.Epoch, LogCheck: s.newLogCheck(), Topologies: s.listTopologies()})
		}
		fence := s.FindFence(grant.Epoch)
		for node := range (grant.Eligible &^ s.GetCaughtUpReplicas()).All() {
			fence.markReplaced(node, s.GetMember(node))
		}
		if !slices.ContainsFunc(fence.Grants, grant.equals) {
			fence.Grants = append(slices.Clip(fence.Grants), grant)
		}
	}
	// An epoch outside the history never replicated its epoch-start entry, so it acknowledged nothing.
	kept := s.Fences[:0]
	for _, fence := range s.Fences {
		if end, ok := s.History.FindEnd(fence.Epoch); ok {
			fence.AfterIndex = end
			kept = append(kept, fence)
		}
	}
	s.Fences = kept
}

// listTopologies returns the Topologies of a new fence. A base grant stays open until the entries that were admitted under
// it are safe.
func (s *State) listTopologies() []api.NodeSet {
	if s.GetClusterVersion() < api.ClusterVersion6 {
		return nil
	}
	topologies := []api.NodeSet{s.GetTopology().GetNodes()}
	for _, rule := range s.ListOutdatedBaseRules() {
		topologies = append(topologies, rule.GetNodes())
	}
	slices.Sort(topologies)
	return slices.Compact(topologies)
}

func (g *Grant) equals(other Grant) bool {
	return g.Eligible == other.Eligible && g.Rule.Fingerprint() == other.Rule.Fingerprint() &&
		slices.Equal(g.Tables, other.Tables)
}

func (s *State) abandonRule(command *AbandonRule) error {
	fence := s.FindFence(command.FenceEpoch)
	if fence == nil || slices.Contains(fence.AbandonedRules, command.Rule) {
		return errIgnored
	}
	fence.AbandonedRules = append(slices.Clip(fence.AbandonedRules), command.Rule)
	return nil
}

func (s *State) liftFence(command *LiftFence) error {
	fence := s.FindFence(command.FenceEpoch)
	// While earlier grants are open, the next fork may still drop below the merged entries.
	if fence == nil || slices.ContainsFunc(s.Grants, func(g Grant) bool { return g.Epoch < s.Epoch }) {
		return errIgnored
	}
	if command.Basis != nil && !command.Basis.HoldsFor(fence) {
		return errIgnored
	}
	loss := s.newListedLoss(fence.Epoch, command.SurvivingIndex, command.LostTables)
	loss.UnixMicros, loss.Undecided = fence.StartMicros, fence.Undecided.omitIndexes(command.UnmergedWrites)
	if len(command.LostTables) > 0 {
		loss.IsPossible = command.IsPossible
		s.Losses = append(s.Losses, loss)
	} else if len(command.CheckedTables) > 0 {
		loss.Tables = command.CheckedTables
		s.addLossCheck(LossCheck{loss, command.Unreported})
	}
	if fence.HasPendingLoss {
		s.Losses = append(s.Losses, Loss{
			Epoch: fence.Epoch, AfterIndex: max(fence.AfterIndex, command.LastMergedIndex), Tables: fence.GetTables(),
			IsPossible: true,
		})
		s.Losses = command.DroppedWrites.AppendLoss(s.Losses, fence.Epoch, fence.GetTables())
	}
	s.Losses = command.UnverifiedWrites.AppendLoss(s.Losses, fence.Epoch, s.ListUnverifiedTables(fence))
	s.addLiftedMerge(fence, command.Copies)
	s.Fences = slices.DeleteFunc(s.Fences, func(f Fence) bool { return f.Epoch == command.FenceEpoch })
	s.updateLostWriteTables()
	return nil
}

func (s *State) declareLost(name string, setsIsBarred bool) error {
	member := s.FindMember(name)
	if member == nil {
		return NewUnknownError("node", name)
	}
	if s.markPredecessorLost(member.ID) {
		return nil
	}
	isEligible := func(f Fence) bool { return (f.GetEligible() &^ f.Replaced).Contains(member.ID) }
	if isAwaited := slices.ContainsFunc(s.Fences, isEligible) || (setsIsBarred && s.isAwaitedCopier(member)); !isAwaited {
		return nil
	}
	if s.Leader == member.ID {
		return fmt.Errorf("node %q is the write leader, so it is not lost", name)
	}
	return s.barMember(name, setsIsBarred)
}

// barMember gives up the member's incarnation, and the earlier ones that fences await.
func (s *State) barMember(name string, setsIsBarred bool) error {
	member := s.FindMember(name)
	if member == nil {
		return NewUnknownError("node", name)
	}
	remaining := s.GetCaughtUpReplicas().Without(member.ID)
	if _, ok := s.countUncovered(Coverage{Accounted: remaining}); !ok {
		return fmt.Errorf("without node %q, nodes %s could not cover the log; wait for rebuilds to finish or use quorate recover",
			name, s.FormatNodes(remaining))
	}
	err := s.replaceIncarnation(member, &JoinRequest{})
	member.Predecessor.IsBarred = setsIsBarred
	s.markPredecessorLost(member.ID)
	for i := range s.Fences {
		s.Fences[i].setOffer(member.ID, 0)
	}
	return err
}

// markPredecessorLost gives up the barred incarnations of node in every fence. It reports whether any was awaited.
func (s *State) markPredecessorLost(node api.NodeID) (marked bool) {
	for i := range s.Fences {
		if fence := &s.Fences[i]; (fence.Replaced &^ fence.Lost).Contains(node) {
			fence.Lost = fence.Lost.With(node)
			marked = true
		}
	}
	return marked
}
