package rebuild

import (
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
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

const sourceID, targetID api.NodeID = 0, 1

// testCluster is a source, a target and any further peers in simulated time.
type testCluster struct {
	t              *testing.T
	random         *rand.Rand
	now            host.Time
	events         []event
	source, target *testNode
	// nodes is indexed by ID.
	nodes []*testNode
	// faultRate is the probability of each of the loss, damage and duplication of a message.
	faultRate       float64
	sourceSentBytes int64
	// usedConnections has an element for each connection of the source to the target.
	usedConnections map[host.Channel]bool
}

type event struct {
	time host.Time
	run  func()
}

// testNode implements host.Host.
type testNode struct {
	*Transfer
	cluster     *testCluster
	id          api.NodeID
	store       *kvstore.Store
	eventCounts map[string]int
	log         LogRange
	isIsolated  bool
}

// outcome records the calls of a Start callback.
type outcome struct {
	callCount int
	applied   api.Position
	err       error
}

func openMemoryStore(*testing.T) (*kvstore.Store, error) { return kvstore.NewMemoryDisk().Open() }

func openPebbleStore(t *testing.T) (*kvstore.Store, error) {
	return kvstore.Open(t.TempDir(), kvstore.Options{})
}

func newTestCluster(
	t *testing.T, seed uint64, openStore func(*testing.T) (*kvstore.Store, error), options Options,
) *testCluster {
	c := &testCluster{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Second, usedConnections: map[host.Channel]bool{},
	}
	c.source = c.addNode(openStore, options)
	c.target = c.addNode(openStore, options)
	c.source.applyRows(500)
	c.advanceNodes()
	return c
}

func (c *testCluster) addNode(openStore func(*testing.T) (*kvstore.Store, error), options Options) *testNode {
	opened, err := openStore(c.t)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, opened.Close()) })
	node := &testNode{cluster: c, id: api.NodeID(len(c.nodes)), store: opened, eventCounts: map[string]int{}}
	node.Transfer = New(node, opened, options)
	c.nodes = append(c.nodes, node)
	return node
}

func (c *testCluster) advanceNodes() {
	for _, node := range c.nodes {
		node.Advance(node.log)
	}
	c.scheduleEvent(50*time.Millisecond, c.advanceNodes)
}

func (c *testCluster) scheduleEvent(delay time.Duration, run func()) {
	i := sort.Search(len(c.events), func(i int) bool { return c.events[i].time > c.now+delay })
	c.events = slices.Insert(c.events, i, event{c.now + delay, run})
}

func (c *testCluster) runUntil(isDone func() bool) {
	for deadline := c.now + 10*time.Minute; !isDone(); {
		next := c.events[0]
		c.events = c.events[1:]
		c.now = next.time
		require.Less(c.t, c.now, deadline)
		next.run()
	}
}

func (c *testCluster) runFor(duration time.Duration) {
	endTime := c.now + duration
	c.runUntil(func() bool { return c.now >= endTime })
}

func (c *testCluster) runUntilHalfStaged() {
	c.runUntil(func() bool {
		stagedBytes, totalBytes := c.target.GetProgress()
		return stagedBytes > totalBytes/2
	})
}

func (c *testCluster) startAttempt(minIndex uint64) *outcome {
	result := new(outcome)
	c.target.Start(sourceID, minIndex, func(applied api.Position, err error) {
		*result = outcome{result.callCount + 1, applied, err}
	})
	require.Zero(c.t, result.callCount)
	c.t.Cleanup(func() { require.Equal(c.t, 1, result.callCount) })
	return result
}

func (c *testCluster) waitForOutcome(result *outcome) error {
	c.runUntil(func() bool { return result.callCount > 0 })
	return result.err
}

func (c *testCluster) requireInstalled(result *outcome) {
	require.NoError(c.t, c.waitForOutcome(result))
	require.Equal(c.t, c.source.store.GetApplied(), result.applied)
	require.Equal(c.t, c.source.readRows(), c.target.readRows())
}

func (n *testNode) applyRows(rowCount int) {
	for range rowCount {
		index := n.store.GetApplied().Index + 1
		write := logentry.Write{
			Table: 1, Key: fmt.Append(nil, index), Value: []byte(strings.Repeat(fmt.Sprint(index*index), 30)),
		}
		entries := []*logentry.Entry{{Kind: logentry.KindWrite, Writes: []logentry.Write{write}}}
		frame := logentry.EncodeFrame(logentry.Header{Epoch: 1, FirstIndex: index}, entries, logentry.CompressionNone)
		require.NoError(n.cluster.t, n.store.Apply([]logentry.Frame{frame}, nil))
	}
}

func (n *testNode) readRows() []api.Row {
	rows, _, err := n.store.ReadRange(storage.RangeQuery{Table: 1, Limit: api.MaxRangeRows})
	require.NoError(n.cluster.t, err)
	return rows
}

func (n *testNode) Send(to api.NodeID, connection host.Channel, parts ...[]byte) {
	c, payload, receiver := n.cluster, slices.Concat(parts...), n.cluster.nodes[to]
	if n.isIsolated || receiver.isIsolated {
		return
	}
	if n.id == sourceID {
		c.usedConnections[connection] = true
		c.sourceSentBytes += int64(len(payload))
	}
	if c.random.Float64() < c.faultRate {
		return
	}
	if c.random.Float64() < c.faultRate {
		payload[c.random.IntN(len(payload))]++
	}
	deliver := func() { receiver.Receive(n.id, payload) }
	c.scheduleEvent(time.Duration(c.random.Int64N(int64(5*time.Millisecond))), deliver)
	if c.random.Float64() < c.faultRate {
		c.scheduleEvent(time.Duration(c.random.Int64N(int64(3*time.Second))), deliver)
	}
}

func (n *testNode) Run(_ host.Queue, work, done func()) {
	n.cluster.scheduleEvent(time.Millisecond, func() {
		work()
		n.cluster.scheduleEvent(time.Millisecond, done)
	})
}

func (n *testNode) Now() host.Time                               { return n.cluster.now }
func (n *testNode) WallTime() time.Time                          { return time.Unix(0, int64(n.cluster.now)) }
func (n *testNode) Fail(err error)                               { require.NoError(n.cluster.t, err) }
func (*testNode) GetNetworkBacklog(api.NodeID, host.Channel) int { return 0 }

func (n *testNode) CountEvent(name string) { n.eventCounts[name]++ }
func (n *testNode) Logger() *slog.Logger   { return slog.New(slog.DiscardHandler) }
