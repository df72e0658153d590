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
type pressures struct {
	flush, compaction, removal, collection float64
	// admission is Pebble's part of Store.GetPressure.
	admission float64
}

// maxL0FlushCount is the content of L0, in flushes, at which the admission pressure is 1. Pebble stalls at 100
// sublevels.
const maxL0FlushCount = 80

var fullPressures = pressures{flush: 1, compaction: 1, removal: 1, collection: 1}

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
			scaleBetween(float64(metrics.Levels[0].Sublevels), 16, 30), scaleBetween(garbageRatio, targetGarbageRatio,
				1.5*targetGarbageRatio)),
		removal: scaleBetween(countBuffers(metrics.Table.ObsoleteSize+blobs.ObsoleteSize), 8, 32),
	}
	for level := 1; level < len(metrics.Levels)-1; level++ {
		result.compaction = max(result.compaction, scaleBetween(metrics.Levels[level].FillFactor, 1.5, 3))
	}
	return result
}

// computeAdmissionPressure counts L0 also by its size, because compactions within L0 reduce only its sublevels. The
// debt of a lower level reaches L0, whose compactions Pebble then postpones.
//
// The disk's part is about 0.5 when usableBytes, the free space above a node's reserve, equals what background work has
// yet to free. Slower writes would not help a disk that is full of live data: the reserve handles that. excessValueBytes is
// the value log's part of that work.
func computeAdmissionPressure(metrics *pebble.Metrics, excessValueBytes int64, usableBytes uint64, writeBufferBytes int64) float64 {
	top, blobs := &metrics.Levels[0], &metrics.BlobFiles
	flushCount := max(float64(top.Sublevels), float64(top.AggregateSize())/float64(writeBufferBytes))
	excessGarbageBytes := max(float64(blobs.ValueSize)-float64(blobs.ReferencedValueSize)/(1-targetGarbageRatio), 0)
	reclaimableBytes := excessGarbageBytes + float64(excessValueBytes) + float64(metrics.Table.ObsoleteSize+blobs.ObsoleteSize)
	return max(flushCount/maxL0FlushCount,
		reclaimableBytes/(reclaimableBytes+float64(usableBytes)+float64(writeBufferBytes)))
}

// measurePressures reads Pebble's metrics and the free space.
func (p *pebbleDatabase) measurePressures(
	bufferedBytes uint64, getExcessBytes func(usableBytes uint64) int64, writeBufferBytes int64,
) pressures {
	usableBytes := p.fs.space.measureSpace(p.fs)
	metrics := p.db.Metrics()
	if uint64(metrics.Levels[0].AggregateSize()) <= p.fs.space.availableBytes.Load() {
		p.fs.space.lacksCompactionSpace.Store(false)
	}
	result := computePressures(metrics, bufferedBytes, writeBufferBytes)
	result.admission = computeAdmissionPressure(metrics, getExcessBytes(usableBytes), usableBytes, writeBufferBytes)
	// Background work has no pauses left when admission begins to slow.
	minPressure := scaleBetween(result.admission, 0.25, 0.5)
	result.compaction = max(result.compaction, minPressure)
	result.removal = max(result.removal, minPressure)
	result.collection = minPressure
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

func (g *pressureGauge) start(measure func() pressures) {
	ctx, cancel := context.WithCancel(context.Background())
	g.cancel = cancel
	g.latest.Store(new(pressures))
	g.reader.Go(func() {
		defer g.latest.Store(nil)
		for isDue := true; isDue; isDue = sleep.For(ctx, pressureInterval) {
			select {
			case <-ctx.Done():
			case <-g.requests:
				g.latest.Store(new(measure()))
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
	sendRequest(g.requests)
	if latest := g.latest.Load(); latest != nil {
		return *latest
	}
	return fullPressures
}

// getAdmissionPressure requests a measurement only if writes may be slowed. Otherwise flushes request enough of them.
func (g *pressureGauge) getAdmissionPressure() float64 {
	latest := g.latest.Load()
	if latest == nil {
		return 0
	}
	if latest.admission >= 0.5 {
		sendRequest(g.requests)
	}
	return latest.admission
}
