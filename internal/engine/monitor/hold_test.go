package monitor

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/transitions"
	"github.com/tervola/quorate/internal/engine/replicastate"
)

func TestStallsOfOneReplicaCauseFewTransitionsAtEveryPeriod(t *testing.T) {
	const second = time.Second
	for _, periods := range [][]time.Duration{
		{13500 * ms},
		{15 * second},
		{19 * second},
		{24 * second},
		{29 * second},
		{31 * second},
		{5 * second, 35 * second},
		{14 * second, 26 * second, 17 * second},
	} {
		for _, stall := range []time.Duration{400 * ms, 2 * second} {
			t.Run(fmt.Sprint(periods, stall), func(t *testing.T) {
				t.Parallel()
				tr := newHealthyTrace(t, strictText)
				for count := 0; tr.elapsed < 4*time.Minute; count++ {
					tr.advanceTime(periods[count%len(periods)], tr.pauseNodes(1<<faultyNode, stall))
				}
				tr.advanceTime(30*second, setFaultyLatency(0))
				assert.Zero(t, tr.state.Step)
				times := tr.getRecording(t).replay(t, PolicyPredictive).listTransitions()
				// No rule can prevent the third degrade without a hold after two stalls that may be chance.
				assert.LessOrEqual(t, transitions.CountPeakPerMinute(times), 5)
				assert.LessOrEqual(t, transitions.CountPeakPerMinute(slices.Delete(times, 0, 4)), 4)
			})
		}
	}
}

// See journal/bugs/f733-first-hold-ignores-the-stalls-interval.md.
func TestTwoDistantStallsOfOneReplicaCauseNoHold(t *testing.T) {
	tr := newHealthyTrace(t, strictText)
	for range 2 {
		tr.advanceTime(15*time.Second, tr.pauseNodes(1<<faultyNode, 400*ms))
		tr.advanceTime(50*time.Second, tr.pauseNodes(1<<faultyNode, 400*ms))
	}
	assert.Less(t, tr.degradedTime, 4*400*ms)
}

func TestStallsWithinTheFirstHoldCountAsOneFault(t *testing.T) {
	tr := newHealthyTrace(t, strictText)
	tr.advanceTime(500*ms, tr.pauseNodes(1<<faultyNode, 400*ms))
	tr.advanceTime(2*time.Second, tr.pauseNodes(1<<faultyNode, 400*ms))
	assert.Zero(t, tr.state.Step)
}

// See journal/bugs/f313-scope-flaps-under-loss.md.
func TestTwoIsolatedPausesCostUnderTwoSeconds(t *testing.T) {
	for _, interval := range []time.Duration{200 * ms, 500 * ms, time.Second, 2 * time.Second, 3 * time.Second, 10 * time.Second} {
		tr := newHealthyTrace(t, strictText)
		tr.advanceTime(interval, tr.pauseNodes(1<<faultyNode, 150*ms))
		tr.advanceTime(20*time.Second, tr.pauseNodes(1<<faultyNode, 150*ms))
		assert.Less(t, tr.degradedTime, 1500*ms, interval)
	}
}

// measureMovingStalls lets a random replica stall for 150 to 300 ms in each interval.
func measureMovingStalls(t *testing.T, interval time.Duration) (degradedTime, stalledTime time.Duration) {
	t.Helper()
	tr := newHealthyTrace(t, strictText)
	for count := 0; tr.elapsed < 3*time.Minute; count++ {
		// Two first stalls of one replica would look like the start of a recurrence.
		node := count + 1
		if count >= 2 {
			node = 1 + tr.random.IntN(nodeCount-1)
		}
		stall := tr.drawDuration(150*ms, 300*ms)
		stalledTime += stall
		tr.advanceTime(interval, tr.pauseNodes(1<<node, stall))
	}
	t.Logf("degradedTime=%v stalledTime=%v", tr.degradedTime, stalledTime)
	return tr.degradedTime, stalledTime
}

// See journal/bugs/f584-rare-stalls-hold-a-scope.md and f731-frequent-stalls-hold-a-scope.md.
func TestLongStallsOfDifferentReplicasCauseNoHold(t *testing.T) {
	for _, interval := range []time.Duration{10 * time.Second, 2 * time.Second} {
		degradedTime, stalledTime := measureMovingStalls(t, interval)
		assert.Less(t, degradedTime, stalledTime, interval)
	}
}

// newLossyReplicaTrace returns five minutes in which stalls take 3% of the time, as under 1% packet loss on one replica.
func newLossyReplicaTrace(t *testing.T) *trace {
	t.Helper()
	tr := newHealthyTrace(t, strictText)
	for tr.elapsed < 5*time.Minute {
		interval := time.Duration(tr.random.ExpFloat64() * float64(7*time.Second))
		tr.advanceTime(ms+interval, tr.pauseNodes(1<<faultyNode, tr.drawDuration(200*ms, 250*ms)))
	}
	return tr
}

// The changes in the receipts are in known_bugs_test.go.
func TestRetransmissionsOfOneReplicaKeepTheScopeAndItsStrictReceipts(t *testing.T) {
	tr := newLossyReplicaTrace(t)
	assert.LessOrEqual(t, transitions.CountPeakPerMinute(tr.eventTimes), 4)
	assertCostBelow(t, tr.getRecording(t), 2)
}

func TestStallsAtRandomTimesCostUnderTwoPoints(t *testing.T) {
	tr := newHealthyTrace(t, strictText)
	tr.appendInterval = 5 * ms
	tr.stallRandomNodes(20*time.Minute, 10*time.Second, func() time.Duration { return tr.drawDuration(150*ms, 300*ms) })
	assertCostBelow(t, tr.getRecording(t), 2)
}

// The trace is from separate machines, of which one is late for up to 46% of the time.
// See journal/bugs/f655-busy-replica-holds-a-scope.md.
func TestRecordedBusyReplicaCausesNoHold(t *testing.T) {
	assertNoCost(t, loadRecording(t, "testdata/faults/busy-replica-90000.trace.gz").repeat(time.Minute))
}

// The trace is from the same machines, of which one is late for up to 90% of the time, in episodes of a few seconds.
func TestRecordedNoisyMachinesCostUnderTwoPoints(t *testing.T) {
	recorded := loadRecording(t, "testdata/faults/noisy-machines-90000.trace.gz")
	// The monitor has measured no noise when the first copy of the trace starts.
	start, repeated := recorded.getDuration(), recorded.repeat(90*time.Second)
	timeoutOnly := repeated.replay(t, PolicyTimeoutOnly).selectSpan(start, time.Hour)
	predictive := repeated.replay(t, PolicyPredictive).selectSpan(start, time.Hour)
	t.Logf("timeout: %v; predictive: %v", timeoutOnly, predictive)
	assert.InDelta(t, timeoutOnly.getStrictPercent(), predictive.getStrictPercent(), 2)
}

func TestFailedReplicaDoesNotSpendTheAllowanceOfTheOthers(t *testing.T) {
	tr := newHealthyTrace(t, strictText)
	failure := tr.pauseNodes(1<<faultyNode, 15*time.Second)
	for range 3 {
		tr.advanceTime(4800*ms, failure)
		stall := tr.pauseNodes(1<<1, 150*ms)
		tr.advanceTime(200*ms, func(node api.NodeID, elapsed time.Duration) time.Duration {
			return max(failure(node, elapsed), stall(node, elapsed))
		})
	}
	tr.advanceTime(2*firstHold, setFaultyLatency(0))
	assert.Zero(t, tr.state.Step)
}

// listTransitionsOfStallsInTurn lets stallingCount replicas stall in turn, one in each interval, for five minutes. The
// times count from the first stall.
func listTransitionsOfStallsInTurn(t *testing.T, stallingCount int, interval time.Duration) []time.Duration {
	t.Helper()
	tr := newHealthyTrace(t, strictText)
	start := tr.elapsed
	for count := 0; tr.elapsed < 5*time.Minute; count++ {
		tr.advanceTime(interval, tr.pauseNodes(1<<(1+count%stallingCount), 450*ms))
	}
	times := tr.getRecording(t).replay(t, PolicyPredictive).listTransitions()
	for i := range times {
		times[i] -= start
	}
	return times
}

// See journal/bugs/f170-several-replicas-flap.md.
func TestStallsOfSeveralReplicasInTurnCauseFewTransitions(t *testing.T) {
	for stallingCount := 2; stallingCount < nodeCount; stallingCount++ {
		for _, interval := range []time.Duration{1500 * ms, 6 * time.Second, 7 * time.Second, 10 * time.Second} {
			t.Run(fmt.Sprint(stallingCount, interval), func(t *testing.T) {
				t.Parallel()
				times := listTransitionsOfStallsInTurn(t, stallingCount, interval)
				assert.LessOrEqual(t, len(times), 4)
				assert.LessOrEqual(t, times[len(times)-1], time.Duration(2*stallingCount)*interval)
			})
		}
	}
}

// countTransitionsOfRetransmissions also asserts that the transitions end early, and that the scope is restored.
func countTransitionsOfRetransmissions(t *testing.T, meanInterval time.Duration) int {
	t.Helper()
	tr := newHealthyTrace(t, strictText)
	tr.stallRandomNodes(2*time.Minute, meanInterval, func() time.Duration { return tr.drawDuration(200*ms, 250*ms) })
	times := tr.getRecording(t).replay(t, PolicyPredictive).listTransitions()
	assert.Less(t, times[len(times)-1], 15*time.Second, meanInterval)
	assert.LessOrEqual(t, tr.state.TransitionCount, uint64(4), meanInterval)
	assert.LessOrEqual(t, len(tr.events), 24, "a stall is no event; meanInterval=%v", meanInterval)
	tr.advanceTime(repeatedHold+time.Second, setFaultyLatency(0))
	assert.Zero(t, tr.state.Step, meanInterval)
	return len(times)
}

func TestRetransmissionsOnAllLinksCauseFewTransitionsAndEvents(t *testing.T) {
	for _, meanInterval := range []time.Duration{250 * ms, 500 * ms} {
		assert.LessOrEqual(t, countTransitionsOfRetransmissions(t, meanInterval), 4, meanInterval)
	}
}

func TestHoldGrowsWithRepeatedFaultsAndStartsAgain(t *testing.T) {
	var h holds
	for i, fault := range []struct{ sinceRestore, expected time.Duration }{
		{time.Hour, firstHold},
		{5 * time.Second, repeatedHold},
		{12 * time.Second, repeatedHold},
		{repeatedHold, firstHold},
		{20 * time.Second, firstHold},
	} {
		now, node := slices.Max(h.endsAt[:])+fault.sinceRestore, api.NodeID(i)
		h.recordFault(now, node, firstHold, true)
		assert.Equal(t, fault.expected, h.endsAt[node]-now, fault)
	}
}

// See journal/bugs/f760-first-hold-counts-as-repeated.md.
func TestFirstHoldOfRecurringStallsIsNoRepeatedFault(t *testing.T) {
	tr := newHealthyTrace(t, strictText)
	for range 2 {
		tr.advanceTime(2*time.Second, tr.pauseNodes(1<<faultyNode, 300*ms))
	}
	require.Len(t, tr.events, 1)
	assert.Equal(t, 1, tr.state.Step)
	assert.NotContains(t, tr.events[0].Detail, "repeated")
	assert.Zero(t, tr.monitor.GetHold())
}

// See journal/bugs/f830-limit-holds-a-scope-too-long.md.
func TestTransitionLimitLeavesTheStrictTimeThatItAllows(t *testing.T) {
	const faultDuration = 2 * time.Second
	for interval, minStrictPercent := range map[time.Duration]float64{15 * time.Second: 30, 20 * time.Second: 40, 31 * time.Second: 90} {
		t.Run(interval.String(), func(t *testing.T) {
			t.Parallel()
			tr := newHealthyTrace(t, strictText)
			tr.appendInterval = 5 * ms
			for count := 0; tr.elapsed < 10*time.Minute; count++ {
				tr.advanceTime(interval, tr.pauseNodes(1<<(1+count%(nodeCount-1)), faultDuration))
			}
			assert.Greater(t, 100-100*tr.degradedTime.Seconds()/tr.elapsed.Seconds(), minStrictPercent)
			assert.LessOrEqual(t, tr.state.TransitionCount, uint64(maxTransitionCount*tr.elapsed/flapWindow)+1)
		})
	}
}

func TestFailedReplicaThatAStepToleratesProlongsNoHold(t *testing.T) {
	tr := newHealthyTrace(t, "ANY 4 CLUSTER DEGRADE ON (timeout=20ms) TO MAJORITY CLUSTER")
	failure := tr.pauseNodes(1<<faultyNode, time.Hour)
	tr.advanceTime(5*time.Second, failure)
	for _, duration := range []time.Duration{200 * ms, 2 * time.Second} {
		pause := tr.pauseNodes(1<<1, duration)
		tr.advanceTime(duration+2*firstHold, func(node api.NodeID, elapsed time.Duration) time.Duration {
			return max(failure(node, elapsed), pause(node, elapsed))
		})
		assert.Zero(t, tr.state.Step, duration)
	}
	assert.Equal(t, uint64(2), tr.state.TransitionCount, "the short pause is no transition")
}

func TestNoRestoreIsTheFifthTransitionOfAMinute(t *testing.T) {
	for _, text := range []string{strictText, strictText + " DEGRADE ON (timeout=100ms) TO ANY 2 CLUSTER"} {
		for _, maxInterval := range []time.Duration{5 * time.Second, 30 * time.Second, time.Minute} {
			t.Run(fmt.Sprint(len(text), maxInterval), func(t *testing.T) {
				t.Parallel()
				tr := newHealthyTrace(t, text)
				tr.appendInterval = 5 * ms
				for tr.elapsed < 10*time.Minute {
					nodes := api.NodeSet(tr.random.IntN(1<<nodeCount)) &^ 1
					tr.advanceTime(tr.drawDuration(ms, maxInterval), tr.pauseNodes(nodes, tr.drawDuration(ms, 1500*ms)))
				}
				tr.advanceTime(flapWindow, setFaultyLatency(0))
				assert.Zero(t, tr.state.Step)
				var times []time.Duration
				for i, event := range tr.events {
					if event.ToStep < event.FromStep && len(times) >= 4 {
						assert.GreaterOrEqual(t, tr.eventTimes[i]-times[len(times)-4], time.Minute, event)
					}
					if event.ToStep != event.FromStep {
						times = append(times, tr.eventTimes[i])
					}
				}
				assert.NotEmpty(t, times)
			})
		}
	}
}

// The trace has 1% packet loss on nine nodes from its fourth second. See journal/bugs/f313-scope-flaps-under-loss.md.
func TestRecordedPacketLossCausesFewTransitions(t *testing.T) {
	recorded := loadRecording(t, "testdata/faults/packet-loss-1500.trace.gz")
	for start := time.Duration(0); start < 30*time.Second; start += 4 * time.Second {
		rest := recorded
		rest.observations = slices.DeleteFunc(slices.Clone(recorded.observations),
			func(observation replicastate.Observation) bool { return observation.Time < start })
		result := rest.replay(t, PolicyPredictive)
		t.Log(start, result)
		assert.LessOrEqual(t, len(result.listTransitions()), 4, start)
	}
	assert.Greater(t, len(recorded.replay(t, PolicyTimeoutOnly).listTransitions()), 20)
}
