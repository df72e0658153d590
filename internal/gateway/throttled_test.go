package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A throttled process takes samples while a write stays unread.
func TestSamplesDoNotAdvanceTheArrivalOfAWrite(t *testing.T) {
	const sentAt, readAt = time.Second, 5 * time.Second
	f := newFixture(t, Config{})
	g, startTime := f.gateway, f.host.Now()
	for elapsed := knownSampleInterval; elapsed <= readAt; elapsed += knownSampleInterval {
		g.leaderClock.addReading(f.state.Epoch, elapsed, startTime+elapsed, startTime+elapsed)
		g.sampleKnown(f.state.Epoch, startTime+elapsed)
	}
	call := &Call{ArrivedAt: startTime + sentAt}
	call.Request.Origin = 1
	require.Nil(t, g.checkHeldAttempt(call, startTime+readAt))
	g.stampArrivalTime(call)
	require.Equal(t, sentAt, call.Request.ArrivalTime)
}
