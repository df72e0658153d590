package replication

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRepairDelaySettlesAboveTheJitter(t *testing.T) {
	for _, meanWait := range []time.Duration{0, time.Millisecond, 10 * time.Millisecond} {
		random, timer := rand.New(rand.NewPCG(1, 0)), gapTimer{delay: hopDelay}
		const chunkCount = 100 * chunksPerRepair
		var requestCount int
		for range chunkCount {
			wait := time.Duration(random.ExpFloat64() * float64(meanWait))
			if wait > timer.delay {
				requestCount++
			}
			timer.openedAt = time.Second
			timer.recordArrival(time.Second + wait)
		}
		require.Less(t, requestCount, 2*chunkCount/chunksPerRepair, "mean wait %v", meanWait)
		require.LessOrEqual(t, timer.delay, max(8*meanWait, hopDelay), "mean wait %v", meanWait)
	}
}

func TestRelayIsSuspectedOnTheWordOfTwoSlowReplicas(t *testing.T) {
	var relay relayRecord
	relay.recordMiss(time.Second, 1, false)
	relay.recordMiss(time.Second, 1, false)
	require.Zero(t, relay.suspectedUntil)
	relay.recordMiss(time.Second, 2, false)
	require.Equal(t, time.Second+suspicionDuration, relay.suspectedUntil)
}
