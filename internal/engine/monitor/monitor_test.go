package monitor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func TestPausedReplicaDegradesAndRestores(t *testing.T) {
	for _, appendInterval := range []time.Duration{ms, 100 * ms} {
		tr := newHealthyTrace(t, strictText)
		tr.appendInterval = appendInterval
		start := tr.elapsed
		tr.advanceTime(25*time.Second, tr.pauseNodes(1<<faultyNode, 10*time.Second))
		require.Len(t, tr.events, 2)
		assert.Less(t, tr.eventTimes[0]-start-appendInterval, 25*ms)
		assert.Equal(t, Event{"test", 0, 1, "MAJORITY CLUSTER", api.ReasonMonitor, faultyNode, tr.events[0].Detail, tr.events[0].Age},
			tr.events[0])
		assert.InDelta(t, longStall, tr.events[0].Age, float64(5*ms))
		assert.Contains(t, tr.events[0].Detail, "timeout of 20ms")
		assert.Equal(t, Event{"test", 1, 0, "ALL CLUSTER", api.ReasonMonitor, faultyNode, tr.events[1].Detail, 0},
			tr.events[1])
		assert.Less(t, tr.eventTimes[1]-start, 12*time.Second)
		assert.Equal(t, uint64(2), tr.state.TransitionCount)
	}
}

func TestRisingLagDegradesBeforeTimeout(t *testing.T) {
	for _, rampLength := range []time.Duration{3 * time.Second, 30 * time.Second} {
		tr := newHealthyTrace(t, strictText)
		start := tr.elapsed
		tr.advanceTime(rampLength, delayFaultyNode(func(elapsed time.Duration) time.Duration {
			return 40*ms*(elapsed-start)/rampLength + tr.drawJitter()
		}))
		tr.logFigures(t)
		assert.Zero(t, tr.timeoutTime)
		assert.Equal(t, 1, tr.state.Step)
		assert.LessOrEqual(t, len(tr.events), 4)
	}
}

func TestNoisyReplicaOfALightlyLoadedClusterCausesNoHold(t *testing.T) {
	for _, appendInterval := range []time.Duration{100 * ms, 50 * ms, 10 * ms} {
		tr := newHealthyTrace(t, strictText)
		tr.appendInterval = appendInterval
		tr.advanceTime(10*time.Minute, delayFaultyNode(func(time.Duration) time.Duration {
			return tr.drawDuration(8*ms, strictTimeout)
		}))
		assert.Zero(t, tr.degradedTime, appendInterval)
	}
}

func TestQueueThatDrainsIsNotSkipped(t *testing.T) {
	tr := newHealthyTrace(t, strictText)
	for latency := healthyLatency; latency <= 28*ms; latency += ms {
		tr.advanceTime(ms, setFaultyLatency(latency))
	}
	tr.advanceTime(time.Second, setFaultyLatency(0))
	assert.Positive(t, tr.timeoutTime)
	assert.Zero(t, tr.degradedTime)
}

func TestSteepRampIsSkippedLikeAFailure(t *testing.T) {
	tr := newHealthyTrace(t, strictText)
	start := tr.elapsed
	tr.advanceTime(300*ms, delayFaultyNode(func(elapsed time.Duration) time.Duration {
		return (elapsed - start) * 40 / 300
	}))
	assert.Less(t, tr.timeoutTime, 25*ms)
	assert.Equal(t, 1, tr.state.Step)
}

func TestLoadThatSlowsAllNodesInProportionCausesNoHold(t *testing.T) {
	tr := newHealthyTrace(t, strictText)
	start := tr.elapsed
	tr.advanceTime(3*time.Second, func(node api.NodeID, elapsed time.Duration) time.Duration {
		latency := min(healthyLatency+(elapsed-start)/200, 10*ms)
		if node == faultyNode {
			return latency * 19 / 10
		}
		return latency
	})
	assert.Zero(t, tr.degradedTime)
}

func TestSteadyLatencyUnderTimeoutStaysStrict(t *testing.T) {
	tr := newHealthyTrace(t, strictText)
	tr.advanceTime(30*time.Second, delayFaultyNode(func(time.Duration) time.Duration {
		return tr.drawDuration(13*ms, 17*ms)
	}))
	assert.Empty(t, tr.events)
}

func TestCommonDelayIsNoFault(t *testing.T) {
	tr := newHealthyTrace(t, strictText)
	tr.advanceTime(5*time.Second, addCommonLatency(60*ms, setFaultyLatency(5*ms)))
	tr.advanceTime(700*ms, tr.pauseNodes(1<<nodeCount-1, time.Second))
	assert.Empty(t, tr.events)
	assert.False(t, tr.state.Unreachable)
}

func TestDegradeSkipsSlowSteps(t *testing.T) {
	tr := newHealthyTrace(t, strictText+" DEGRADE ON (timeout=100ms) TO ANY 2 CLUSTER")
	tr.advanceTime(3*time.Second, tr.pauseNodes(0b11100, time.Minute))
	assert.Equal(t, 2, tr.state.Step)
	assert.False(t, tr.state.Unreachable)
}

func TestUnreachableFloorNamesBlockingNodes(t *testing.T) {
	const paused api.NodeSet = 0b11100
	tr := newTrace(t, strictText+" ABORT ON (timeout=200ms)")
	model := tr.pauseNodes(paused, 2*stallTimeout)
	tr.advanceTime(stallTimeout, model)
	assert.False(t, tr.state.Unreachable)
	tr.advanceTime(10*ms, model)
	assert.True(t, tr.state.Unreachable)
	assert.Equal(t, paused, tr.state.Blocking)
	tr.advanceTime(stallTimeout, model)
	assert.False(t, tr.state.Unreachable)
}

func TestSlowStartAfterElectionCausesNoHold(t *testing.T) {
	tr := newTrace(t, strictText)
	for range 4 {
		tr.advanceTime(220*ms, tr.pauseNodes(1<<faultyNode, 200*ms))
	}
	assert.Positive(t, tr.degradedTime)
	assert.Zero(t, tr.state.Step)
}

func TestLagControlDelaysCommitsOnlyForProgressingReplica(t *testing.T) {
	const text = "MAJORITY CLUSTER LAG CONTROL (max_lag_time=500ms, max_commit_delay=10ms)"
	tr := newHealthyTrace(t, text)
	start := tr.elapsed
	tr.advanceTime(5*time.Second, delayFaultyNode(func(elapsed time.Duration) time.Duration { return elapsed - start }))
	assert.Equal(t, 10*ms, tr.state.CommitDelay)
	tr.advanceTime(7*time.Second, setFaultyLatency(0))
	assert.Zero(t, tr.state.CommitDelay)

	tr.advanceTime(3*time.Second, tr.pauseNodes(1<<faultyNode, time.Minute))
	assert.Zero(t, tr.state.CommitDelay)
}

func TestLagControlSettlesInClosedLoop(t *testing.T) {
	// Undelayed, the clients write 40,000 bytes per millisecond, four times what the replica's link carries.
	const outstandingBytes, minLatency, linkBytes = 200_000, 5 * ms, 10_000
	tr := newTrace(t, "MAJORITY CLUSTER LAG CONTROL (max_lag_time=500ms, max_commit_delay=50ms)")
	var linkBusyUntil time.Duration
	runClients := func(duration time.Duration, check func()) {
		for range duration / ms {
			tr.appendBytes = int(outstandingBytes * ms / max(minLatency, tr.state.CommitDelay))
			linkBusyUntil = max(linkBusyUntil, tr.elapsed) + ms*time.Duration(tr.appendBytes)/linkBytes
			tr.advanceTime(ms, setFaultyLatency(linkBusyUntil-tr.elapsed))
			check()
		}
	}
	runClients(10*time.Second, func() {})
	runClients(10*time.Second, func() {
		require.InEpsilon(t, outstandingBytes*ms/linkBytes, tr.state.CommitDelay, 0.2)
		require.Less(t, tr.monitor.replicas.GetLag(clockOrigin+tr.elapsed, faultyNode), time.Second)
	})
}

func TestUntrackStopsUpdates(t *testing.T) {
	tr := newHealthyTrace(t, strictText)
	tr.monitor.Untrack(tr.state)
	tr.advanceTime(time.Second, setFaultyLatency(time.Minute))
	assert.Empty(t, tr.events)
}

func TestPolicyText(t *testing.T) {
	var policy Policy
	require.NoError(t, policy.UnmarshalText([]byte("Timeout")))
	assert.Equal(t, PolicyTimeoutOnly, policy)
	require.ErrorContains(t, policy.UnmarshalText([]byte("periodic")), "expected one of predictive, timeout")
}

func BenchmarkUpdateWithSixScopes(b *testing.B) {
	tr := newHealthyTrace(b, strictText)
	for range 5 {
		tr.monitor.Track("copy", tr.state.definition)
	}
	model := setFaultyLatency(0)
	for b.Loop() {
		tr.advanceTime(ms, model)
	}
}
