package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

func TestFrozenReplicaOverstatesNoTTL(t *testing.T) {
	for name, consistency := range map[string]api.Consistency{"AFTER": api.After, "STALE": api.Stale} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, threeByThree)
			read := newStaleGet("seat", time.Minute)
			read.Consistency, read.Position = consistency, s.commitWrite("all", newExpiringPut("seat", "1", 10)).Position
			s.runFor(200 * time.Millisecond)
			resume := s.freezeNode("c1")
			frozen := newNodeSet(s.findNode("c1"))
			s.dropMessages(matchChannels(matchOneWay(^frozen, frozen), host.ChannelControl))
			s.blockChannel("c1", host.ChannelRequest) // The leader cannot answer in its place.
			s.runFor(3 * time.Second)
			resume()
			response := s.requireSuccess(s.startCall("c1", read))
			require.InDelta(t, 6700, response.ExpiresAt-response.UnixMillis, 100)
		})
	}
}

func TestIsolatedReplicaServesAnAfterReadWithoutRemainingTTL(t *testing.T) {
	s := newScenario(t, threeByThree)
	read := newGet("bookings", "seat")
	read.Consistency, read.Position = api.After, s.commitWrite("all", newExpiringPut("seat", "1", 10)).Position
	s.runFor(200 * time.Millisecond)
	s.isolateNodes("c1")
	s.runFor(10 * time.Millisecond)
	response := s.requireSuccess(s.startCall("c1", read))
	require.Equal(t, "1", string(response.Value))
	require.Equal(t, response.UnixMillis, response.ExpiresAt)
}

func TestSoleDataNodeDelaysNoAfterReadWithATTL(t *testing.T) {
	s := newScenario(t, twoNodes)
	s.nodes[1].kill()
	s.runFor(2 * time.Second)
	read := newGet("bookings", "seat")
	read.Consistency, read.Position = api.After, s.commitWrite("async", newExpiringPut("seat", "1", 10)).Position
	s.runFor(500 * time.Millisecond)
	startedAt := s.now
	response := s.requireSuccess(s.startCall("a1", read))
	require.Less(t, s.now-startedAt, 50*time.Millisecond)
	require.InDelta(t, 9500, response.ExpiresAt-response.UnixMillis, 100)
}
