package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// groupScopeName is the scope that requireGroupFloor writes under. No fault changes its text.
const groupScopeName = "group_strict"

// requireGroupFloor heals the cluster, and cuts off just enough of the leader's group, perhaps with the leader, that
// the rest is no majority of it. If another group is whole, writes under groupScopeName must commit again.
func (s *simulation) requireGroupFloor() {
	s.healAllExcept()
	if len(s.state.GetTopology().Groups) < 2 || !s.waitUntil(progressTimeout/3, s.hasRunningLeader) {
		return
	}
	// The restarted nodes become certain of their logs, and the grants widen.
	s.runFor(2 * time.Second)
	table := s.findTableWithoutMinimum()
	if table == "" || !s.isRecovered() {
		return
	}
	isolated := s.listMembers(func(n *node) bool { return n.isVotingReplica() && n.group == s.findLeader().group })
	s.random.Shuffle(len(isolated), func(i, j int) { isolated[i], isolated[j] = isolated[j], isolated[i] })
	isolated = isolated[:(len(isolated)+1)/2]
	if 2*len(isolated) >= s.state.GetVotingReplicas().Count() || s.meetsLogGrant(listSlots(isolated)) {
		return
	}
	s.healAllExcept(isolated...)
	isGateway := func(n *node) bool { return n.hasGateway() && !slices.Contains(isolated, n) }
	if s.requireCommit(table, groupScopeName, isGateway, fmt.Sprintf("only %v absent", isolated)) {
		s.countEvent("served_without_group_majority")
	}
}

// requireServiceWithoutLeaderMemory heals the cluster, and exhausts the leader's memory for good. If the other data nodes
// are a majority, writes must commit again.
func (s *simulation) requireServiceWithoutLeaderMemory() {
	s.healAllExcept()
	if !s.waitUntil(progressTimeout/3, s.hasRunningLeader) {
		return
	}
	// A leader that has replaced a failing one stays until its own writes have not failed for a while.
	s.runFor(5 * time.Second)
	isSettled := s.waitUntil(progressTimeout, func() bool {
		return s.hasRunningLeader() && !s.findLeader().process.view.HasInheritedOverload
	})
	table, leader := s.findTableWithoutMinimum(), s.findLeader()
	if !isSettled || table == "" || !metadata.ContainsMajority(^api.NodeSet(0).With(leader.slot), s.state.GetTopology().GetNodes()) {
		return
	}
	leader.setMemoryState(api.MemoryState{Level: api.MemoryExhausted})
	s.runFor(retryInterval)
	if s.requireCommit(table, "majority", (*node).hasGateway, fmt.Sprintf("only the memory of %v exhausted", leader)) {
		s.countEvent("served_without_leader_memory")
	}
}

// hasRunningLeader is false while the state names a restarted leader. It does until the failover begins, which a clock
// fault that outlasts the heal can delay.
func (s *simulation) hasRunningLeader() bool {
	return s.isRecovered() && s.findLeader().isRunning() && s.findLeader().process.view.Run == s.state.LeaderRun
}

// findTableWithoutMinimum returns the name of a table without a minimum rule, or "".
func (s *simulation) findTableWithoutMinimum() string {
	for _, table := range s.state.ListClientTables() {
		if table.MinimumRule == "" {
			return table.Name
		}
	}
	return ""
}

// requireCommit reports whether a write has committed. It fails the run, naming fault, unless that has become impossible.
func (s *simulation) requireCommit(table, scopeName string, isGateway func(*node) bool, fault string) bool {
	members := s.state.Members
	write := api.Request{
		Kind: api.KindWrite, Scope: []byte(scopeName),
		Operations: []api.Operation{{Table: []byte(table), Key: []byte("final"), Value: []byte("1")}},
	}
	// A command from the time of the faults may still change the members, and a failover may fence the table.
	isPossible := func() bool { return slices.Equal(s.state.Members, members) && len(s.state.Fences) == 0 }
	for deadline := s.now + progressTimeout; isPossible() && s.requireGateway(isGateway); s.runFor(retryInterval) {
		c := s.submit(s.drawMember(isGateway), nil, write, nil)
		s.waitUntil(progressTimeout/3, c.isCompleted)
		if c.hasSucceeded() {
			return true
		}
		if s.now > deadline {
			s.fail(CheckerProgress, "%v with %s: %s", c, fault, formatState(s.state))
		}
	}
	return false
}

func listSlots(nodes []*node) (slots api.NodeSet) {
	for _, n := range nodes {
		slots = slots.With(n.slot)
	}
	return slots
}
