package monitor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tervola/quorate/internal/base/transitions"
)

// This expected failure asserts the wrong behaviour in journal/bug-f71-scope-flaps.md.
// Correct: at most 4 transitions a minute.
func TestKnownBugF71StallsFifteenSecondsApartMakeAScopeFlap(t *testing.T) {
	tr := newHealthyTrace(t, strictText)
	for tr.elapsed < 2*time.Minute {
		tr.advanceTime(15*time.Second, tr.pauseNodes(1<<faultyNode, 400*ms))
	}
	recorded := tr.getRecording(t)
	recorded.timeout = strictTimeout
	assert.Greater(t, transitions.CountPeakPerMinute(recorded.replay(t, PolicyPredictive).listTransitions()), 4)
}
