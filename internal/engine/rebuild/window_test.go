package rebuild

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tervola/quorate/internal/storage"
)

func TestWindowFillsALinkWithoutALongQueue(t *testing.T) {
	const linkBytesPerSecond, size = 100 << 20, 1 << 30
	for _, roundTrip := range []time.Duration{time.Millisecond, 30 * time.Millisecond} {
		options := Options{BytesPerSecond: 200 << 20, ChunkBytes: 256 << 10, WindowChunks: 128}
		data := make([]byte, options.ChunkBytes)
		w := newWindow(&options, []storage.ByteRange{{Size: size}}, 0)
		// The link is one FIFO queue, which is busy until idleTime.
		var now, idleTime, maxWait time.Duration
		var replies []message
		var arrivalTimes []time.Duration
		for w.missingBytes > 0 {
			for _, request := range w.listRequests(now) {
				if now > time.Second { // The chunks have reached their size.
					maxWait = max(maxWait, idleTime-now)
				}
				idleTime = max(idleTime, now) + time.Duration(request.size)*time.Second/linkBytesPerSecond
				request.data = data[:request.size]
				replies = append(replies, request)
				arrivalTimes = append(arrivalTimes, idleTime+roundTrip)
			}
			now = arrivalTimes[0]
			w.addChunk(replies[0], now)
			w.markStaged(1)
			replies = replies[1:]
			arrivalTimes = arrivalTimes[1:]
		}
		assert.Less(t, maxWait, 2*maxQueueDelay, "round trip %v", roundTrip)
		assert.Less(t, now.Seconds(), 1.1*size/linkBytesPerSecond, "round trip %v", roundTrip)
	}
}

// A source that waits for a processor delays some replies, but the link has no queue.
func TestWindowDoesNotTakeJitterForAQueue(t *testing.T) {
	const size, roundTrip, maxJitter = 1 << 30, 3 * time.Millisecond, 60 * time.Millisecond
	options := Options{BytesPerSecond: 200 << 20, ChunkBytes: 256 << 10, WindowChunks: 128}
	data, random := make([]byte, options.ChunkBytes), rand.New(rand.NewPCG(1, 0))
	w := newWindow(&options, []storage.ByteRange{{Size: size}}, 0)
	c := &testCluster{t: t}
	var requestChunks func()
	requestChunks = func() {
		for _, request := range w.listRequests(c.now) {
			request.data = data[:request.size]
			c.scheduleEvent(roundTrip+time.Duration(random.Int64N(int64(maxJitter))), func() {
				w.addChunk(request, c.now)
				w.markStaged(len(w.listReady()))
				requestChunks()
			})
		}
	}
	requestChunks()
	c.runUntil(func() bool { return w.missingBytes == 0 })
	assert.Greater(t, size/c.now.Seconds(), 150e6)
}
