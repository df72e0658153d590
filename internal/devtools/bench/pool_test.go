package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPooledRunPassesChecks(t *testing.T) {
	options := startMockCluster(t, noDefect)
	options.PoolSize = 4
	assert.Positive(t, requireCorrectRun(t, options).Summary.Writes.Count)
}

func TestPoolAbandonsOldAndRepeatedlySentRequests(t *testing.T) {
	settings := newTestSettings()
	settings.ConnectionCount = 1
	settings.PoolSize = 1
	g := newGenerator(&settings, &dialer{gateways: settings.Gateways}, 0, 1)
	g.createPools()
	now := settings.FailoverTimeout + 2*poolTimeoutMargin
	g.timeZero = time.Now().Add(-now)
	g.outstandingCount = 3
	c := &g.connections[0]
	c.generator = g
	repeated, expired, recent := request{keyID: 1}, request{keyID: 2}, request{keyID: 3, intendedTime: now}
	require.Same(t, c, c.pool.acquireConnection(repeated))
	require.Nil(t, c.pool.acquireConnection(expired))
	require.Nil(t, c.pool.acquireConnection(recent))

	repeated.sendCount = maxPooledSendCount - 1
	c.enqueueRequest(repeated)
	c.enforceSendLimit()
	require.Equal(t, repeated, c.pending.PopFront())

	repeated.markSent(now)
	c.enqueueRequest(repeated)
	c.enforceSendLimit()
	assert.Equal(t, recent, c.pending.PopFront())
	assert.Equal(t, 1, g.outstandingCount)
	assert.ElementsMatch(t,
		[]ErrorCount{{"UNANSWERED", 1, errorSendLimit}, {"UNSENT", 1, errorPoolTimeout}}, g.recorder.measurements.Errors)
}
