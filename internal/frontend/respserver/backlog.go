package respserver

import (
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/tervola/quorate/internal/base/background"
	"github.com/tervola/quorate/internal/base/nonblocking"
)

const (
	// writeTimeout closes a connection whose client accepts less than backlogChunkBytes in that time.
	writeTimeout      = 30 * time.Second
	backlogChunkBytes = 256 << 10
)

// Write never blocks. What the kernel does not accept at once goes to a backlog, which a temporary
// goroutine drains.
func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	remainder := data
	if s.backlogBytes.Load() == 0 {
		count, err := nonblocking.WriteSocket(s.descriptor, data[:min(len(data), backlogChunkBytes)])
		if err != nil && !errors.Is(err, syscall.EAGAIN) {
			return 0, err
		}
		remainder = data[max(count, 0):]
		if len(remainder) == 0 {
			return len(data), nil
		}
		go s.drainBacklog(s.getFileLocked())
	}
	for chunk := range slices.Chunk(remainder, backlogChunkBytes) {
		if last := len(s.backlog) - 1; last >= 0 && s.backlog[last].hasCapacity(len(chunk)) {
			s.backlog[last].data = append(s.backlog[last].data, chunk...)
		} else {
			s.backlog = append(s.backlog, backlogChunk{data: cloneChunk(chunk)})
		}
	}
	s.addBacklogBytes(len(remainder))
	return len(data), nil
}

// queueParts is Write without a copy, for bytes that nothing will modify.
func (s *socket) queueParts(parts [][]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.backlogBytes.Load() == 0 {
		go s.drainBacklog(s.getFileLocked())
	}
	for _, part := range parts {
		for chunk := range slices.Chunk(part, backlogChunkBytes) {
			s.backlog = append(s.backlog, backlogChunk{data: chunk, isShared: true})
		}
		s.addBacklogBytes(len(part))
	}
}

// backlogChunk has at most backlogChunkBytes. The socket may extend or recycle data unless isShared is set.
type backlogChunk struct {
	data     []byte
	isShared bool
}

func (c backlogChunk) hasCapacity(byteCount int) bool {
	return !c.isShared && len(c.data)+byteCount <= backlogChunkBytes
}

// chunkPool spares the collector the backlogs of large replies, whose assists delay every other client.
var chunkPool = sync.Pool{New: func() any { return new([backlogChunkBytes]byte) }}

func cloneChunk(chunk []byte) []byte {
	if len(chunk) < backlogChunkBytes {
		return slices.Clone(chunk)
	}
	return append(chunkPool.Get().(*[backlogChunkBytes]byte)[:0], chunk...)
}

func (s *socket) addBacklogBytes(count int) {
	s.connection.addOutputBytes(count) // A reply that is partly written cannot be refused any more.
	s.backlogBytes.Add(int64(count))
}

func (s *socket) drainBacklog(file blockingFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.backlog) > 0 {
		chunk := s.backlog[0]
		s.backlog[0], s.backlog = backlogChunk{}, s.backlog[1:]
		s.mutex.Unlock()
		if !s.connection.isLink.Load() {
			background.Yield()
		}
		deadlineErr := file.SetWriteDeadline(time.Now().Add(writeTimeout))
		if _, err := file.Write(chunk.data); errors.Join(deadlineErr, err) != nil {
			s.abort()
		}
		if !chunk.isShared && len(chunk.data) == backlogChunkBytes {
			chunkPool.Put((*[backlogChunkBytes]byte)(chunk.data))
		}
		s.mutex.Lock()
		s.addBacklogBytes(-len(chunk.data))
		s.backlogShrunk.Broadcast()
	}
	s.backlog = nil
}

// waitForEmptyBacklog blocks until the backlog has been written or dropped.
func (s *socket) waitForEmptyBacklog() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.backlogBytes.Load() > 0 {
		s.backlogShrunk.Wait()
	}
}
