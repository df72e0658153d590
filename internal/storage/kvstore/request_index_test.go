package kvstore

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func newIndexedRequest(index uint64) (request indexedRequest) {
	binary.LittleEndian.PutUint64(request.id[:], index)
	request.index = index
	return request
}

func isCandidate(index *requestIndex, request indexedRequest) bool {
	return slices.ContainsFunc(index.findCandidates(request.id), func(span indexSpan) bool {
		return span.first <= request.index && request.index <= span.last
	})
}

func TestRequestIndexFindsRetainedIDsInBoundedMemory(t *testing.T) {
	const retainedCount, firstIndex = 20_000, 1<<32 - 190_000
	index := newRequestIndex(&retentionPolicy{expiryPeriodMillis: 1000})
	for number := range int64(30 * retainedCount) {
		index.insertBlock([]indexedRequest{newIndexedRequest(firstIndex + uint64(number))}, 0, number)
		index.expire(number - retainedCount)
	}
	falseCount := 0
	for number := range uint64(retainedCount) {
		require.True(t, isCandidate(index, newIndexedRequest(firstIndex+29*retainedCount+number)))
		require.False(t, isCandidate(index, newIndexedRequest(firstIndex+27*retainedCount+number)))
		falseCount += len(index.findCandidates(newIndexedRequest(number).id))
	}
	require.Less(t, falseCount, retainedCount/100)
	require.Less(t, index.getSize(), uint64(44*retainedCount))
	index.expire(40 * retainedCount)
	require.Zero(t, index.getSize())
}

func TestRequestIndexListsEachAttemptOnceInOrder(t *testing.T) {
	index, repeated := newRequestIndex(new(retentionPolicy)), api.RequestID{15: 1}
	var attempts []indexedRequest
	for number := uint64(1); number < 50_000; number++ {
		request := newIndexedRequest(number)
		if number%100 < 3 {
			request.id = repeated
			attempts = append(attempts, request)
		}
		index.insertBlock([]indexedRequest{request}, 0, 0)
	}
	spans := index.findCandidates(repeated)
	for i := 1; i < len(spans); i++ {
		require.Less(t, spans[i-1].last, spans[i].first)
	}
	for _, attempt := range attempts {
		require.True(t, isCandidate(index, attempt))
	}
}

func TestRequestIndexIsSearchedDuringInserts(t *testing.T) {
	const count = 30_000
	index := newRequestIndex(new(retentionPolicy))
	var lastIndex atomic.Uint64
	var readers sync.WaitGroup
	readers.Go(func() {
		for last := uint64(0); last < count; last = lastIndex.Load() {
			assert.True(t, last == 0 || isCandidate(index, newIndexedRequest(last)))
		}
	})
	for number := uint64(1); number <= count; number++ {
		index.insertBlock([]indexedRequest{newIndexedRequest(number)}, 0, 0)
		lastIndex.Store(number)
	}
	readers.Wait()
}

func TestRequestIndexGrowsInBoundedSteps(t *testing.T) {
	const maxFilterBytes = 64 << 10
	index := newRequestIndex(&retentionPolicy{expiryPeriodMillis: 1000, maxFilterBytes: maxFilterBytes})
	for logIndex := uint64(1); logIndex < largeFilterCount*maxFilterBytes/indexBytesPerRequest; logIndex++ {
		index.insertBlock([]indexedRequest{newIndexedRequest(logIndex)}, 0, 0)
	}
	for _, filter := range *index.filters.Load() {
		require.LessOrEqual(t, len(filter.buckets)*cacheLineBytes, maxFilterBytes)
	}
}

// BenchmarkRequestIndex plays 135 million writes under the default settings, and then looks up new IDs. At 90,000
// writes/s the retention decides what is kept, and at 1,000 the budget.
func BenchmarkRequestIndex(b *testing.B) {
	b.Run("90000", func(b *testing.B) { benchmarkRequestIndex(b, 90_000) })
	b.Run("1000", func(b *testing.B) { benchmarkRequestIndex(b, 1000) })
}

func benchmarkRequestIndex(b *testing.B, rate uint64) {
	const blockLength = 180
	retention := newRetentionPolicy(api.RequestIDRetention, api.RequestIDMemoryBytes)
	index := newRequestIndex(&retention)
	block := make([]indexedRequest, blockLength)
	var lastIndex, peakBytes uint64
	start := time.Now()
	for lastIndex < 135_000_000 {
		for i := range block {
			lastIndex++
			block[i] = newIndexedRequest(lastIndex)
		}
		clockMillis := int64(lastIndex * 1000 / rate)
		index.insertBlock(block, 0, clockMillis)
		index.expire(clockMillis)
		peakBytes = max(peakBytes, index.getSize())
	}
	insertNanos := float64(time.Since(start)) / float64(lastIndex)
	retainedCount, falseCount := lastIndex-index.firstIndex.Load(), 0
	for b.Loop() {
		lastIndex++
		falseCount += len(index.findCandidates(newIndexedRequest(lastIndex).id))
	}
	b.ReportMetric(float64(retainedCount), "retained-IDs")
	b.ReportMetric(float64(peakBytes)/1e6, "peak-MB")
	b.ReportMetric(insertNanos, "ns/insert")
	b.ReportMetric(100*float64(falseCount)/float64(b.N), "%false")
}
