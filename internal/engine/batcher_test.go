package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/engine/replication"
	"github.com/tervola/quorate/internal/flow/pacing"
)

func TestFrameWaitsWhileTooManyAreInFlight(t *testing.T) {
	b := &batcher{log: new(replication.Log), options: &Options{BatchInterval: time.Microsecond}, replicas: 0b110}
	for index := range uint64(pacing.MaxBatchCount) {
		b.window.frames.PushBack(sentFrame{lastIndex: index + 1})
	}
	require.Zero(t, b.getFrameInterval(pacing.MinRequestCount-1))
	for _, test := range []struct {
		localIndex, remoteIndex uint64
		expected                time.Duration
	}{{0, 4, pacing.MaxInterval}, {4, 0, pacing.MaxInterval}, {1, 1, time.Microsecond}} {
		b.log.Durable.Index, b.remoteIndex = test.localIndex, test.remoteIndex
		require.Equal(t, test.expected, b.getFrameInterval(pacing.MinRequestCount), "%+v", test)
	}
	b.replicas, b.remoteIndex = 0, 0
	require.Equal(t, time.Microsecond, b.getFrameInterval(pacing.MinRequestCount), "a single node")
}
