package sim

import (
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
	// The state names a restarted leader until the failover begins, which a clock fault that outlasts the heal can delay.
	hasRunningLeader := func() bool {
		return s.isRecovered() && s.findLeader().isRunning() && s.findLeader().process.view.Run == s.state.LeaderRun
	}
	if len(s.state.GetTopology().Groups) < 2 || !s.waitUntil(progressTimeout/3, hasRunningLeader) {
		return
	}
	// The restarted nodes become certain of their logs, and the grants widen.
	s.runFor(2 * time.Second)
	index := slices.IndexFunc(s.state.ListClientTables(), func(table metadata.Table) bool {
		return table.MinimumRule == ""
	})
	if index < 0 || !s.isRecovered() {
		return
	}
	isolated := s.listMembers(func(n *node) bool { return n.isVotingReplica() && n.group == s.findLeader().group })
	s.random.Shuffle(len(isolated), func(i, j int) { isolated[i], isolated[j] = isolated[j], isolated[i] })
	isolated = isolated[:(len(isolated)+1)/2]
	if 2*len(isolated) >= s.state.GetVotingReplicas().Count() || s.meetsLogGrant(listSlots(isolated)) {
		return
	}
	members, table := s.state.Members, s.state.ListClientTables()[index].Name
	s.healAllExcept(isolated...)
	isGateway := func(n *node) bool { return n.hasGateway() && !slices.Contains(isolated, n) }
	write := api.Request{
		Kind: api.KindWrite, Scope: []byte(groupScopeName),
		Operations: []api.Operation{{Table: []byte(table), Key: []byte("final"), Value: []byte("1")}},
	}
	// A command from the time of the faults may still change the members, and a failover may fence the table.
	isPossible := func() bool { return slices.Equal(s.state.Members, members) && len(s.state.Fences) == 0 }
	for deadline := s.now + progressTimeout; isPossible() && s.requireGateway(isGateway); s.runFor(retryInterval) {
		c := s.submit(s.drawMember(isGateway), nil, write, nil)
		s.waitUntil(progressTimeout/3, c.isCompleted)
		if c.hasSucceeded() {
			s.countEvent("served_without_group_majority")
			return
		}
		if s.now > deadline {
			s.fail(CheckerProgress, "%v with only %v absent: %s", c, isolated, formatState(s.state))
		}
	}
}

func listSlots(nodes []*node) (slots api.NodeSet) {
	for _, n := range nodes {
		slots = slots.With(n.slot)
	}
	return slots
}
