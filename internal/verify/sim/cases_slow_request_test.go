package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/host"
)

// The gateway's probes wait behind a request that takes longer than its LeaderTimeout to reach the leader.
func TestArrivingRequestIsNoSilence(t *testing.T) {
	for _, isArriving := range []bool{true, false} {
		t.Run(fmt.Sprint(isArriving), func(t *testing.T) {
			s := newScenario(t, threeNodes)
			s.commitWrite("majority", newPut("bookings", "k", "0"))
			leader, sender := s.findNode("a1"), s.findNode("a2")
			matches := matchChannels(matchOneWay(newNodeSet(sender), newNodeSet(leader)), host.ChannelRequest)
			heal := s.network.addFault(&linkFault{matches: matches, isBuffering: true})
			write := s.startCall("a2", newWrite("majority", newPut("bookings", "k", "1")))
			for range 60 {
				s.runFor(100 * time.Millisecond)
				if isArriving {
					leader.process.engine.RecordRequestProgress(sender.slot)
				}
			}
			heal()
			s.runFor(time.Second)
			require.Equal(t, isArriving, write.hasSucceeded(), write.Response.Error)
		})
	}
}
