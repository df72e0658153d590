package kvstore

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tervola/quorate/internal/base/sleep"
)

const pressureInterval = 50 * time.Millisecond

// pressures holds diskio.Task.GetPressure for each kind of background work. Each reaches 1 well before Pebble would
// stall a write.
type pressures struct{ flush, compaction, removal float64 }

var fullPressures = pressures{flush: 1, compaction: 1, removal: 1}

// scaleBetween maps low to 0 and high to 1.
func scaleBetween(value, low, high float64) float64 { return (value - low) / (high - low) }

// computePressures takes the size of the write buffer's generations as bufferedBytes.
func computePressures(metrics *pebble.Metrics, bufferedBytes uint64, writeBufferBytes int64) pressures {
	countBuffers := func(size uint64) float64 { return float64(size) / float64(writeBufferBytes) }
	blobs := &metrics.BlobFiles
	garbageBytes := blobs.ValueSize - min(blobs.ReferencedValueSize, blobs.ValueSize)
	// The constant keeps a small store, most of which is often garbage, from counting as behind.
	garbageRatio := countBuffers(garbageBytes) / (countBuffers(blobs.ValueSize) + 16)
	result := pressures{
		// Writes stall once two generations have filled during one flush, which takes at least 1.5 buffers.
		flush: scaleBetween(countBuffers(bufferedBytes), 0.5, 1),
		compaction: max(
			scaleBetween(float64(metrics.Levels[0].Sublevels), 14, 28), scaleBetween(garbageRatio, 0.35, 0.5)),
		removal: scaleBetween(countBuffers(metrics.Table.ObsoleteSize+blobs.ObsoleteSize), 8, 32),
	}
	for level := 1; level < len(metrics.Levels)-1; level++ {
		result.compaction = max(result.compaction, scaleBetween(metrics.Levels[level].FillFactor, 1.5, 3))
	}
	return result
}

// pressureGauge reads Pebble's metrics on its own goroutine, since Pebble may hold its locks in a file operation.
// It does so only while somebody asks.
type pressureGauge struct {
	// latest is nil while the gauge is stopped.
	latest   atomic.Pointer[pressures]
	requests chan struct{}
	cancel   context.CancelFunc
	reader   sync.WaitGroup
}

func newPressureGauge() *pressureGauge {
	return &pressureGauge{requests: make(chan struct{}, 1), cancel: func() {}}
}

func (g *pressureGauge) start(db *pebble.DB, getBufferedBytes func() uint64, writeBufferBytes int64) {
	ctx, cancel := context.WithCancel(context.Background())
	g.cancel = cancel
	g.latest.Store(new(pressures))
	g.reader.Go(func() {
		defer g.latest.Store(nil)
		for isDue := true; isDue; isDue = sleep.For(ctx, pressureInterval) {
			select {
			case <-ctx.Done():
			case <-g.requests:
				g.latest.Store(new(computePressures(db.Metrics(), getBufferedBytes(), writeBufferBytes)))
			}
		}
	})
}

// stop must precede the database's Close.
func (g *pressureGauge) stop() {
	g.cancel()
	g.reader.Wait()
}

// getPressures is at its maximum while the database opens or closes, since the node is waiting for that.
func (g *pressureGauge) getPressures() pressures {
	select {
	case g.requests <- struct{}{}:
	default:
	}
	if latest := g.latest.Load(); latest != nil {
		return *latest
	}
	return fullPressures
}
