package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/engine/replication"
	"github.com/tervola/quorate/internal/flow/pacing"
)

func TestFrameWaitsForTheRunningWriteWithinALimit(t *testing.T) {
	b := &batcher{log: new(replication.Log), pacer: pacing.Pacer{MinInterval: time.Microsecond}}
	b.log.Last.Index = 1
	require.Equal(t, pacing.MaxInterval, b.getFrameInterval(0))
	b.log.Durable = b.log.Last
	require.Equal(t, time.Microsecond, b.getFrameInterval(0))
}

func TestFrameIntervalGrowsWithTheLoadUnlessADecisionWaits(t *testing.T) {
	b := &batcher{log: new(replication.Log), pacer: pacing.Pacer{MinInterval: time.Microsecond}}
	require.Equal(t, 100*frameIntervalPerWrite, b.getFrameInterval(100))
	require.Equal(t, pacing.MaxInterval, b.getFrameInterval(100_000))
	b.decided = []uint64{1}
	require.Equal(t, time.Microsecond, b.getFrameInterval(100_000))
}
