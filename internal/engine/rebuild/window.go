package rebuild

import (
	"math"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/flow/pacing"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/storage"
)

const (
	// retryInterval is the time without a reply after which a request is repeated.
	retryInterval = 200 * time.Millisecond
	// reorderTimeout is how long a chunk may trail one that was requested later before it counts as lost.
	reorderTimeout = 100 * time.Millisecond
	// maxBurstTime is how far the rate limit lets requests make up for idle time.
	maxBurstTime = 100 * time.Millisecond
	// A chunk holds what the link has delivered in chunkDuration, between Options.ChunkBytes and that divided by
	// minChunkDivisor. So no timeout fires behind one chunk on a slow link.
	chunkDuration   = 50 * time.Millisecond
	minChunkDivisor = 64
	// rateSampleInterval is the period after which the measurement of the link's rate starts again.
	rateSampleInterval = 2 * time.Second
	// The live stream and the clients of both nodes wait behind the chunks in flight. So these are reduced, to no fewer
	// than minInFlightChunks, if every reply of a queueInterval takes maxQueueDelay longer than the fastest. A busy
	// source delays only some.
	maxQueueDelay     = 10 * time.Millisecond
	queueInterval     = 200 * time.Millisecond
	minInFlightChunks = 2
)

// window decides which chunks of a checkpoint's stream to request, and puts the replies in order.
type window struct {
	options *Options
	// chunks are requested but not staged, and precede unrequested. missingBytes is the size of both.
	chunks       []chunk
	unrequested  []storage.ByteRange
	missingBytes int64

	lastSequence uint64
	// answeredSequences holds the highest of each connection. Only replies on one connection keep their order.
	answeredSequences [host.RebuildConnectionCount]uint64
	// limiter enforces Options.BytesPerSecond.
	limiter pacing.Limiter
	// At probeTime the first missing chunk is requested again. Its reply reveals any other lost ones.
	probeTime host.Time
	// probeInterval doubles when a repeated request was unnecessary, so a slow link carries few duplicates.
	probeInterval time.Duration

	// inFlightLimit bounds the missing chunks. baseDelay is the lowest time from a request to its reply.
	inFlightLimit int
	baseDelay     time.Duration
	// fastest is the reply with the lowest delay since intervalTime, or nil.
	fastest      *delaySample
	intervalTime host.Time

	chunkBytes int64
	// sampledBytes have arrived since sampleTime.
	sampledBytes int64
	sampleTime   host.Time
}

// delaySample is a reply that has taken delay with inFlightCount chunks in flight.
type delaySample struct {
	delay         time.Duration
	inFlightCount int
}

type chunk struct {
	offset, size int64
	// sequence numbers the chunk's last request.
	sequence uint64
	// inFlightCount chunks were missing at requestTime, when that request was sent.
	requestTime   host.Time
	inFlightCount int
	// overtakenTime is when the reply to a later request was first seen, or 0.
	overtakenTime host.Time
	data          []byte // nil until received.
}

func newWindow(options *Options, missing []storage.ByteRange, now host.Time) *window {
	w := &window{
		options: options, unrequested: missing,
		limiter: pacing.Limiter{NextAllowedAt: now}, probeInterval: retryInterval,
		chunkBytes: getMinChunkBytes(options), sampleTime: now,
		inFlightLimit: minInFlightChunks, baseDelay: math.MaxInt64,
	}
	for _, part := range missing {
		w.missingBytes += part.Size
	}
	return w
}

func getConnectionIndex(sequence uint64) uint64 { return sequence % host.RebuildConnectionCount }

// listRequests returns the read requests to send now.
func (w *window) listRequests(now host.Time) (requests []message) {
	addRequest := func(missing *chunk) {
		w.lastSequence++
		missing.sequence = w.lastSequence
		missing.overtakenTime = 0
		w.probeTime = now + w.probeInterval
		missing.requestTime, missing.inFlightCount = now, w.countMissing()
		requests = append(requests, message{
			kind: kindRead, index: getConnectionIndex(missing.sequence), sequence: missing.sequence, offset: missing.offset,
			size: missing.size,
		})
	}
	for i := range w.chunks {
		switch missing := &w.chunks[i]; {
		case missing.data != nil:
		case now >= w.probeTime || (missing.overtakenTime != 0 && now >= missing.overtakenTime+reorderTimeout):
			addRequest(missing)
		case missing.overtakenTime == 0 && missing.sequence < w.answeredSequences[getConnectionIndex(missing.sequence)]:
			missing.overtakenTime = now
		}
	}
	for w.hasCapacity() && len(w.unrequested) > 0 && w.limiter.IsAllowed(now) {
		next := &w.unrequested[0]
		size := min(w.chunkBytes, next.Size)
		w.chunks = append(w.chunks, chunk{offset: next.Offset, size: size})
		addRequest(&w.chunks[len(w.chunks)-1])
		next.Offset = next.Offset + size
		next.Size = next.Size - size
		if next.Size == 0 {
			w.unrequested = w.unrequested[1:]
		}
		w.limiter.Charge(now, time.Duration(size*int64(time.Second)/w.options.BytesPerSecond), maxBurstTime)
	}
	return requests
}

func (w *window) addChunk(reply message, now host.Time) {
	if reply.sequence > w.lastSequence { // A reply to an earlier attempt.
		return
	}
	answered := &w.answeredSequences[getConnectionIndex(reply.sequence)]
	*answered, w.probeTime = max(*answered, reply.sequence), now+w.probeInterval
	for i := range w.chunks {
		if missing := &w.chunks[i]; missing.data == nil && missing.offset == reply.offset &&
			missing.size == int64(len(reply.data)) {
			missing.data = reply.data
			w.adaptChunkSize(missing.size, now)
			if reply.sequence == missing.sequence {
				w.adaptInFlightLimit(delaySample{now - missing.requestTime, missing.inFlightCount}, now)
			}
			if reply.sequence < missing.sequence {
				w.probeInterval = min(2*w.probeInterval, w.options.SilenceTimeout/2)
			}
		}
	}
}

func (w *window) hasCapacity() bool {
	return len(w.chunks) < w.options.WindowChunks && w.countMissing() < w.inFlightLimit
}

// adaptInFlightLimit moves toward the number of chunks that the link delivers in baseDelay and maxQueueDelay.
func (w *window) adaptInFlightLimit(reply delaySample, now host.Time) {
	w.baseDelay = min(w.baseDelay, reply.delay)
	if reply.delay-w.baseDelay < maxQueueDelay/2 {
		w.inFlightLimit = min(w.inFlightLimit+1, w.options.WindowChunks)
	}
	if w.fastest == nil || reply.delay < w.fastest.delay {
		w.fastest = &reply
	}
	if now-w.intervalTime < queueInterval {
		return
	}
	fastest := w.fastest
	w.fastest = nil
	w.intervalTime = now
	switch targetDelay := w.baseDelay + maxQueueDelay; {
	case fastest.inFlightCount <= minInFlightChunks:
		// At the lowest limit there is no queue left to drain, so a high delay belongs to the path.
		w.baseDelay = fastest.delay
	case fastest.delay > targetDelay:
		limit := int(time.Duration(fastest.inFlightCount) * targetDelay / fastest.delay)
		w.inFlightLimit = max(min(limit, w.inFlightLimit), minInFlightChunks)
	}
}

func getMinChunkBytes(options *Options) int64 {
	return min(max(options.ChunkBytes/minChunkDivisor, 1<<10), options.ChunkBytes)
}

func (w *window) adaptChunkSize(receivedBytes int64, now host.Time) {
	w.sampledBytes += receivedBytes
	elapsed := max(now-w.sampleTime, time.Millisecond)
	size := int64(float64(w.sampledBytes) * chunkDuration.Seconds() / elapsed.Seconds())
	w.chunkBytes = min(max(size, getMinChunkBytes(w.options)), w.options.ChunkBytes)
	if elapsed >= rateSampleInterval {
		w.sampledBytes = w.sampledBytes / 2
		w.sampleTime = now - elapsed/2
	}
}

// isWaiting reports whether a requested chunk is missing.
func (w *window) isWaiting() bool { return w.countMissing() > 0 }

func (w *window) countMissing() (count int) {
	for i := range w.chunks {
		if w.chunks[i].data == nil {
			count++
		}
	}
	return count
}

// getStagedOffset returns the offset of the first byte that is not staged, or math.MaxInt64.
func (w *window) getStagedOffset() int64 {
	switch {
	case len(w.chunks) > 0:
		return w.chunks[0].offset
	case len(w.unrequested) > 0:
		return w.unrequested[0].Offset
	}
	return math.MaxInt64
}

// listReady returns the received data that is next to be staged.
func (w *window) listReady() (parts [][]byte) {
	for i := 0; i < len(w.chunks) && w.chunks[i].data != nil; i++ {
		parts = append(parts, w.chunks[i].data)
	}
	return parts
}

// markStaged removes the first chunkCount chunks.
func (w *window) markStaged(chunkCount int) {
	for _, staged := range w.chunks[:chunkCount] {
		w.missingBytes -= staged.size
	}
	w.chunks = slices.Delete(w.chunks, 0, chunkCount)
}
