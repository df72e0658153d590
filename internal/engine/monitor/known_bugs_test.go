package monitor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tervola/quorate/internal/base/transitions"
)

// These expected failures assert the wrong behaviour. Each also bounds it, so that it cannot become worse unnoticed.

// See journal/bugs/f730-stalls-exceed-four-transitions.md. Correct: at most 4 transitions in the receipts.
func TestKnownBugF730RetransmissionEverySecondCausesSevenTransitions(t *testing.T) {
	assert.Equal(t, 7, countTransitionsOfRetransmissions(t, time.Second))
}

// See journal/bugs/f730-stalls-exceed-four-transitions.md. Correct: at most 4 transitions a minute in the receipts.
func TestKnownBugF730RetransmissionsOfOneReplicaShowInTheReceipts(t *testing.T) {
	recorded := newLossyReplicaTrace(t).getRecording(t)
	for _, policy := range []Policy{PolicyTimeoutOnly, PolicyPredictive} {
		assert.Equal(t, 24, transitions.CountPeakPerMinute(recorded.replay(t, policy).listTransitions()), policy)
	}
}
