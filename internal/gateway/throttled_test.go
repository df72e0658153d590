package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A throttled process takes samples while a write stays unread. A recent PING behind it keeps IsRelayed false.
// Correct: the arrival time precedes refusedAt, so that the leader refuses the write.
func TestKnownBugF219WriteInAThrottledProcessLooksNewerThanItsRefusal(t *testing.T) {
	const sentAt, refusedAt, readAt = time.Second, 2 * time.Second, 5 * time.Second
	f := newFixture(t, Config{})
	g, startTime := f.gateway, f.host.Now()
	for elapsed := knownSampleInterval; elapsed <= readAt; elapsed += knownSampleInterval {
		g.leaderClock.addReading(f.state.Epoch, elapsed, startTime+elapsed, startTime+elapsed)
		g.sampleKnown(f.state.Epoch, startTime+elapsed)
	}
	call := &Call{ArrivedAt: startTime + readAt, UnreadSince: startTime + sentAt}
	call.Request.Origin = 1
	require.Nil(t, g.checkHeldAttempt(call, startTime+readAt))
	g.stampArrivalTime(call)
	require.Greater(t, call.Request.ArrivalTime, refusedAt, "F219 is fixed: make this a regression test")
}
