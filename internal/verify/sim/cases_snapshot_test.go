package sim

import (
	"flag"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

var snapshotSeedCount = flag.Uint64("snapshot-seeds", 80, "number of seeds of TestSnapshotsUnderRandomFaults")

// takeSnapshots takes count snapshots, and reads each through random nodes, also after its TTL.
func (w *workload) takeSnapshots(count int) {
	if count == 0 {
		return
	}
	w.schedule(w.random.drawDuration(0, 200*time.Millisecond), func() { w.takeSnapshots(count - 1) })
	n := w.drawGateway()
	if n == nil || w.isStopped {
		return
	}
	w.submit(n, nil, api.Request{Kind: api.KindSnapshot, Snapshot: &api.SnapshotRequest{TTL: 3 * time.Second}},
		func(c *call) {
			for i := 0; i < 6 && c.hasSucceeded(); i++ {
				read := api.Request{
					Kind: drawElement(w.random, api.KindGet, api.KindRange), Table: w.drawTableName(), Key: w.drawKey(),
					Reverse: w.random.drawBool(0.3), Limit: drawElement(w.random, 2, 100),
					Consistency: api.AtSnapshot, Snapshot: &api.SnapshotRequest{ID: c.Response.GetSnapshotID()},
				}
				w.schedule(w.random.drawLogDuration(time.Millisecond, 5*time.Second), func() {
					w.sendRequest(w.drawGateway(), nil, read)
				})
			}
		})
}

// F393: b2 holds the snapshot, and forwards the read only for the outcome of a suspended write. The next leader has
// restarted, so it lacks the snapshot.
func TestSnapshotOfTheConnectedNodeIsNotLostUnderARestartedLeader(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.startSuspendedWrite(longAllScope, newPut("bookings", "k", "1"))
	snapshot := s.requireSuccess(s.startCall("b2", api.Request{
		Kind: api.KindSnapshot, Snapshot: &api.SnapshotRequest{TTL: time.Minute},
	}))
	s.runFor(50 * time.Millisecond)
	s.flushAndRestartNodes("a2,a3,b1,b3,c1,c2")
	read := newGet("bookings", "k")
	read.Consistency, read.Snapshot = api.AtSnapshot, &api.SnapshotRequest{ID: snapshot.GetSnapshotID()}
	forwarded := s.startCall("b2", read)
	s.runFor(20 * time.Millisecond)
	require.Positive(t, s.eventCounts["snapshot_read_waited"])
	s.killNodes("a1")
	require.NotEqual(t, "b2", s.waitForLeader(2))
	s.requireErrorText(api.CodeRefused, "repeat the read", forwarded)
	s.runFor(100 * time.Millisecond)
	require.False(t, s.requireSuccess(s.startCall("b2", read)).Found)
}

// F394: b2 has not applied the entries of the snapshots, and the next leader has restarted since them.
func TestSnapshotIsNotLostThroughALaggingNode(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.commitWrite("majority", newPut("bookings", "k", "1"))
	s.runFor(50 * time.Millisecond)
	lagging := newNodeSet(s.findNode("b2"))
	heal := s.dropMessages(matchChannels(matchOneWay(^lagging, lagging), host.ChannelReplication))
	takeSnapshot := func(ttl time.Duration) api.SnapshotID {
		request := api.Request{Kind: api.KindSnapshot, Snapshot: &api.SnapshotRequest{TTL: ttl}}
		return s.requireSuccess(s.startCall(s.findLeader().name, request)).GetSnapshotID()
	}
	startRead := func(id api.SnapshotID) *call {
		read := newGet("bookings", "k")
		read.Consistency, read.Snapshot = api.AtSnapshot, &api.SnapshotRequest{ID: id}
		return s.startCall("b2", read)
	}
	live, expired := takeSnapshot(time.Minute), takeSnapshot(time.Second)
	s.runFor(50 * time.Millisecond)
	s.flushAndRestartNodes("a2,a3,b1,b3,c1,c2")
	s.killNodes("a1")
	require.NotEqual(t, "b2", s.waitForLeader(2))
	s.requireErrorText(api.CodeRefused, "repeat the read", startRead(live))

	// The history lacks the first position, and the leader's own epoch has the others.
	const foreignIndex = 1 << 30
	expiredInEpoch := takeSnapshot(time.Second)
	s.runFor(2 * time.Second)
	for _, id := range []api.SnapshotID{
		{Position: api.Position{Epoch: 1, Index: foreignIndex}, UnixMillis: live.UnixMillis},
		{Position: api.Position{Epoch: 2, Index: foreignIndex}, UnixMillis: live.UnixMillis},
		expiredInEpoch,
	} {
		s.requireError(api.CodeLost, startRead(id))
	}

	heal()
	s.requireCondition(func() bool { return !s.findNode("b2").process.store.GetApplied().Less(expiredInEpoch.Position) })
	require.Equal(t, "1", string(s.requireSuccess(startRead(live)).Value))
	s.requireError(api.CodeLost, startRead(expired))
	s.requireError(api.CodeLost, startRead(api.SnapshotID{Position: live.Position, UnixMillis: live.UnixMillis + 1}))
}

// flushAndRestartNodes makes the named nodes lose their snapshots. A node that applied a snapshot's entry again would
// have the snapshot.
func (s *scenario) flushAndRestartNodes(names string) {
	for name := range strings.SplitSeq(names, ",") {
		require.NoError(s.t, s.findNode(name).process.store.Flush())
		s.runFor(50 * time.Millisecond)
		s.killNodes(name)
		s.startNodes(name)
		s.runFor(500 * time.Millisecond)
	}
}

func TestSnapshotsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	eventCounts := map[string]int{}
	for seed := range *snapshotSeedCount {
		random := newRandomSource(seed)
		s := newSimulation(drawClusterConfig(random), random, nil)
		clients := newWorkload(s)
		clients.takeSnapshots(200)
		s.runRandomFaults(clients)
		assert.Nil(t, s.failure, "seed %d: %v", seed, s.failure)
		for name, count := range s.eventCounts {
			eventCounts[name] += count
		}
	}
	for _, name := range []string{"snapshot_read", "snapshot_read_forwarded", "snapshot_read_waited"} {
		assert.Positive(t, eventCounts[name], name)
		t.Log(name, eventCounts[name])
	}
	t.Log("snapshot_read_in_doubt", eventCounts["snapshot_read_in_doubt"])
}

// F394: b2 holds the snapshot, and declines the read because its control state lacks the table.
func TestSnapshotIsNotLostThroughANodeWithAnOutdatedState(t *testing.T) {
	s := newScenario(t, threeByThree)
	snapshot := s.requireSuccess(s.startCall("b2", api.Request{
		Kind: api.KindSnapshot, Snapshot: &api.SnapshotRequest{TTL: time.Minute},
	}))
	s.runFor(50 * time.Millisecond)
	s.flushAndRestartNodes("a2,a3,b1,b3,c1,c2")
	s.killNodes("a1")
	require.NotEqual(t, "b2", s.waitForLeader(2))
	outdated := newNodeSet(s.findNode("b2"))
	heal := s.dropMessages(matchChannels(matchOneWay(^outdated, outdated), host.ChannelControl))
	s.proposeOn(s.findLeader(), metadata.Command{CreateTable: &metadata.Table{Name: "later"}}, nil)
	s.requireCondition(func() bool { return s.state.FindTable("later") != nil })
	s.runFor(20 * time.Millisecond)
	read := newGet("later", "k")
	read.Consistency, read.Snapshot = api.AtSnapshot, &api.SnapshotRequest{ID: snapshot.GetSnapshotID()}
	s.requireErrorText(api.CodeRefused, "repeat the read", s.startCall("b2", read))
	heal()
	s.runFor(time.Second)
	s.requireErrorText(api.CodeErr, api.NewerTableSuffix, s.startCall("b2", read))
}

// F929: b2 has not applied the snapshot's entry, and the next leader has restarted since.
func TestRenewalThroughALaggingNodeIsNotLost(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.blockDelivery("b2", host.ChannelReplication)
	renewal := api.Request{Kind: api.KindSnapshot, Snapshot: &api.SnapshotRequest{TTL: time.Minute}}
	id := s.requireSuccess(s.startCall("a1", renewal)).GetSnapshotID()
	renewal.Snapshot = &api.SnapshotRequest{ID: id, TTL: time.Minute}
	s.runFor(50 * time.Millisecond)
	s.flushAndRestartNodes("a2,a3,b1,b3,c1,c2,c3")
	s.killNodes("a1")
	require.NotEqual(t, "b2", s.waitForLeader(2))
	s.requireError(api.CodeRefused, s.startCall("b2", renewal))
	s.requireError(api.CodeLost, s.startCall("b1", renewal))
	s.network.removeAllFaults()
	store := s.findNode("b2").process.store
	s.requireCondition(func() bool { return store.GetApplied().Epoch == 2 })
	renewal.SetHeldUntil(store.GetSnapshotExpiry(id))
	s.requireSuccess(s.startCall("b2", renewal))
}
