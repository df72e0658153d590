package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/replicastate"
	"github.com/tervola/quorate/internal/metadata"
)

func TestEachRouteAddressesEveryReplica(t *testing.T) {
	for route, expectedRelayCount := range map[FanOut]int{FanOutDirect: 0, FanOutRotate: 1, FanOutStripe: stripeWidth} {
		messages := newLeaderFixture(t, Options{FanOut: route}).appendFrame()
		require.Equal(t, expectedRelayCount, selectRelays(messages).Count(), route)
		recipients := selectDirectRecipients(messages)
		for _, message := range messages {
			if message.Shard != nil {
				recipients |= message.Shard.Recipients.With(message.to)
			}
		}
		require.Equal(t, allReplicas, recipients, route)
	}
}

func TestSilentReplicaGetsNoFramesUntilItConfirmsAgain(t *testing.T) {
	f := newLeaderFixture(t, Options{FanOut: FanOutDirect})
	confirmedIndex := f.log.Last.Index
	f.streamFrames(replicastate.SilenceTimeout, allReplicas.Without(c3))
	require.Equal(t, allReplicas.Without(c3), selectDirectRecipients(f.appendFrame()))
	f.confirmIndex(c3, confirmedIndex)
	require.Equal(t, allReplicas, selectDirectRecipients(f.appendFrame()))
}

func TestRelaysFollowTheReplicaState(t *testing.T) {
	for _, route := range []FanOut{FanOutRotate, FanOutStripe} {
		const duration = 50 * time.Millisecond
		f := newLeaderFixture(t, Options{FanOut: route})
		require.Equal(t, allReplicas, f.streamFrames(duration, allReplicas), route)

		f.streamFrames(2*hopDelay, allReplicas.Without(c3))
		require.Equal(t, allReplicas.Without(c3), f.streamFrames(duration, allReplicas.Without(c3)), route)

		f.states.SetHeld(1 << b1)
		require.Equal(t, allReplicas.Without(b1), f.streamFrames(duration, allReplicas), route)
	}
}

func TestOneRepairServesAllRecipientsAndItsRelayIsAvoided(t *testing.T) {
	f := newLeaderFixture(t, Options{FanOut: FanOutRotate})
	relay := metadata.GetFirstNode(selectRelays(f.appendFrame()))
	f.confirmIndex(relay, f.log.Last.Index)
	f.host.TakeSent()
	f.host.Time += hopDelay
	recipients := allReplicas.Without(relay)
	for node := range recipients.All() {
		f.sender.HandleRepairRequest(f.host.Time, node, firstSession, &RepairRequest{Index: f.log.Last.Index})
	}
	messages := f.takeMessages()
	require.Len(t, messages, 1)
	require.Equal(t, recipients, messages[0].Shard.Recipients.With(messages[0].to))

	require.Equal(t, recipients, f.streamFrames(suspicionDuration-frameInterval, allReplicas))
	require.Equal(t, allReplicas, f.streamFrames(50*time.Millisecond, allReplicas))
}

func TestSeparatedGroupsGetOneCopyEach(t *testing.T) {
	const frameCount = 80
	for separatesGroups, expectedCopies := range map[bool]float64{true: 2, false: 6} {
		f := newLeaderFixture(t, Options{FanOut: FanOutRotate, SeparatesGroups: separatesGroups})
		countCrossings := func(sender api.NodeID, receivers api.NodeSet) int {
			return (receivers &^ f.state.SelectGroup(f.state.GetMember(sender).Group)).Count()
		}
		crossingCount := 0
		for range frameCount {
			for _, message := range f.appendFrame() {
				if message.Shard != nil {
					crossingCount += countCrossings(a1, 1<<message.to) + countCrossings(message.to, message.Shard.Recipients)
				}
			}
		}
		require.InDelta(t, expectedCopies, float64(crossingCount)/frameCount, 0.01, separatesGroups)
	}
}

// A relay sends all copies of a chunk before any of the next, so the recipients would take a large one for a gap.
func TestBacklogIsRelayedInSmallChunks(t *testing.T) {
	const maxChunkBytes = 16 << 10 // It is 1/64 of the fixture's window.
	f := newLeaderFixture(t, Options{FanOut: FanOutRotate})
	for node := range allReplicas.All() {
		flow := &f.sender.subscribers[node].flow
		flow.limitBytes = flow.maxBytes
	}
	for backlogBytes := 0; backlogBytes < 8*maxChunkBytes; {
		frame := encodeFrameAt(f.log.Last.Index + 1)
		f.log.Append(frame)
		backlogBytes += len(frame.Data)
	}
	messages := f.appendFrame()
	require.NotEmpty(t, messages)
	for _, message := range messages {
		require.LessOrEqual(t, len(message.Shard.Data), maxChunkBytes)
	}
}

func TestRelayedFramesGrowWithTheLogRate(t *testing.T) {
	const maxBytes = 256 << 10
	f := newLeaderFixture(t, Options{FanOut: FanOutStripe})
	for rate, expectedBytes := range map[float64]int{1e5: f.sender.getRelayedChunkBytes(), 1e7: 80_000, 1e8: maxBytes} {
		f.progress.throughput.AppendRate = rate
		require.InDelta(t, expectedBytes, f.sender.LimitFrameBytes(maxBytes), 1, "rate %v", rate)
	}
}
