package engine

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/engine/replicastate"
	"github.com/tervola/quorate/internal/engine/replication"
	"github.com/tervola/quorate/internal/flow/pacing"
	"github.com/tervola/quorate/internal/host"
)

const (
	// probeInterval is how often an idle leader appends an entry, which keeps the monitor's figures current.
	probeInterval = 100 * time.Millisecond
	// Up to these sizes, encoding or compressing a frame costs less than handing it to a worker.
	maxInlineEncodeBytes, maxInlineCompressBytes = 96 << 10, 4 << 10
	// maxListedIndexCount ends a frame by the lists in its header, which must leave room for the largest entry.
	maxListedIndexCount = 8192
)

// batcher assigns indexes to the leader's entries and turns them into frames.
type batcher struct {
	host    host.Host
	log     *replication.Log
	sender  *replication.Sender
	states  *replicastate.Tracker
	options *Options
	epoch   uint64
	// replicas are the other data nodes.
	replicas api.NodeSet
	// readTime returns the time of a frame in Unix milliseconds.
	readTime func() int64
	// readClockOffset returns the logentry.Header.ClockOffsetMillis of the last readTime.
	readClockOffset func() int64
	// catalogSequence is 0 while the cluster version excludes that field and the clock offset from frames.
	catalogSequence uint64
	// entries are the unframed entries that end at lastIndex.
	entries                     []*logentry.Entry
	entryBytes                  int
	aborted, suspended, decided []uint64
	lastIndex                   uint64
	// effectiveIndex is the last entry that is not a no-op. Replicas can apply it once a frame or a notice has
	// carried a commit index of at least publishIndex, the end of its frame.
	effectiveIndex, publishIndex uint64
	commitIndex, publishedIndex  uint64
	// publishedAt is when the last frame or notice was sent.
	framedAt, publishedAt host.Time
	// remoteIndex is the highest that any other node has confirmed.
	remoteIndex uint64
	// encoding holds, in index order, the frames that are not yet appended. Data is nil until encoded.
	encoding deque.Deque[*logentry.Frame]
	window   frameWindow
	// unreplicated sums the entries above the safe index.
	unreplicated replication.ByteWindow
	// No frame is cut before isStarted, or appended after isClosed.
	isStarted, isClosed bool
}

// startFraming makes the first frame abort and suspend the inherited entries at those indexes.
func (b *batcher) startFraming(aborted, suspended []uint64) {
	b.isStarted = true
	b.aborted = aborted
	b.suspended = suspended
}

// Append implements txn.Appender.
func (b *batcher) Append(logEntry *logentry.Entry) uint64 {
	b.lastIndex++
	b.entries = append(b.entries, logEntry)
	if logEntry.Kind != logentry.KindNoop {
		b.effectiveIndex = b.lastIndex
	}
	b.entryBytes += logEntry.EstimateSize()
	hasLongLists := len(b.aborted)+len(b.suspended)+len(b.decided) >= maxListedIndexCount
	if b.isStarted && (hasLongLists || b.entryBytes >= b.sender.LimitFrameBytes(b.options.MaxBatchBytes)) {
		b.cutFrame(b.host.Now())
	}
	return b.lastIndex
}

// GetLastIndex implements txn.Appender.
func (b *batcher) GetLastIndex() uint64 { return b.lastIndex }

// Suspend implements txn.Appender.
func (b *batcher) Suspend(index uint64) { b.suspended = append(b.suspended, index) }

var noopEntry = &logentry.Entry{Kind: logentry.KindNoop}

func (b *batcher) appendAbort(indexes []uint64) uint64 {
	b.aborted = append(b.aborted, indexes...)
	return b.Append(noopEntry)
}

// appendDecision needs no entry of its own if a frame is being filled, and has room.
func (b *batcher) appendDecision(indexes []uint64) uint64 {
	b.decided = append(b.decided, indexes...)
	if len(b.entries) > 0 && len(b.decided) < maxListedIndexCount {
		return b.lastIndex
	}
	return b.Append(noopEntry)
}

// advance frames the pending entries when the batch interval has passed. If there are none and mayPublish is
// set, it announces a commit index that replicas need, or else appends a no-op when a probe is due. A handover needs
// the former for writes that wait until they are visible, but its log must stop growing.
func (b *batcher) advance(now host.Time, waitingCount int, mayPublish, isHandingOver bool) (deadline host.Time) {
	switch {
	case !b.isStarted:
		return now + probeInterval
	case len(b.entries) > 0:
		deadline = b.framedAt + b.getFrameInterval(waitingCount)
	case !mayPublish:
		return now + probeInterval
	case b.publishedIndex < min(b.commitIndex, b.publishIndex):
		return b.announceCommit(now)
	case isHandingOver:
		return now + probeInterval
	default:
		deadline = b.framedAt + probeInterval
	}
	if now < deadline {
		return deadline
	}
	if len(b.entries) == 0 {
		b.lastIndex++
		b.entries = append(b.entries, noopEntry)
	}
	b.cutFrame(now)
	return now + probeInterval
}

// getFrameInterval counts a frame as in flight until this node and one other have stored it. A majority may be far away,
// while a scope within the leader's group needs no more than that.
func (b *batcher) getFrameInterval(waitingCount int) time.Duration {
	storedIndex := b.log.Durable.Index
	if b.replicas != 0 {
		storedIndex = min(storedIndex, b.remoteIndex)
	}
	return pacing.GetInterval(b.options.BatchInterval, waitingCount, b.window.countAbove(storedIndex))
}

// announceCommit sends a notice, unless a frame is likely to carry the commit index soon.
func (b *batcher) announceCommit(now host.Time) (deadline host.Time) {
	deadline = b.publishedAt + 2*b.options.BatchInterval
	if now < deadline {
		return deadline
	}
	b.log.AnnounceCommit(b.epoch, b.commitIndex, b.replicas)
	b.publishedAt = now
	b.publishedIndex = b.commitIndex
	return b.framedAt + probeInterval
}

func (b *batcher) cutFrame(now host.Time) {
	entries, size, compression := b.entries, b.entryBytes, b.options.Compression
	header := logentry.Header{
		Epoch: b.epoch, FirstIndex: b.lastIndex + 1 - uint64(len(entries)), CommitIndex: b.commitIndex,
		UnixMillis: b.readTime(), Aborted: b.aborted, Suspended: b.suspended, Decided: b.decided,
	}
	if b.catalogSequence != 0 {
		header.CatalogSequence, header.ClockOffsetMillis = b.catalogSequence, b.readClockOffset()
	}
	if b.effectiveIndex >= header.FirstIndex {
		b.publishIndex = b.lastIndex
	}
	b.entries = make([]*logentry.Entry, 0, len(entries)+len(entries)/2)
	b.entryBytes = 0
	b.aborted = nil
	b.suspended = nil
	b.decided = nil
	b.framedAt = now
	b.publishedAt = now
	b.publishedIndex = b.commitIndex
	b.window.frames.PushBack(sentFrame{b.lastIndex, now})
	b.unreplicated.Add(b.lastIndex, size)
	b.states.ObserveAppend(now, b.lastIndex, size)

	slot := new(logentry.Frame)
	b.encoding.PushBack(slot)
	var frame logentry.Frame
	encode := func() { frame = logentry.EncodeFrame(header, entries, compression) }
	appendEncoded := func() {
		*slot = frame
		for !b.isClosed && b.encoding.Len() > 0 && b.encoding.Front().Data != nil {
			b.log.Append(*b.encoding.PopFront())
		}
	}
	if size > maxInlineEncodeBytes || (size > maxInlineCompressBytes && compression != logentry.CompressionNone) {
		b.host.Run(host.QueueFrame, encode, appendEncoded)
		return
	}
	encode()
	appendEncoded()
}
