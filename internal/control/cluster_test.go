package control

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/scope"
)

const (
	millisecond = time.Millisecond
	nineNodes   = "a1 a2 a3 b1 b2 b3 c1 c2 c3 w1"
	twoNodes    = "a1 b1 w1"
	threeNodes  = "a1 b1 c1"
)

// newTestState creates one member per name. The first letter is the group, and group w is the witness.
func newTestState(t testing.TB, names string) *metadata.State {
	var members []metadata.Member
	for name := range strings.FieldsSeq(names) {
		members = append(members, metadata.Member{Name: name, Group: name[:1], Role: metadata.NewRole(name[0] == 'w', false)})
	}
	state, err := metadata.NewState("test", members, []metadata.Table{{Name: "bookings"}, {Name: "events"}}, nil)
	require.NoError(t, err)
	state.ClusterVersion = api.GetRelease().MaxClusterVersion
	return state
}

type testEvent struct {
	at  host.Time
	run func()
}

// testCluster runs control nodes in virtual time, each with a minimal engine, and checks at every View
// that leases never overlap and that no incarnation's State regresses.
type testCluster struct {
	t      testing.TB
	random *rand.Rand
	now    host.Time
	// events is descending in time.
	events       []testEvent
	nodes        []*testNode
	membership   metadata.Membership
	lossRate     float64
	options      Options
	messageCount int
	eventCounts  map[string]int
	// state is the latest published State, and leaseView the latest View with a lease.
	state     *metadata.State
	leaseView metadata.View
}

type testNode struct {
	id        api.NodeID
	name      string
	disk      *MemoryDisk
	diskDelay time.Duration
	// sendDelay is added to each of its messages.
	sendDelay time.Duration
	// receiveRate, unless 0, is the bytes per second of the link to the node, which is busy until receivingUntil.
	receiveRate    int
	receivingUntil host.Time
	// connectionRate, unless 0, is the bytes per second of each connection to the node, which has its own queue.
	connectionRate int
	// fastSenders holds the nodes to whose connections connectionRate does not apply.
	fastSenders         api.NodeSet
	connectionBusyUntil [api.MaxMembers]host.Time
	// receivedBytes counts by sender.
	receivedBytes [api.MaxMembers]int
	// cpuLoad is what each second adds to cpuTimes, which was read at cpuReadAt.
	cpuLoad, cpuTimes CPUTimes
	cpuReadAt         host.Time
	logIndex          uint64
	slowNodes         api.NodeSet
	// areWritesFailing and healthierReplicas apply while the node leads.
	areWritesFailing  bool
	healthierReplicas api.NodeSet
	// blocked holds the nodes that this one cannot send to.
	blocked api.NodeSet
	process *testProcess
	view    metadata.View
	failure error
}

// testProcess implements host.Host.
type testProcess struct {
	*Node
	cluster          *testCluster
	owner            *testNode
	wakeAt, resumeAt host.Time
}

func startCluster(t testing.TB, names string, seed uint64) *testCluster {
	return startClusterWith(t, names, seed, Options{HandsOverWhenSlow: true})
}

func startClusterWith(t testing.TB, names string, seed uint64, options Options) *testCluster {
	return startClusterFrom(t, newTestState(t, names), names, seed, options)
}

func startClusterFrom(t testing.TB, state *metadata.State, names string, seed uint64, options Options) *testCluster {
	options.KeepsEpochsConsecutive = true
	state.NextSlot = api.MaxMembers // The slots wrap around at once, so added members reuse some.
	c := &testCluster{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Second, state: state, membership: state.GetMembership(),
		eventCounts: map[string]int{},
		options:     options,
	}
	for _, member := range state.Members {
		node := c.addNode(member.Name)
		require.NoError(t, Bootstrap(node.disk, state, member.Name))
	}
	c.startNodes(names)
	c.waitForLease(1)
	c.runFor(time.Second)
	return c
}

func (c *testCluster) addNode(name string) *testNode {
	node := &testNode{id: c.state.FindMember(name).ID, name: name, disk: NewMemoryDisk(), diskDelay: 2 * millisecond}
	c.nodes = append(slices.DeleteFunc(c.nodes, func(old *testNode) bool { return c.state.FindMember(old.name) == nil }),
		node)
	c.membership = c.state.GetMembership()
	return node
}

func (c *testCluster) getNode(name string) *testNode {
	return c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.name == name })]
}

func (c *testCluster) startNodes(names string) {
	for name := range strings.FieldsSeq(names) {
		node := c.getNode(name)
		p := &testProcess{cluster: c, owner: node}
		var err error
		p.Node, err = New(Config{
			Host: p, Disk: node.disk, Name: name, Join: &c.membership,
			Extent: metadata.Extent{Last: api.Position{Index: node.logIndex}}, Seed: c.random.Uint64(), OnView: p.observeView,
			Options: c.options, ReadCPUTimes: p.readCPUTimes,
			OnDiskRejected: func(error) {
				c.wipeNodes(name)
				c.startNodes(name)
			},
		})
		require.NoError(c.t, err)
		node.process = p
		p.scheduleCall(0, func() {})
	}
}

func (c *testCluster) killNodes(names string) {
	for name := range strings.FieldsSeq(names) {
		node := c.getNode(name)
		node.process = nil
		c.releaseLease(node)
	}
}

func (c *testCluster) releaseLease(node *testNode) {
	if c.leaseView.Self == node.id {
		c.leaseView.LeaseUntil = 0
	}
}

func (c *testCluster) wipeNodes(names string) {
	c.killNodes(names)
	for name := range strings.FieldsSeq(names) {
		node := c.getNode(name)
		node.disk = NewMemoryDisk()
		node.logIndex = 0
		node.view.Incarnation = 0
	}
}

func (c *testCluster) pauseNodes(names string, duration time.Duration) {
	for name := range strings.FieldsSeq(names) {
		c.getNode(name).process.resumeAt = c.now + duration
	}
}

func (c *testCluster) blockLinks(senders, recipients string) {
	for sender := range strings.FieldsSeq(senders) {
		for recipient := range strings.FieldsSeq(recipients) {
			node := c.getNode(sender)
			node.blocked = node.blocked.With(c.getNode(recipient).id)
		}
	}
}

func (c *testCluster) partitionNodes(first, second string) {
	c.blockLinks(first, second)
	c.blockLinks(second, first)
}

func (c *testCluster) scheduleEvent(at host.Time, run func()) {
	index := sort.Search(len(c.events), func(i int) bool { return c.events[i].at <= at })
	c.events = slices.Insert(c.events, index, testEvent{at, run})
}

func (c *testCluster) runFor(duration time.Duration) {
	end := c.now + duration
	for len(c.events) > 0 && c.events[len(c.events)-1].at <= end {
		event := c.events[len(c.events)-1]
		c.events = c.events[:len(c.events)-1]
		c.now = event.at
		event.run()
	}
	c.now = end
}

// waitUntil returns the virtual time that condition took to hold.
func (c *testCluster) waitUntil(description string, condition func() bool) time.Duration {
	c.t.Helper()
	start := c.now
	for !condition() {
		if c.now-start > 20*time.Second {
			require.Fail(c.t, "timeout waiting for "+description, "%s", c.describeNodes())
		}
		c.runFor(millisecond)
	}
	return c.now - start
}

func (c *testCluster) describeNodes() string {
	lines := []string{string(metadata.EncodeJSON(c.state))}
	for _, node := range c.nodes {
		if p := node.process; p != nil {
			lines = append(lines, fmt.Sprintf("%s: phase %d, incarnation %d, %s, controller %d, term %d, applied %d of %d",
				node.name, p.phase,
				p.incarnation, p.group.role, p.group.controller, p.group.log.term, p.group.log.appliedIndex,
				p.group.log.getLastIndex()))
		}
	}
	return strings.Join(lines, "\n")
}

func (c *testCluster) waitForLease(minimumEpoch uint64) time.Duration {
	c.t.Helper()
	return c.waitUntil("a lease", func() bool {
		return c.leaseView.LeaseUntil > c.now && c.leaseView.State.Epoch >= minimumEpoch
	})
}

func (c *testCluster) isCaughtUp() bool {
	return !slices.ContainsFunc(c.nodes, func(node *testNode) bool {
		member := c.state.GetMember(node.id)
		return member == nil || !member.CaughtUp || node.view.Incarnation != member.Incarnation
	})
}

func (c *testCluster) getLeaderName() string { return c.state.GetMember(c.state.Leader).Name }

func (c *testCluster) proposeCommand(name string, command metadata.Command) (result error) {
	p, isDone := c.getNode(name).process, false
	p.scheduleCall(0, func() {
		p.Propose(command, func(err error) {
			result = err
			isDone = true
		})
	})
	c.waitUntil("a command result", func() bool { return isDone })
	return result
}

func (p *testProcess) observeView(view metadata.View) {
	c, previous := p.cluster, p.owner.view
	p.owner.view = view
	if previous.State != nil && (view.State.Version < previous.State.Version || view.Run < previous.Run) {
		require.Fail(c.t, "View regressed", "node %s", p.owner.name)
	}
	if view.State.Version > c.state.Version {
		c.state = view.State
	}
	if view.LeaseUntil > c.now {
		if last := c.leaseView; last.State != nil && last.State.Epoch != view.State.Epoch {
			require.Less(c.t, last.State.Epoch, view.State.Epoch, "lease on a sealed epoch")
			require.LessOrEqual(c.t, last.LeaseUntil, c.now, "overlapping leases")
		}
		c.leaseView = view
	}
	p.scheduleCall(0, func() { p.runEngine(view) })
}

func (p *testProcess) runEngine(view metadata.View) {
	p.ReportLog(metadata.LogReport{
		SealEpoch: view.SealEpoch, DurableIndex: p.owner.logIndex, Truncation: p.logReport.Truncation,
		SlowNodes: p.owner.slowNodes, AreWritesFailing: p.owner.areWritesFailing, HealthierReplicas: p.owner.healthierReplicas,
	})
	if view.BetterLeaders != 0 {
		p.resignEpoch(view.State.Epoch, metadata.GetFirstNode(view.BetterLeaders))
	}
	for _, member := range view.State.Members {
		if view.LeaseUntil != 0 && member.Leaving && member.ID == view.Self {
			p.resignEpoch(view.State.Epoch, api.NoNode)
		}
		if view.LeaseUntil != 0 && !member.CaughtUp && !member.Learner && member.Role.IsVotingReplica() {
			p.ProposeAsLeader(metadata.LeaderCommand{
				Epoch: view.State.Epoch, MarkCaughtUp: &metadata.MarkCaughtUp{Node: member.ID, Incarnation: member.Incarnation},
			})
		}
	}
	if nodes := view.State.GetTopology().GetNodes(); view.LeaseUntil != 0 &&
		(len(view.State.Grants) > 1 || view.State.Grants[0].Eligible != nodes) {
		p.ProposeAsLeader(newGrantsCommand(view.State))
	}
}

func (p *testProcess) resignEpoch(epoch uint64, successor api.NodeID) {
	if p.cluster.leaseView.State.Epoch == epoch {
		p.cluster.releaseLease(p.owner)
	}
	p.Resign(metadata.Resignation{Epoch: epoch, Successor: successor})
}

// scheduleCall runs call, and then Advance, inside the machine unless the process has ended.
func (p *testProcess) scheduleCall(delay time.Duration, call func()) {
	c := p.cluster
	c.scheduleEvent(c.now+delay, func() {
		if p.owner.process != p {
			return
		}
		if p.resumeAt > c.now {
			p.scheduleCall(p.resumeAt-c.now, call)
			return
		}
		call()
		// The log catches up with the first heartbeat.
		p.logReport.CompleteEpoch = cmp.Or(p.logReport.CompleteEpoch, p.detector.promisedEpoch)
		deadline := p.Advance()
		if deadline <= c.now {
			require.Fail(c.t, "Advance returned a past deadline")
		}
		if deadline < p.wakeAt || p.wakeAt <= c.now {
			p.wakeAt = deadline
			p.scheduleCall(deadline-c.now, func() {})
		}
	})
}

func (p *testProcess) Now() host.Time                               { return p.cluster.now }
func (p *testProcess) WallTime() time.Time                          { return time.Unix(1e9, 0).Add(p.cluster.now) }
func (*testProcess) GetNetworkBacklog(api.NodeID, host.Channel) int { return 0 }

func (p *testProcess) CountEvent(name string) { p.cluster.eventCounts[name]++ }
func (p *testProcess) Logger() *slog.Logger   { return slog.New(slog.DiscardHandler) }
func (p *testProcess) Fail(err error) {
	p.owner.process = nil
	p.owner.failure = err
}

func (p *testProcess) Run(_ host.Queue, work, done func()) {
	p.scheduleCall(p.owner.diskDelay/2, func() {
		work()
		p.scheduleCall(p.owner.diskDelay/2, done)
	})
}

func (p *testProcess) Send(to api.NodeID, channel host.Channel, parts ...[]byte) {
	c := p.cluster
	c.messageCount++
	for _, node := range c.nodes {
		if target := node.process; node.id == to && target != nil && !p.owner.blocked.Contains(to) &&
			c.random.Float64() >= c.lossRate {
			delay := p.owner.sendDelay + millisecond/2 + time.Duration(c.random.Int64N(int64(millisecond)))
			if node.receiveRate != 0 {
				duration := time.Duration(len(parts[0])) * time.Second / time.Duration(node.receiveRate)
				node.receivingUntil = max(node.receivingUntil, c.now) + duration
				delay += node.receivingUntil - c.now
			}
			if node.connectionRate != 0 && !node.fastSenders.Contains(p.owner.id) {
				delay += target.queueOnConnection(p.owner.id, len(parts[0]))
			}
			node.receivedBytes[p.owner.id] += len(parts[0])
			target.scheduleCall(delay, func() { target.Receive(p.owner.id, channel, parts[0]) })
		}
	}
}

// newGrantsCommand closes every grant except the base grant and tableGrants.
func newGrantsCommand(s *metadata.State, tableGrants ...metadata.Grant) metadata.LeaderCommand {
	nodes := s.GetTopology().GetNodes()
	grants := append([]metadata.Grant{{Rule: scope.NewBaseRule(nodes), Eligible: nodes}}, tableGrants...)
	return metadata.LeaderCommand{
		Epoch: s.Epoch, SetGrants: &metadata.SetGrants{Sequence: s.GrantSequence + 1, Grants: grants, CloseEarlier: true},
	}
}
