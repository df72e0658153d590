package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRoutedReadNeedsNoRoundOfTheLeader(t *testing.T) {
	const peerDelay = 300 * time.Millisecond
	c := startRoutedCluster(t, "parallel_reads=true", "min_lease=2s", "auto_handover=false")
	connection := c.dialRouter()
	leader := connection.requireSuccess("PUT bookings k v").GetField("leader").GetText()
	c.injectFault("delay " + leader + " " + peerDelay.String())
	require.Eventually(t, func() bool {
		startTime := time.Now()
		value := connection.requireSuccess("GET bookings k").GetField("value").GetText()
		return value == "v" && time.Since(startTime) < peerDelay
	}, waitTimeout, pollInterval)
}
