package cli

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCollectionIsDueByTheLimitOrByTheInterval(t *testing.T) {
	const liveBytes, goalBytes, headroomBytes = 400 << 20, 2400 << 20, 200 << 20
	for bytesPerSecond, expected := range map[int64]time.Duration{
		600 << 20: 3 * time.Second,
		200 << 20: 9 * time.Second,
		100 << 20: minCollectionInterval,
		10 << 20:  time.Minute,
	} {
		collected := heapSample{allocatedBytes: 1 << 40, liveBytes: liveBytes, goalBytes: goalBytes}
		previous, current, age := collected, collected, time.Duration(0)
		for !(collector{headroomBytes: headroomBytes}).isDue(collected, previous, current, age) {
			previous = current
			age = age + heapCheckInterval
			current.allocatedBytes += bytesPerSecond / int64(time.Second/heapCheckInterval)
		}
		require.InDelta(t, expected, age, float64(heapCheckInterval), "%d bytes/s", bytesPerSecond)
	}
}

func TestNoCollectionIsDueDuringAnother(t *testing.T) {
	collected := heapSample{goalBytes: 100}
	current := heapSample{goalBytes: 100, allocatedBytes: 99}
	require.True(t, collector{}.isDue(collected, collected, current, time.Second))
	current.pauseCount++
	require.False(t, collector{}.isDue(collected, collected, current, time.Second))

	before := readHeap()
	runtime.GC()
	require.Greater(t, readHeap().pauseCount, before.pauseCount)
}

func TestBurstGrowsTheHeapInSteps(t *testing.T) {
	const liveBytes, goalBytes, headroomBytes, bytesPerCheck = 100 << 20, 2400 << 20, 200 << 20, 64 << 20
	current := heapSample{liveBytes: liveBytes, goalBytes: goalBytes, residentBytes: liveBytes}
	for range 10 {
		collected, previous, age := current, current, time.Duration(0)
		for !(collector{headroomBytes: headroomBytes}).isDue(collected, previous, current, age) {
			previous = current
			age = age + heapCheckInterval
			current.allocatedBytes += bytesPerCheck
			current.residentBytes = max(current.residentBytes, liveBytes+current.allocatedBytes-collected.allocatedBytes)
		}
		require.LessOrEqual(t, current.residentBytes-collected.residentBytes, int64(headroomBytes+bytesPerCheck))
	}
	require.Greater(t, current.residentBytes, int64(goalBytes/10*8))
}
