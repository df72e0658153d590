package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/logentry"
)

func TestFrameAgesStayAccurateInBoundedMemory(t *testing.T) {
	const frameCount, intervalMillis = 500_000, 7
	var times frameTimes
	for i := range uint64(frameCount) {
		times.addFrame(&logentry.Header{FirstIndex: 10 + i, UnixMillis: int64(1+i) * intervalMillis})
	}
	require.LessOrEqual(t, len(times.marks), maxFrameTimeCount)
	for distance := uint64(1); distance < frameCount; distance += distance/3 + 1 {
		age, isKnown := times.findAge(10 + frameCount - 1 - distance)
		expected := float64(distance * intervalMillis)
		require.True(t, isKnown)
		require.InDelta(t, expected, age.Milliseconds(), 30+expected/10)
	}
	_, isKnown := times.findAge(9)
	require.False(t, isKnown)
}
