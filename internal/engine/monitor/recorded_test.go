package monitor

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/transitions"
)

// These tests add faults to traces of healthy clusters. They take other traces with -traces.

func TestRecordedNoiseCostsNoStrictReceipts(t *testing.T) {
	forEachRecording(t, assertNoCost)
}

func TestRecordedFailureIsSkippedWithin25Milliseconds(t *testing.T) {
	forEachRecording(t, func(t *testing.T, r recording) {
		var delays []time.Duration
		var timeoutCounts []int
		for failedAt := time.Second; failedAt < r.getDuration()-time.Second; failedAt += r.getDuration() / 11 {
			failed := r.addDelay(delayFaultyNodeBetween(failedAt, time.Hour, time.Hour))
			result := failed.replay(t, PolicyPredictive).selectSpan(failedAt-5*ms, time.Hour)
			delays = append(delays, result.findFirst(t, api.ReasonMonitor)-failedAt)
			timeoutCounts = append(timeoutCounts, result.countWrites(api.ReasonTimeout))
			assert.Zero(t, result.selectSpan(failedAt+100*ms, time.Hour).countWrites(api.ReasonNone))
		}
		slices.Sort(delays)
		slices.Sort(timeoutCounts)
		t.Logf("skipped after %v, with %v timeouts", delays, timeoutCounts)
		assert.Less(t, delays[len(delays)/2], 25*ms)
		assert.Less(t, timeoutCounts[len(timeoutCounts)/2], 2000)
	})
}

func TestRecordedSingleFaultEndsWithinTwoSeconds(t *testing.T) {
	const start, end = time.Second, 4 * time.Second
	forEachRecording(t, func(t *testing.T, r recording) {
		healthy := r.replay(t, PolicyTimeoutOnly).selectSpan(end+2*time.Second, time.Hour)
		recovered := r.addDelay(delayFaultyNodeBetween(start, end, 50*ms)).replay(t, PolicyPredictive)
		assert.InDelta(t, healthy.getStrictPercent(), recovered.selectSpan(end+2*time.Second, time.Hour).getStrictPercent(),
			1)
	})
}

func TestRecordedSwingingLagCausesFewTransitions(t *testing.T) {
	const swingDuration = 70 * time.Second
	forEachRecording(t, func(t *testing.T, r recording) {
		random := rand.New(rand.NewPCG(3, 4))
		var phaseEnd, delay time.Duration
		swinging := r.repeat(swingDuration + 20*time.Second).addDelay(func(node api.NodeID, now time.Duration) time.Duration {
			if now >= phaseEnd {
				phaseEnd = now + time.Second + time.Duration(random.Int64N(int64(9*time.Second)))
				if delay == 0 {
					delay = 22*ms + time.Duration(random.Int64N(int64(58*ms)))
				} else {
					delay = 0
				}
			}
			return delayFaultyNodeBetween(0, swingDuration, delay)(node, now)
		})
		result := swinging.replay(t, PolicyPredictive)
		// Only the monitor's transitions count: a stall of the recorded machines can fill a bucket under any policy.
		times := result.selectSpan(0, swingDuration).listTransitions()
		noise := r.replay(t, PolicyTimeoutOnly).listTransitions()
		t.Log(result)
		assert.LessOrEqual(t, transitions.CountPeakPerMinute(times), 4+transitions.CountPeakPerMinute(noise))
		assert.Greater(t, result.selectSpan(swingDuration+15*time.Second, time.Hour).getStrictPercent(), 50.0)
	})
}

// delayFaultyNodeBetween returns the argument of recording.addDelay for one fault.
func delayFaultyNodeBetween(start, end, delay time.Duration) latencyModel {
	return func(node api.NodeID, now time.Duration) time.Duration {
		if node == faultyNode && now >= start && now < end {
			return delay
		}
		return 0
	}
}
