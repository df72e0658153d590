package sim

import (
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

const (
	// progressTimeout bounds each step of the recovery of a healed cluster.
	progressTimeout = 30 * time.Second
	// settleDuration exceeds the delay of any kill that a fault has already scheduled.
	settleDuration = 300 * time.Millisecond
	retryInterval  = 100 * time.Millisecond
)

// healAllExcept ends every fault, but cuts off the isolated nodes.
func (s *simulation) healAllExcept(isolated ...*node) {
	s.tracef("heal all except %v", isolated)
	s.network.removeAllFaults()
	side := newNodeSet(isolated...)
	s.network.addFault(&linkFault{matches: matchBothWays(side, ^side), lossProbability: 1})
	s.config.lateProbability = 0
	for _, n := range s.nodes {
		n.heal()
	}
	s.runFor(settleDuration)
}

// requireServiceWithoutOneNode heals all but one node, and requires a serving leader if the design tolerates
// that node's absence.
func (s *simulation) requireServiceWithoutOneNode() {
	absent := s.drawMember(matchAnyNode)
	if leader := s.findLeader(); leader != nil && s.random.drawBool(0.5) {
		absent = leader
	}
	s.healAllExcept(absent)
	for deadline := s.now + progressTimeout; s.failure == nil && s.toleratesAbsence(absent, nil); s.runFor(retryInterval) {
		isGateway := func(n *node) bool { return n != absent && n.hasGateway() }
		if !s.requireGateway(isGateway) {
			return
		}
		c := s.submit(s.drawMember(isGateway), nil, api.Request{Kind: api.KindStatus}, nil)
		s.waitUntil(progressTimeout/3, c.isCompleted)
		if c.hasSucceeded() {
			s.countEvent("served_without_one_node")
			return
		}
		if s.restartDepartingMember(absent) {
			continue
		}
		s.declareDepartingMemberLost(absent)
		if waiter := s.findWaiter(absent); waiter != nil && !s.awaitsStartingNode(waiter, absent) &&
			!s.resolveWait(absent, waiter) {
			return
		}
		if s.now > deadline {
			s.fail(CheckerProgress, "%v with only %s absent: %s", c, absent, formatState(s.state))
		}
	}
}

// healAndCheck ends every fault, requires the cluster to recover completely, and checks the whole history.
func (s *simulation) healAndCheck() {
	s.healAllExcept()
	s.declareDestroyedDisksLost()
	// A command that was proposed during the faults may still commit, so repeat until nothing has changed.
	for version := -1; version != s.structureVersion; {
		if !s.waitUntil(progressTimeout/3, s.isRecovered) {
			s.restartDepartingMember(nil)
			s.declareDepartingMemberLost(nil)
		}
		if !s.requireProgress("recover", func() bool { return s.isRecovered() || s.needsOfflineRecovery() }) {
			return
		}
		if s.needsOfflineRecovery() {
			s.countEvent("ended_without_log_grant")
			s.oracle.checkDecidedHistory()
			return
		}
		version = s.structureVersion
		s.runFinalRequests(version)
	}
	if s.failure == nil {
		s.checkOutdatedStops()
		s.oracle.checkHistory()
		s.isFullyChecked = true
		s.requireProgress("release its reserved memory", func() bool { return len(s.listMembers(hasReservedMemory)) == 0 })
	}
}

func hasReservedMemory(n *node) bool {
	return n.process != nil && n.process.engine != nil && n.process.engine.GetMemory().GetReservedBytes() > 0
}

func (s *simulation) requireProgress(action string, condition func() bool) bool {
	if !s.waitUntil(progressTimeout, condition) {
		s.fail(CheckerProgress, "the healed cluster did not %s within %v: %s", action, progressTimeout, formatState(s.state))
	}
	return s.failure == nil
}

// requireGateway waits until a member satisfies isGateway. A shutdown that began before the heal stops its
// node within settleDuration, but may restart it later.
func (s *simulation) requireGateway(isGateway func(*node) bool) bool {
	return s.requireProgress("restart a gateway", func() bool { return len(s.listMembers(isGateway)) > 0 })
}

// declareDestroyedDisksLost keeps doing the operator's one duty: it gives up the destroyed disks that a fence awaits.
func (s *simulation) declareDestroyedDisksLost() {
	var awaited api.NodeSet
	for i := range s.state.Fences {
		coverage := metadata.Coverage{Accounted: ^s.state.Fences[i].Replaced}
		if s.eventCounts["merge_awaits_replaced_disk"] > 0 {
			coverage.Uncertain, coverage.RollbackLimit = metadata.AllNodes, s.state.GetRollbackLimit()
		}
		_, nodes := s.state.Fences[i].Resolve(coverage)
		nodes |= s.findAwaitedAfterGap(&s.state.Fences[i])
		for _, n := range s.listMembers(func(n *node) bool { return nodes.Contains(n.slot) }) {
			if !n.mustAccountFor(s.state.Fences[i].Predecessors[n.slot]) {
				awaited = awaited.With(n.slot)
			}
		}
	}
	for _, n := range s.listMembers(func(n *node) bool { return awaited.Contains(n.slot) && n.lostIncarnation != 0 }) {
		s.declareLost(n)
	}
	s.schedule(time.Second, s.declareDestroyedDisksLost)
}

// findAwaitedAfterGap returns the replaced nodes of fence that the leader's status names, once a merge has found a gap.
func (s *simulation) findAwaitedAfterGap(fence *metadata.Fence) api.NodeSet {
	leader := s.findLeader()
	if s.eventCounts["orphan_gap_found"] == 0 || leader == nil || !leader.hasGateway() {
		return 0
	}
	if status := leader.process.engine.GetLeaderStatus(); status != nil {
		return status.Awaited[fence.Epoch] & fence.Replaced
	}
	return 0
}

func (s *simulation) isRecovered() bool {
	state := s.state
	return state.Leader != api.NoNode && len(state.Fences) == 0 && state.Departing == "" &&
		!slices.ContainsFunc(state.Grants, func(grant metadata.Grant) bool { return grant.Epoch != state.Epoch }) &&
		!slices.ContainsFunc(state.Members, func(member metadata.Member) bool {
			return !member.CaughtUp || member.Leaving || member.Incarnation <= s.findNode(member.Name).lostIncarnation
		})
}

// needsOfflineRecovery reports whether a log grant for half of the data nodes committed although all their disks had
// just been destroyed. The design then waits for `quorate recover`.
func (s *simulation) needsOfflineRecovery() bool {
	var destroyed api.NodeSet
	for _, n := range s.listMembers(func(n *node) bool { return n.lostIncarnation != 0 && n.isDamaged() }) {
		destroyed = destroyed.With(n.slot)
	}
	return s.state.Leader == api.NoNode && slices.ContainsFunc(s.state.Grants, func(grant metadata.Grant) bool {
		return grant.IsLogGrant() && grant.Rule.IsMetBy(grant.Eligible&destroyed) && s.isGrantForHalf(&grant)
	})
}

// isGrantForHalf reports whether exactly half of the data nodes of some state of its epoch are eligible for grant.
func (s *simulation) isGrantForHalf(grant *metadata.Grant) bool {
	for _, state := range s.oracle.controlStates {
		nodes := state.GetTopology().GetNodes()
		if state.Epoch == grant.Epoch && grant.Eligible&^nodes == 0 && 2*grant.Eligible.Count() == nodes.Count() {
			return true
		}
	}
	return false
}

// runFinalRequests writes to every table on every node, reads everything back, and asks for the fate of
// each acknowledged write that is not in the log at its own position.
func (s *simulation) runFinalRequests(version int) {
	write := api.Request{Kind: api.KindWrite, Scope: []byte("ALL CLUSTER ON visible")}
	s.requireProgress("answer every call", func() bool {
		return !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.isRunning() && len(n.process.calls) > 0 })
	})
	// s.state may be ahead of the leader's, and no request to a live table waits for the entry that drops another.
	s.requireProgress("apply every table drop", func() bool {
		return version != s.structureVersion || s.areDropsApplied()
	})
	for _, table := range s.state.ListClientTables() {
		write.Operations = append(write.Operations, api.Operation{
			Table: []byte(table.Name), Key: []byte("final"), Value: []byte("1"),
		})
	}
	reads := s.requireReports(version)
	s.requireResubmissions(version)
	s.requireAnswers(version, []api.Request{write})
	reads = append(reads, s.requireIndexes(version)...)
	for _, table := range s.state.ListClientTables() {
		reads = append(reads, api.Request{Kind: api.KindRange, Table: []byte(table.Name), Limit: api.MaxRangeRows})
	}
	for _, logged := range s.oracle.writeList {
		if len(logged.receipts) > 0 && (!logged.isEffective() || logged.wasMerged) {
			reads = append(reads, api.Request{Kind: api.KindAwait, Position: logged.version}, api.Request{
				Kind: api.KindOutcome, ID: logged.entry.ID,
			})
		}
	}
	s.requireAnswers(version, reads)
	s.requireExpiry(version)
	// The reads may have seen an expiry, which must be applied before the oracle can know of it.
	s.requireAnswers(version, []api.Request{write})
	s.requireReadReplicasToFollow(version)
}

func (s *simulation) areDropsApplied() bool {
	for id := range s.oracle.tables {
		lacksDrop := func(n *node) bool { return n.hasGateway() && !n.process.store.IsDropped(id) }
		if s.state.GetTable(id) == nil && len(s.listMembers(lacksDrop)) > 0 {
			return false
		}
	}
	return true
}

// requireAnswers repeats each request, on random gateways, until it has a definite answer or
// structureVersion differs from version.
func (s *simulation) requireAnswers(version int, requests []api.Request) {
	deadline := s.now + progressTimeout
	for len(requests) > 0 && s.requireGateway((*node).hasGateway) && version == s.structureVersion {
		var calls []*call
		for _, request := range requests {
			calls = append(calls, s.submit(s.drawMember((*node).hasGateway), nil, request, nil))
		}
		s.waitUntil(progressTimeout/3, func() bool {
			return !slices.ContainsFunc(calls, func(c *call) bool { return !c.isCompleted() })
		})
		calls = slices.DeleteFunc(calls, func(c *call) bool {
			isInDoubt := c.Response.InDoubt || c.Response.Outcome == api.OutcomeInDoubt ||
				c.Response.Outcome == api.OutcomePending
			return (c.hasSucceeded() && !isInDoubt) || c.hasError(api.CodeLost)
		})
		requests = nil
		for _, c := range calls {
			request := c.Request
			if request.Kind == api.KindWrite {
				request.ID = noRequestID // The retries may outlast the retention, so each is a request of its own.
			}
			requests = append(requests, request)
			if s.now > deadline {
				s.fail(CheckerProgress, "%v on the healed cluster: %s", c, formatState(s.state))
			}
		}
		if len(requests) > 0 {
			s.runFor(retryInterval)
		}
	}
}
