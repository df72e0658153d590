package memory

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

func TestSharesLeaveAQuarterOfEveryBudget(t *testing.T) {
	for totalBytes := int64(MinBytes); totalBytes < 1<<42; totalBytes += totalBytes / 3 {
		b := NewBudget(totalBytes)
		require.Equal(t, totalBytes*3/4, b.sumFixedBytes()+b.GetIndexBytes(), "a budget of %d bytes", totalBytes)
	}
}

func TestIndexesHoldRowsOfTenTimesTheBudget(t *testing.T) {
	for totalBytes := int64(640 << 20); totalBytes < 1<<42; totalBytes += totalBytes / 7 {
		rowCount := float64(NewBudget(totalBytes).GetIndexBytes()) / kvstore.IndexBytesPerRow
		require.Greater(t, rowCount*rowBytes/float64(totalBytes), 9.99, "a budget of %d bytes", totalBytes)
	}
}

func TestLargeBudgetHasCachesOfFullSize(t *testing.T) {
	b := NewBudget(16 << 30)
	require.EqualValues(t, 1<<30, b.BlockCacheBytes)
	require.EqualValues(t, 512<<20, b.RowCacheBytes)
	require.EqualValues(t, 2<<30, NewBudget(1<<40).RowCacheBytes)
}

func TestLargerCacheIsAtTheCostOfTheIndexes(t *testing.T) {
	b := NewBudget(64 << 30)
	indexBytes := b.GetIndexBytes()
	b.BlockCacheBytes += 2 << 30
	require.Equal(t, indexBytes-2<<30, b.GetIndexBytes())
	b.BlockCacheBytes = 1 << 40
	require.EqualValues(t, 4<<30, b.GetIndexBytes())
}

func TestQueuesShrinkToTheLargestRequest(t *testing.T) {
	for totalBytes, expected := range map[int64]int{0: 512 << 20, 64 << 30: 512 << 20, 2 << 30: 128 << 20, MinBytes: minQueueBytes} {
		require.Equal(t, expected, Budget{TotalBytes: totalBytes}.ScaleQueue(512<<20))
	}
}

func TestLevelFallsLaterThanItRises(t *testing.T) {
	gauge := Gauge{TotalBytes: 100}
	for _, step := range []struct {
		usedBytes int64
		expected  api.MemoryLevel
	}{
		{79, api.MemoryNormal}, {80, api.MemoryLow}, {77, api.MemoryLow}, {86, api.MemoryLow}, {87, api.MemoryExhausted},
		{84, api.MemoryExhausted}, {83, api.MemoryLow}, {200, api.MemoryCritical}, {91, api.MemoryCritical},
		{85, api.MemoryExhausted}, {0, api.MemoryNormal},
	} {
		require.Equal(t, step.expected, gauge.ObserveUse(step.usedBytes), "at %d%%", step.usedBytes)
	}
}

func TestUsedBytesIncludeTouchedMemory(t *testing.T) {
	touched := bytes.Repeat([]byte{1}, 64<<20)
	require.Equal(t, runtime.GOOS == "linux", MeasureUsedBytes() >= int64(len(touched)))
	runtime.KeepAlive(touched)
}

func TestGarbageGetsOnlyWhatTheBudgetLeaves(t *testing.T) {
	b := Budget{TotalBytes: 1000, HeapBytes: 240}
	require.EqualValues(t, 290, b.GetHeapLimit(50, 100))
	require.EqualValues(t, 540, b.GetHeapLimit(300, 100))
	require.EqualValues(t, 370, b.GetHeapLimit(300, 400))
	require.EqualValues(t, 330, b.GetHeapLimit(300, 600))
}

func TestAllocationMustStayBelowTheLevelThatRefusesWrites(t *testing.T) {
	b := Budget{TotalBytes: 100 << 40}
	require.True(t, b.CanAllocate(86<<40))
	require.False(t, b.CanAllocate(87<<40))
}
