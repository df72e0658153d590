package transport

import (
	"sync"

	"github.com/tervola/quorate/internal/host"
)

const (
	// dataQueueBytes exceeds the senders' own windows, so a connected link drops nothing.
	dataQueueBytes    = 48 << 20
	controlQueueBytes = 4 << 20
	// messageOverheadBytes charges the queue for a message's bookkeeping.
	messageOverheadBytes = 64
)

// messageBatch is a sequence of messages, each of partCounts[i] consecutive parts.
type messageBatch struct {
	parts      [][]byte
	partCounts []int
	byteCount  int
}

func (b *messageBatch) addMessage(parts [][]byte) {
	b.parts = append(b.parts, parts...)
	b.partCounts = append(b.partCounts, len(parts))
	b.byteCount += sumLengths(parts) + messageOverheadBytes
}

func (b *messageBatch) iterateMessages(yield func(parts [][]byte) bool) {
	rest := b.parts
	for _, count := range b.partCounts {
		if !yield(rest[:count]) {
			return
		}
		rest = rest[count:]
	}
}

func (b *messageBatch) reset() {
	clear(b.parts)
	*b = messageBatch{parts: b.parts[:0], partCounts: b.partCounts[:0]}
}

func sumLengths(parts [][]byte) (size int) {
	for _, part := range parts {
		size += len(part)
	}
	return size
}

// sendQueue accepts messages while it holds less than limitBytes.
type sendQueue struct {
	limitBytes int
	// ready receives a value when the queue stops being empty. Its receiver calls swap before it waits again.
	ready chan struct{}

	mutex   sync.Mutex
	pending messageBatch
}

func newSendQueue(channel host.Channel) *sendQueue {
	queue := &sendQueue{limitBytes: dataQueueBytes, ready: make(chan struct{}, 1)}
	if channel == host.ChannelControl {
		queue.limitBytes = controlQueueBytes
	}
	return queue
}

// push adds one message, and reports whether it was accepted.
func (q *sendQueue) push(parts [][]byte) bool {
	size := sumLengths(parts)
	q.mutex.Lock()
	queuedBytes := q.pending.byteCount
	accepted := queuedBytes < q.limitBytes && size <= host.MaxMessageBytes
	if accepted {
		q.pending.addMessage(parts)
	}
	q.mutex.Unlock()
	if accepted && queuedBytes == 0 {
		sendWakeup(q.ready)
	}
	return accepted
}

func (q *sendQueue) isEmpty() bool { return q.getByteCount() == 0 }

func (q *sendQueue) getByteCount() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.pending.byteCount
}

// swap exchanges the queued messages with batch, which is empty.
func (q *sendQueue) swap(batch *messageBatch) {
	q.mutex.Lock()
	q.pending, *batch = *batch, q.pending
	q.mutex.Unlock()
}

// sendWakeup sends to a channel of capacity 1 unless it is full.
func sendWakeup(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
