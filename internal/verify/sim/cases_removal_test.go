package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// The reports are admitted under a majority of four nodes, which the remaining two cannot form.
func TestLostWritesAreListedOnceTheUnavailableHalfIsRemoved(t *testing.T) {
	s := newScenario(t, topology{1, 4, true})
	s.confineLog("a1")
	s.commitUnsafeWrite("a2", "k", "1")
	s.killNodes("a1")
	s.findNode("a1").wipeDisk()
	s.network.removeAllFaults()
	s.blockChannel("a4", host.ChannelReplication)
	s.waitForLeader(2)
	s.runFor(time.Second)
	s.declareLost(s.findNode("a1"))
	s.requireCondition(func() bool { return len(s.state.Losses) == 1 })
	require.Empty(t, s.readLostWrites(1).Writes)

	s.removeNode("a1")
	s.removeNode("a4")
	s.runFor(time.Second)
	list := s.readLostWrites(1)
	require.True(t, list.Complete, list.Gaps)
	require.Len(t, list.Writes, 1)
}

func TestRemovalEndsOnlyTheRequestsThatNeedTheRemovedNode(t *testing.T) {
	const allNodes = "ALL CLUSTER ABORT ON (timeout=60s)"
	s := newScenario(t, topology{1, 5, true})
	s.killNodes("a5")
	committed := s.commitWrite("majority", newPut("bookings", "committed", "1"))
	heal := s.blockChannel("a4", host.ChannelReplication)
	write := newIDWrite("alice", "id", allNodes, newPut("bookings", "all", "1"))
	unsatisfiable := s.startCall("a1", write)
	await := s.startCall("a1", api.Request{Kind: api.KindAwait, Position: committed.Position, Scope: []byte(allNodes)})
	satisfiable := s.startCall("a1", newWrite("ANY 4 CLUSTER ABORT ON (timeout=60s)", newPut("bookings", "four", "1")))
	degraded := s.startCall("a1",
		newWrite("ALL CLUSTER DEGRADE ON (timeout=10s) TO MAJORITY CLUSTER", newPut("bookings", "degraded", "1")))
	s.runFor(time.Second)

	s.removeNode("a5")
	s.runFor(time.Second)
	require.NotZero(t, unsatisfiable.completedAt)
	require.NotZero(t, await.completedAt)
	s.requireErrorText(api.CodeAborted, "was removed", unsatisfiable)
	s.requireErrorText(api.CodeUnknown, "was removed", await)
	heal()
	s.requireSuccess(satisfiable)
	require.True(t, s.requireSuccess(degraded).Receipt.Degraded)
	s.requireSuccess(s.startCall("a1", newIDWrite("alice", "retry", allNodes, write.Operations...)))
}
