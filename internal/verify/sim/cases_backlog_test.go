package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/engine/replication"
	"github.com/tervola/quorate/internal/host"
)

// A new leader meets this: every gateway's backlog at once, dead relays, and links with little to spare.
func TestBacklogDrainsWithFailedRelays(t *testing.T) {
	for _, test := range []struct {
		mode        replication.FanOut
		linkCopies  float64
		killedNames string
	}{
		{replication.FanOutRotate, 2.5, "c3"},
		{replication.FanOutRotate, 2, "c1,c2,c3"},
		{replication.FanOutStripe, 3, "c3"},
		{replication.FanOutStripe, 2.5, "c1,c2,c3"},
	} {
		t.Run(fmt.Sprint(test.mode, "/", test.killedNames), func(t *testing.T) {
			forEachSeed(t, func(t *testing.T) {
				s := newStreamScenario(t, threeByThree, test.mode, nearRoundTrip)
				s.scope = "majority"
				for _, n := range s.nodes {
					s.network.limitUplink(n, test.linkCopies*streamRate)
				}
				s.runFor(300 * time.Millisecond)
				s.faultyNames = strings.Split(test.killedNames, ",")
				s.killNodes(test.killedNames)
				s.interval = streamWriteInterval / 4
				s.runFor(130 * time.Millisecond)
				s.interval = streamWriteInterval
				start := s.now
				for s.maxLag >= 20*time.Millisecond && s.now < start+4*time.Second {
					s.streamSample = streamSample{}
					s.runFor(50 * time.Millisecond)
				}
				require.Less(t, s.now-start, 1200*time.Millisecond)
				require.Zero(t, s.eventCounts["source_changed"])
			}, 19, 33, 34, 35, 88, 103)
		})
	}
}

// The leader runs for 1 ms after each 60 ms, so whole intervals have only long round trips, though no link has a queue.
func TestProcessorShortageDoesNotChangeTheDefaultFanOut(t *testing.T) {
	s := newStreamScenario(t, threeByThree, replication.FanOutAuto, nearRoundTrip)
	s.scope = "majority"
	leader := s.findLeader().process.engineHost
	for range 20 {
		leader.setPaused(true)
		s.runFor(60 * time.Millisecond)
		leader.setPaused(false)
		s.runFor(time.Millisecond)
	}
	require.Zero(t, s.eventCounts["fan_out_changed"])
}

// Only a2 confirms promptly, as when it has received its own chunks first. The burst must not all go through it.
func TestBacklogIsSharedAmongTheRelays(t *testing.T) {
	s := newStreamScenario(t, threeByThree, replication.FanOutRotate, nearRoundTrip)
	s.scope = "majority"
	leader, prompt := newNodeSet(s.findLeader()), newNodeSet(s.findNode("a2"))
	isConfirmation := matchChannels(matchOneWay(^(leader|prompt), leader), host.ChannelReplication)
	s.network.addFault(&linkFault{matches: isConfirmation, isBuffering: true})
	s.runFor(40 * time.Millisecond)
	// The burst is a backlog only if a2 has not confirmed one frame by the next. Its round trip is close to their
	// distance.
	s.network.addFault(&linkFault{
		matches: matchChannels(matchOneWay(prompt, leader), host.ChannelReplication), isBuffering: true,
	})
	promptBytes := s.countReplicationBytes(prompt, ^leader)
	otherBytes := s.countReplicationBytes(^(leader | prompt), ^leader)
	for i := range 60 {
		s.startCall("a1", newWrite(s.scope, newPut("sailings", fmt.Sprint(i), strings.Repeat("v", streamValueBytes))))
		s.runFor(streamWriteInterval / 100)
	}
	s.runFor(10 * time.Millisecond)
	require.Greater(t, *otherBytes, *promptBytes/2)
}
