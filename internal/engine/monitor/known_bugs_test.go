package monitor

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tervola/quorate/internal/base/transitions"
)

// These expected failures assert the wrong behaviour. Each also bounds it, so that it cannot become worse unnoticed.

// See journal/bugs/f730-stalls-exceed-four-transitions.md. Correct: at most 4 transitions.
func TestKnownBugF730RetransmissionEverySecondCausesSevenTransitions(t *testing.T) {
	assert.Equal(t, 7, countTransitionsOfRetransmissions(t, time.Second))
}

// See journal/bugs/f730-stalls-exceed-four-transitions.md. Correct: at most 4 transitions.
func TestKnownBugF730StallsOfSeveralReplicasInTurnMakeAScopeFlap(t *testing.T) {
	for stallingCount := 2; stallingCount < nodeCount; stallingCount++ {
		for _, interval := range []time.Duration{6 * time.Second, 7 * time.Second, 10 * time.Second} {
			t.Run(fmt.Sprint(stallingCount, interval), func(t *testing.T) {
				t.Parallel()
				times := listTransitionsOfStallsInTurn(t, stallingCount, interval)
				assert.Greater(t, len(times), 4)
				if period := time.Duration(stallingCount) * interval; period <= flapInterval {
					assert.LessOrEqual(t, times[len(times)-1], 2*period, "each replica is held from its third stall on")
				} else {
					assert.Equal(t, 13, transitions.CountPeakPerMinute(times), "no replica's stalls recur")
				}
			})
		}
	}
}

// The stalls take 3% of the time, as under 1% packet loss on one replica.
// See journal/bugs/f730-stalls-exceed-four-transitions.md. Correct: at most 4 transitions a minute.
func TestKnownBugF730RetransmissionsOfOneReplicaMakeAScopeFlap(t *testing.T) {
	tr := newHealthyTrace(t, strictText)
	for tr.elapsed < 5*time.Minute {
		interval := time.Duration(tr.random.ExpFloat64() * float64(7*time.Second))
		tr.advanceTime(ms+interval, tr.pauseNodes(1<<faultyNode, tr.drawDuration(200*ms, 250*ms)))
	}
	result := tr.getRecording(t).replay(t, PolicyPredictive)
	assert.Equal(t, 23, transitions.CountPeakPerMinute(result.listTransitions()), result.String())
}

// See journal/bugs/f731-frequent-stalls-hold-a-scope.md. Correct: degradedTime is below stalledTime.
func TestKnownBugF731StallsOfDifferentReplicasEveryTwoSecondsCauseHolds(t *testing.T) {
	degradedTime, stalledTime := measureMovingStalls(t, 2*time.Second)
	assert.Greater(t, degradedTime, stalledTime)
	assert.Less(t, degradedTime, 145*time.Second)
}

// See journal/bugs/f732-third-hold-is-too-long.md. Correct: the degraded time is positive, and below 40 ms.
func TestKnownBugF732HoldLastsTwentySecondsAfterTheThirdFault(t *testing.T) {
	assert.Equal(t, time.Second, measurePauseAfterFaults(t, 20*time.Second))
}
