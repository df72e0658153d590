package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIntervalDependsOnWhatIsInFlight(t *testing.T) {
	const minimum = 500 * time.Microsecond
	require.Zero(t, GetInterval(minimum, MinRequestCount-1, MaxBatchCount))
	require.Equal(t, minimum, GetInterval(minimum, MinRequestCount, MaxBatchCount-1))
	require.Equal(t, MaxInterval, GetInterval(minimum, MinRequestCount, MaxBatchCount))
	require.Equal(t, time.Second, GetInterval(time.Second, MinRequestCount, MaxBatchCount))
}
