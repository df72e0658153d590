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
		times.addFrame(&logentry.Header{FirstIndex: 10 + i, UnixMillis: int64(1+i) * intervalMillis}, 0)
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

// The backlog begins with many small entries, whose count falls quickly while nearly all bytes remain.
func TestBacklogIsMeasuredInBytes(t *testing.T) {
	const smallCount, smallBytes, largeCount, largeBytes = 100_000, 100, 1000, 100_000
	var times frameTimes
	for index := uint64(1); index <= smallCount+largeCount; index++ {
		header, byteCount := logentry.Header{FirstIndex: index, LastIndex: index, UnixMillis: 10 * int64(index)}, smallBytes
		if index > smallCount {
			byteCount = largeBytes
		}
		times.addFrame(&header, byteCount)
	}
	log := &Log{frameTimes: times}
	for received, expected := range map[uint64]int{
		0: smallCount*smallBytes + largeCount*largeBytes, smallCount / 2: smallCount/2*smallBytes + largeCount*largeBytes,
		smallCount + largeCount/2: largeCount / 2 * largeBytes, smallCount + largeCount: 0,
	} {
		behind := replica{Confirm: Confirm{Received: received}}
		require.InDelta(t, expected, behind.estimateRemainingBytes(log), float64(expected)/50, "after index %d", received)
	}
}
