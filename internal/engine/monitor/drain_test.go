package monitor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDrainThatDoesNotHelpIsNotRepeatedSoon(t *testing.T) {
	const lateLag, latency = 1100 * ms, 400 * ms
	var drain Drain
	drain.Start(time.Second, lateLag)
	require.True(t, drain.Update(1100*ms, latency))
	drain.Start(2*time.Second, lateLag)
	require.False(t, drain.Update(2100*ms, latency), "a retransmission must not prolong the drain")

	drain.Start(3*time.Second, lateLag)
	require.False(t, drain.Update(3100*ms, latency))
	retryAt := 2100*ms + drainRetryInterval
	drain.Start(retryAt, lateLag)
	require.True(t, drain.Update(retryAt, latency))
	require.False(t, drain.Update(retryAt+time.Second, latency))

	require.False(t, drain.Update(retryAt+2*time.Second, drainedLag))
	drain.Start(retryAt+3*time.Second, lateLag)
	require.True(t, drain.Update(retryAt+3*time.Second, latency), "a low lag refutes the latency")
}
