package control

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// The local time equals the true time, unless the leader is the wrong node: then its clock has omitted a pause that
// followed the earlier samples.
func TestClusterTimeBoundsHoldWithOneWrongNode(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
	const arrivedAt, now = time.Hour, time.Hour + 100*time.Millisecond
	checkedCount := 0
	for range 20000 {
		nodeCount := 2 + random.IntN(9)
		wrongNode, wallError := api.NodeID(random.IntN(nodeCount)), drawDuration(20*time.Second)-10*time.Second
		var pause time.Duration
		if wrongNode == 0 {
			pause = drawDuration(10 * time.Second)
		}
		readWall := func(node api.NodeID, localTime time.Duration) int64 {
			if localTime >= arrivedAt {
				localTime += pause
			}
			if node == wrongNode {
				localTime += wallError
			}
			return localTime.Microseconds()
		}
		var clocks clockSamples
		var peers api.NodeSet
		for node := api.NodeID(1); int(node) < nodeCount; node++ {
			sentAt := now - 20*time.Millisecond - drawDuration(400*time.Millisecond)
			readAt := sentAt + drawDuration(10*time.Millisecond)
			receivedAt := readAt + drawDuration(10*time.Millisecond)
			clocks.addSample(node, clockSample{sentAt, receivedAt, readWall(node, readAt)})
			peers = peers.With(node)
		}
		bounds, isKnown := clocks.computeTime(clockSample{now, now, readWall(0, now)}, peers)
		if !isKnown {
			continue
		}
		require.LessOrEqual(t, bounds.PassedMicros, (now + pause).Microseconds())
		if bounds.CheckedAt > arrivedAt {
			checkedCount++
			require.GreaterOrEqual(t, bounds.UpperMicros, (arrivedAt + pause).Microseconds())
		}
	}
	require.Greater(t, checkedCount, 1000)
}

func TestOnlyASoleMemberTrustsItsOwnClock(t *testing.T) {
	requireKnownTime := func(state *metadata.State, expected bool) {
		t.Helper()
		process := &testProcess{cluster: &testCluster{now: time.Second}}
		clock := clusterClock{localNode: &localNode{host: process, now: time.Second}}
		clock.setMembership(state.GetMembership())
		clock.updateClusterTime(&clockSamples{}, time.Second)
		require.Equal(t, expected, clock.time.PassedMicros != 0)
	}
	for names, expected := range map[string]bool{"a1": true, "a1 w1": false, "a1 b1": false, "a1 b1 c1 w1": false} {
		previous := newTestState(t, names)
		restored, err := metadata.NewRecoveredState("restored", previous.Members, "a1", previous, api.Position{})
		require.NoError(t, err)
		requireKnownTime(restored, expected)
	}
	for _, added := range []metadata.Member{{Name: "b1", Group: "b"}, {Name: "w1", Role: metadata.RoleWitness}} {
		command := &metadata.OperatorCommand{Command: metadata.Command{AddMember: &added}}
		grown := metadata.ReplicatedState{State: newTestState(t, "a1")}.ApplyProposal(&metadata.Proposal{Operator: command})
		require.Len(t, grown.State.Members, 2)
		requireKnownTime(grown.State, true)
	}
}
