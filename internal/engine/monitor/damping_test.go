package monitor

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/transitions"
)

// oscillations each run one cycle whose two phases last 1 to 10 s.
var oscillations = map[string]func(*trace){
	"square": func(tr *trace) {
		tr.advanceTime(tr.drawDuration(time.Second, 10*time.Second), setFaultyLatency(tr.drawDuration(22*ms, 80*ms)))
		tr.advanceTime(tr.drawDuration(time.Second, 10*time.Second), setFaultyLatency(tr.drawDuration(0, 15*ms)))
	},
	"shortest fault, longest interval": func(tr *trace) {
		tr.advanceTime(time.Second, setFaultyLatency(25*ms))
		tr.advanceTime(10*time.Second, setFaultyLatency(0))
	},
	"sine with jitter": func(tr *trace) {
		start, period := tr.elapsed, tr.drawDuration(2*time.Second, 20*time.Second)
		tr.advanceTime(period, delayFaultyNode(func(elapsed time.Duration) time.Duration {
			return strictTimeout - time.Duration(float64(12*ms)*math.Cos(2*math.Pi*float64(elapsed-start)/float64(period))) +
				tr.drawJitter()
		}))
	},
	"packet loss": func(tr *trace) {
		tr.advanceTime(tr.drawDuration(time.Second, 10*time.Second), tr.loseFrames(10))
		tr.advanceTime(tr.drawDuration(time.Second, 10*time.Second), setFaultyLatency(0))
	},
}

// loseFrames returns the model in which one frame in period reaches faultyNode 20 to 50 ms late.
func (tr *trace) loseFrames(period int) latencyModel {
	return delayFaultyNode(func(time.Duration) time.Duration {
		if tr.random.IntN(period) == 0 {
			return tr.drawDuration(20*ms, 50*ms)
		}
		return 0
	})
}

func TestPhasesOfLightPacketLossCauseFewEvents(t *testing.T) {
	tr := newHealthyTrace(t, strictText)
	for tr.elapsed < 10*time.Minute {
		tr.advanceTime(tr.drawDuration(time.Second, 10*time.Second), tr.loseFrames(50))
		tr.advanceTime(tr.drawDuration(time.Second, 10*time.Second), setFaultyLatency(0))
	}
	tr.advanceTime(15*time.Second, setFaultyLatency(0))
	recorded := tr.getRecording(t)
	for _, policy := range []Policy{PolicyTimeoutOnly, PolicyPredictive} {
		result := recorded.replay(t, policy)
		t.Logf("%v: %v, at most %d in a minute", policy, result, transitions.CountPeakPerMinute(result.listTransitions()))
	}
	assert.LessOrEqual(t, transitions.CountPeakPerMinute(tr.eventTimes), 4)
	assert.LessOrEqual(t, len(tr.events), 10)
	assert.Zero(t, tr.state.Step)
}

func TestReplicaThatIsMostlyInTimeCausesNoHold(t *testing.T) {
	tr := newHealthyTrace(t, strictText)
	tr.advanceTime(2*time.Minute, tr.loseFrames(50))
	assertNoCost(t, tr.getRecording(t))
	assert.Empty(t, tr.events)
}

func TestOscillatingLagCausesFewTransitions(t *testing.T) {
	for name, runCycle := range oscillations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tr := newHealthyTrace(t, strictText)
			for tr.elapsed < 10*time.Minute {
				runCycle(tr)
			}
			tr.advanceTime(15*time.Second, setFaultyLatency(0))
			tr.logFigures(t)
			assert.LessOrEqual(t, transitions.CountPeakPerMinute(tr.eventTimes), 4)
			assert.LessOrEqual(t, len(tr.events), 10)
			assert.LessOrEqual(t,
				transitions.CountPeakPerMinute(tr.getRecording(t).replay(t, PolicyPredictive).listTransitions()), 4)
			assert.Zero(t, tr.state.Step)
		})
	}
}

func TestRecurringStallsOfTheSameReplicasCauseFewTransitions(t *testing.T) {
	for _, test := range []struct {
		timeout, stall, period time.Duration
		nodes                  api.NodeSet
	}{
		{150 * ms, 300 * ms, 2 * time.Second, 1 << faultyNode},
		{strictTimeout, 300 * ms, 2 * time.Second, 1 << faultyNode},
		{strictTimeout, 400 * ms, 2 * time.Second, 1 << faultyNode},
		{strictTimeout, 150 * ms, 1200 * ms, 1 << faultyNode},
		{strictTimeout, 400 * ms, 12 * time.Second, 0b11000},
	} {
		tr := newHealthyTrace(t, formatStrictScope(test.timeout))
		for tr.elapsed < 2*time.Minute {
			tr.advanceTime(test.period, tr.pauseNodes(test.nodes, test.stall))
		}
		tr.advanceTime(repeatedHold, setFaultyLatency(0))
		assert.Zero(t, tr.state.Step, test)
		recorded := tr.getRecording(t)
		recorded.timeout = test.timeout
		result := recorded.replay(t, PolicyPredictive)
		assert.LessOrEqual(t, len(result.selectSpan(0, 2*time.Minute).listTransitions()), 4, test)
		assert.LessOrEqual(t, transitions.CountPeakPerMinute(result.listTransitions()), 4, test)
	}
}

func TestSwingsBelowTheTimeoutCauseFewTransitions(t *testing.T) {
	tr := newHealthyTrace(t, strictText)
	tr.advanceTime(2*time.Minute, delayFaultyNode(func(elapsed time.Duration) time.Duration {
		return 11*ms - time.Duration(float64(8*ms)*math.Cos(elapsed.Seconds()))
	}))
	tr.logFigures(t)
	assert.LessOrEqual(t, transitions.CountPeakPerMinute(tr.eventTimes), 4)
}

func TestCommonStallsDoNotEndTheSkipOfASlowReplica(t *testing.T) {
	tr := newHealthyTrace(t, strictText)
	start := tr.elapsed
	for range 5 {
		tr.advanceTime(100*ms, setFaultyLatency(50*ms))
		stall := tr.pauseNodes(1<<nodeCount-1, 60*ms)
		tr.advanceTime(60*ms, func(node api.NodeID, elapsed time.Duration) time.Duration {
			return max(stall(node, elapsed), setFaultyLatency(50*ms)(node, elapsed))
		})
	}
	assert.Greater(t, tr.degradedTime, tr.elapsed-start-25*ms)
}

func TestLatencyNearThresholdCausesFewTransitions(t *testing.T) {
	tr := newHealthyTrace(t, strictText)
	tr.advanceTime(2*time.Minute, delayFaultyNode(func(time.Duration) time.Duration { return 15*ms + tr.drawJitter() }))
	tr.logFigures(t)
	assert.LessOrEqual(t, transitions.CountPeakPerMinute(tr.eventTimes), 4)
}

func TestOverloadedClusterCausesFewTransitions(t *testing.T) {
	tr := newHealthyTrace(t, strictText)
	for tr.elapsed < 2*time.Minute {
		common := tr.drawDuration(4*ms, 16*ms)
		tr.advanceTime(30*ms, addCommonLatency(common, setFaultyLatency(8*tr.drawJitter())))
	}
	tr.logFigures(t)
	assert.LessOrEqual(t, transitions.CountPeakPerMinute(tr.eventTimes), 4)
}

func TestClusterBeyondTimeoutCausesFewTransitions(t *testing.T) {
	tr := newHealthyTrace(t, strictText)
	for tr.elapsed < time.Minute {
		slowNode, excess := api.NodeID(tr.random.IntN(nodeCount)), tr.drawDuration(0, 30*ms)
		tr.advanceTime(tr.drawDuration(20*ms, 100*ms),
			addCommonLatency(60*ms, func(node api.NodeID, _ time.Duration) time.Duration {
				if node == slowNode {
					return excess
				}
				return 0
			}))
	}
	tr.advanceTime(15*time.Second, addCommonLatency(60*ms, setFaultyLatency(0)))
	tr.logFigures(t)
	assert.LessOrEqual(t, transitions.CountPeakPerMinute(tr.eventTimes), 4)
	assert.Zero(t, tr.state.Step)
}

func TestIsolatedPausesCostLittleDegradedTime(t *testing.T) {
	tr := newHealthyTrace(t, strictText)
	var pausedTime time.Duration
	for tr.elapsed < 5*time.Minute {
		pause := tr.drawDuration(20*ms, 50*ms)
		pausedTime += pause
		tr.advanceTime(tr.drawDuration(2*time.Second, 40*time.Second), tr.pauseNodes(1<<faultyNode, pause))
	}
	tr.logFigures(t)
	assert.Less(t, tr.degradedTime, pausedTime)
}

func TestStallsOfDifferentReplicasCauseNoHold(t *testing.T) {
	for _, meanInterval := range []time.Duration{2 * time.Second, 500 * ms, 250 * ms} {
		tr := newHealthyTrace(t, strictText)
		tr.stallRandomNodes(2*time.Minute, meanInterval, func() time.Duration { return tr.drawDuration(20*ms, 100*ms) })
		assertNoCost(t, tr.getRecording(t))
		assert.Empty(t, tr.events)
	}
}

// assertNoCost asserts that the monitor gives nearly as many strict receipts as timeouts alone.
func assertNoCost(t *testing.T, r recording) {
	t.Helper()
	assertCostBelow(t, r, 0.5)
}

func assertCostBelow(t *testing.T, r recording, percentagePoints float64) {
	t.Helper()
	timeoutOnly, predictive := r.replay(t, PolicyTimeoutOnly), r.replay(t, PolicyPredictive)
	t.Logf("timeout: %v; predictive: %v", timeoutOnly, predictive)
	assert.InDelta(t, timeoutOnly.getStrictPercent(), predictive.getStrictPercent(), percentagePoints)
}

func TestCommonStallsCauseNoHoldOfADistantReplica(t *testing.T) {
	tr := newHealthyTrace(t, strictText)
	distant := setFaultyLatency(12 * ms)
	tr.advanceTime(5*time.Second, distant)
	for tr.elapsed < time.Minute {
		tr.advanceTime(tr.drawDuration(10*ms, 60*ms), addCommonLatency(tr.drawDuration(6*ms, 12*ms), distant))
		tr.advanceTime(tr.drawDuration(200*ms, time.Second), distant)
	}
	assertNoCost(t, tr.getRecording(t))

	tr.advanceTime(2*strictTimeout+maxGrace, setFaultyLatency(22*ms))
	assert.Equal(t, 1, tr.state.Step)
}

// See journal/bugs/f732-third-hold-is-too-long.md.
func TestHoldDecaysAfterFault(t *testing.T) {
	tr := newHealthyTrace(t, strictText)
	for range 3 {
		tr.advanceTime(3*time.Second, setFaultyLatency(50*ms))
		tr.advanceTime(20*time.Second, setFaultyLatency(0))
	}
	tr.degradedTime = 0
	tr.advanceTime(time.Second, tr.pauseNodes(1<<faultyNode, 40*ms))
	assert.Positive(t, tr.degradedTime)
	assert.Less(t, tr.degradedTime, 40*ms)
}

func TestPoliciesTradeTimeoutsForTransitions(t *testing.T) {
	tr := newHealthyTrace(t, strictText)
	for tr.elapsed < 2*time.Minute {
		oscillations["sine with jitter"](tr)
	}
	recorded := tr.getRecording(t)
	predictive, timeoutOnly := recorded.replay(t, PolicyPredictive), recorded.replay(t, PolicyTimeoutOnly)
	periodic, threshold := recorded.replayChecks(t, periodicCheckPeriod), recorded.replayChecks(t, thresholdPeriod)
	assert.Zero(t, timeoutOnly.countWrites(api.ReasonMonitor))
	assert.Less(t, periodic.countWrites(api.ReasonTimeout), timeoutOnly.countWrites(api.ReasonTimeout))
	assert.Less(t, predictive.countWrites(api.ReasonTimeout), periodic.countWrites(api.ReasonTimeout))
	assert.Less(t, len(predictive.listTransitions()), len(threshold.listTransitions()))
}
