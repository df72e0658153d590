package kvstore

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/storedvalue"
)

func TestBatchMemoryWaitsForTheFlushAndForEarlierReadsOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		flushed, reused := make(chan struct{}), make(chan []byte, 1)
		tested := batchMemory{reads: new(readTracker), flushed: flushed}
		defer tested.releaseMemory()
		countReuses := func() int {
			time.Sleep(10 * readPollInterval)
			return len(reused)
		}
		go func() { reused <- tested.reuseMemory(100) }()
		require.Zero(t, countReuses())
		earlier := tested.reads.beginRead()
		close(flushed)
		require.Zero(t, countReuses())
		defer tested.reads.endRead(tested.reads.beginRead())
		tested.reads.endRead(earlier)
		require.Equal(t, 100+pageBytes, cap(<-reused))
	})
}

// The reads overlap, so that one is always in progress. Each compaction's pin is a waiter.
func TestWaitersDoNotQueueBehindEachOther(t *testing.T) {
	const readDuration, waiterCount = 100 * time.Millisecond, 50
	synctest.Test(t, func(t *testing.T) {
		var tracker readTracker
		var group sync.WaitGroup
		waits := make([]time.Duration, waiterCount)
		for i := range 4 * waiterCount {
			phase := tracker.beginRead()
			group.Go(func() {
				time.Sleep(readDuration)
				tracker.endRead(phase)
			})
			if i < waiterCount {
				group.Go(func() {
					start := time.Now()
					tracker.waitForReads()
					waits[i] = time.Since(start)
				})
			}
			time.Sleep(readDuration / 10)
		}
		group.Wait()
		require.GreaterOrEqual(t, slices.Min(waits), readDuration, "the read that began just before the waiter")
		require.LessOrEqual(t, slices.Max(waits), 2*(readDuration+readPollInterval))
	})
}

func TestFailedBatchStaysInvisible(t *testing.T) {
	f := newPebbleFixture(t)
	require.NoError(t, applyEntries(f.Store, 0, newWriteEntry(newPut(1, "k", "committed"))))
	failure := errors.New("injected failure")
	err := f.database.update(func(changes batch) error {
		key := encodeTableKey(prefixRow, 1, []byte("k"))
		changes.delete(key)
		return errors.Join(failure, changes.get(key, func([]byte) error { return nil }))
	})
	require.ErrorIs(t, err, failure)
	require.ErrorIs(t, f.database.update(func(batch) error { return nil }), failure)
	for range 2 {
		value, err := f.Get(1, []byte("k"), storedvalue.ReadOptions{})
		require.NoError(t, err)
		require.Equal(t, "committed", string(value.Data))
		require.NoError(t, f.Close())
		f.openStore()
	}
}
