package background

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The test counts steps, so a slow machine does not fail it. Without Yield, a round trip waits for hundreds of them.
func TestInputIsReadAfterFewStepsOfBackgroundWork(t *testing.T) {
	const workerCount, roundTripCount, stepTime, maxStepsPerRoundTrip = 20, 50, 100 * time.Microsecond, 30
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	var stepCount atomic.Int64
	var hasEnded atomic.Bool
	var workers sync.WaitGroup
	defer workers.Wait()
	defer hasEnded.Store(true)
	for range workerCount {
		workers.Go(func() {
			for !hasEnded.Load() {
				Yield()
				for start := time.Now(); time.Since(start) < stepTime; {
					continue
				}
				stepCount.Add(1)
			}
		})
	}
	for range roundTripCount {
		go func() { _, _ = writer.Write([]byte{0}) }() // It runs once the read below waits.
		_, err = reader.Read(make([]byte, 1))
		require.NoError(t, err)
	}
	require.Less(t, stepCount.Load(), int64(roundTripCount*maxStepsPerRoundTrip))
}

func TestBackgroundWorkProgressesInASaturatedProcess(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var hasEnded atomic.Bool
	go func() {
		for range 5 {
			time.Sleep(maxTimeSlice)
			Yield()
		}
		hasEnded.Store(true)
	}()
	for deadline := time.Now().Add(time.Minute); !hasEnded.Load(); {
		require.True(t, time.Now().Before(deadline))
	}
}
