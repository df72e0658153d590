package kvstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/logentry"
)

// No gateway notices the time that passes within one frame.
func TestTwoFramesAfterSilenceFitInTheRetentionMargin(t *testing.T) {
	for _, retention := range []time.Duration{time.Second, 5 * time.Second, time.Minute, 6 * time.Hour} {
		policy, state := newRetentionPolicy(retention, 0), progress{}
		for index := range uint64(2) {
			frameMillis := int64(index+1) * time.Hour.Milliseconds()
			state.advance(&logentry.Header{FirstIndex: index + 1, LastIndex: index + 1, UnixMillis: frameMillis}, &policy)
		}
		require.Positive(t, state.clockMillis)
		require.LessOrEqual(t, (retention+2*policy.attemptAge).Milliseconds()+state.clockMillis, policy.recordMillis)
	}
}
