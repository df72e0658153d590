package monitor

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tervola/quorate/internal/base/transitions"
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
				tr.advanceTime(flapWindow, setFaultyLatency(0))
				assert.Zero(t, tr.state.Step)
				times := tr.getRecording(t).replay(t, PolicyPredictive).listTransitions()
				// No rule can prevent the third degrade without a hold after two stalls that may be chance.
				assert.LessOrEqual(t, transitions.CountPeakPerMinute(times), 5)
				assert.LessOrEqual(t, transitions.CountPeakPerMinute(slices.Delete(times, 0, 4)), 4)
			})
		}
	}
}

func TestTwoDistantStallsOfOneReplicaCauseNoHold(t *testing.T) {
	tr := newHealthyTrace(t, strictText)
	for range 2 {
		tr.advanceTime(15*time.Second, tr.pauseNodes(1<<faultyNode, 400*ms))
		tr.advanceTime(50*time.Second, tr.pauseNodes(1<<faultyNode, 400*ms))
	}
	assert.Less(t, tr.degradedTime, 4*400*ms)
}

// countLateTransitions lets stallingCount replicas stall in turn, one in each interval. It returns the most transitions
// in a minute, once the monitor has had longStallMemory to tell them from chance.
func countLateTransitions(t *testing.T, stallingCount int, interval time.Duration) int {
	t.Helper()
	tr := newHealthyTrace(t, strictText)
	for count := 0; tr.elapsed < 5*time.Minute; count++ {
		tr.advanceTime(interval, tr.pauseNodes(1<<(1+count%stallingCount), 450*ms))
	}
	times := tr.getRecording(t).replay(t, PolicyPredictive).listTransitions()
	return transitions.CountPeakPerMinute(slices.DeleteFunc(times, func(at time.Duration) bool {
		return at < longStallMemory
	}))
}

func TestStallsOfTwoReplicasInTurnCauseFewTransitions(t *testing.T) {
	for _, interval := range []time.Duration{1500 * ms, 7 * time.Second, 10 * time.Second} {
		assert.LessOrEqual(t, countLateTransitions(t, 2, interval), 4, interval)
	}
}

// This expected failure asserts the remainder in journal/bugs/f170-several-replicas-flap.md.
// Correct: at most 4 transitions a minute.
func TestKnownBugF170StallsOfMostReplicasMakeAScopeFlap(t *testing.T) {
	assert.Greater(t, countLateTransitions(t, 3, 6*time.Second), 4)
}
