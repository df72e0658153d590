package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/engine"
	"github.com/tervola/quorate/internal/host"
)

func enableParallelReads(options *engine.Options) { options.ParallelReads = true }

func TestRoundTripsOfADefaultRead(t *testing.T) {
	const roundTrip = 30 * time.Millisecond
	for name, test := range map[string]struct {
		isParallel, dropsChecks bool
		expected                time.Duration
	}{
		"serial":                     {false, false, 2 * roundTrip},
		"parallel":                   {true, false, roundTrip},
		"parallel with lost queries": {true, true, 2 * roundTrip},
	} {
		t.Run(name, func(t *testing.T) {
			config := newScenarioConfig(threeByThree)
			config.groupDelay = roundTrip / 2
			config.engine.ParallelReads = test.isParallel
			s := startScenario(t, config)
			s.commitWrite("all", newPut("bookings", "k", "1"))
			s.runFor(time.Second)
			s.dropMessages(func(m *message) bool {
				return test.dropsChecks && m.channel == host.ChannelReply && forward.IsEpochCheck(m.payload)
			})
			for range 5 {
				read := s.startCall("b2", newGet("bookings", "k"))
				require.Equal(t, "1", string(s.requireSuccess(read).Value))
				require.InDelta(t, test.expected, read.completedAt-read.invokedAt, float64(roundTrip/3))
			}
		})
	}
}

// The gateway and the leader both miss the failover. The other gateways are unreachable, or know the next epoch.
func TestGatewayPassesNoRowsOfADeposedLeader(t *testing.T) {
	for _, reachesGateways := range []bool{false, true} {
		t.Run(fmt.Sprint("reaches gateways: ", reachesGateways), func(t *testing.T) {
			s := newScenario(t, threeByThree, enableParallelReads)
			s.commitWrite("all", newPut("bookings", "k", "1"))
			s.runFor(500 * time.Millisecond)
			s.requireSuccess(s.startCall("a2", newGet("bookings", "k")))
			resume := s.freezeNode("a1")
			heal := s.isolateNodes("a1,a2")
			side := newNodeSet(s.getNodes("a1,a2")...)
			s.dropMessages(matchChannels(matchBothWays(side, ^side), host.ChannelControl))
			s.waitForLeader(2)
			s.requireSuccess(s.startCall("b1", newWrite("majority", newPut("bookings", "k", "2"))))
			if reachesGateways {
				heal()
			}
			resume()
			get := s.startCall("a2", newGet("bookings", "k"))
			s.requireNoAnswer(get, s.startCall("a2", api.Request{Kind: api.KindRange, Table: []byte("bookings"), Limit: 10}))
			require.NotZero(t, get.lateTag)
		})
	}
}
