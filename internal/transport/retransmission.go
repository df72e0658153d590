package transport

import (
	"slices"
	"sync"
	"time"
)

// retransmissionBuffer holds the bytes of an outbound stream that the peer has not acknowledged. It refers to
// the messages' own memory. The socket's buffers and acknowledgementInterval bound its size.
type retransmissionBuffer struct {
	mutex sync.Mutex
	// vectors holds the stream from startOffset to endOffset.
	vectors                [][]byte
	startOffset, endOffset uint64
	// waitStart is the time of the last acknowledgement, or of the later append to an empty buffer.
	waitStart time.Time
}

// append adds vectors, which hold byteCount bytes that are never modified.
func (b *retransmissionBuffer) append(vectors [][]byte, byteCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.startOffset == b.endOffset {
		b.waitStart = time.Now()
	}
	b.vectors = append(b.vectors, vectors...)
	b.endOffset += uint64(byteCount)
}

// acknowledge releases the bytes below offset.
func (b *retransmissionBuffer) acknowledge(offset uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.waitStart = time.Now()
	releasedCount := 0
	for _, vector := range b.vectors {
		if b.startOffset+uint64(len(vector)) > offset {
			break
		}
		b.startOffset += uint64(len(vector))
		releasedCount++
	}
	b.vectors = slices.Delete(b.vectors, 0, releasedCount)
	if len(b.vectors) > 0 && offset > b.startOffset {
		b.vectors[0] = b.vectors[0][offset-b.startOffset:]
		b.startOffset = offset
	}
}

func (b *retransmissionBuffer) isEmpty() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.startOffset == b.endOffset
}

// getWaitTime returns how long the held bytes have waited without any acknowledgement, or 0 if there are none.
func (b *retransmissionBuffer) getWaitTime() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.startOffset == b.endOffset {
		return 0
	}
	return time.Since(b.waitStart)
}

// getUnacknowledged returns the held bytes and the offset of the first.
func (b *retransmissionBuffer) getUnacknowledged() (startOffset uint64, vectors [][]byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.startOffset, slices.Clone(b.vectors)
}
