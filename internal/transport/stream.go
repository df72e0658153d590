package transport

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/host"
)

// inboundConnection carries a part of an inboundStream.
type inboundConnection struct {
	reader net.Conn
	close  context.CancelFunc
	// offset is the stream offset of the next byte of reader. Only the stream's Read uses it.
	offset uint64
	// progress receives a value after each read.
	progress chan struct{}
}

// inboundStream is the sequence of bytes from one link of a peer. It outlives its connections: each new one
// continues it from an offset at or below the bytes already read, so no byte is lost or read twice.
type inboundStream struct {
	id      string
	peer    Peer
	channel host.Channel
	ctx     context.Context
	cancel  context.CancelFunc
	// offset counts the bytes that Read has returned.
	offset atomic.Uint64
	// connection is the latest one, or nil once it has failed. attached receives a value when it is set.
	connection atomic.Pointer[inboundConnection]
	attached   chan struct{}
}

func newInboundStream(request *hello) *inboundStream {
	s := &inboundStream{
		id: rand.Text(), peer: request.From, channel: request.Channel,
		attached: make(chan struct{}, 1),
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

// attach makes connection the source of further bytes, and closes its predecessor.
func (s *inboundStream) attach(connection *inboundConnection) {
	if previous := s.connection.Swap(connection); previous != nil {
		previous.close()
	}
	sendWakeup(s.attached)
}

// Read implements io.Reader. Without a connection, it waits for the next one.
func (s *inboundStream) Read(buffer []byte) (int, error) {
	for {
		connection := s.connection.Load()
		if connection == nil {
			select {
			case <-s.attached:
				continue
			case <-s.ctx.Done():
				return 0, net.ErrClosed
			}
		}
		offset := s.offset.Load()
		if connection.offset > offset {
			return 0, fmt.Errorf("stream resumes at offset %d, expected at most %d", connection.offset, offset)
		}
		count, err := connection.reader.Read(buffer)
		duplicateCount := int(min(offset-connection.offset, uint64(count)))
		connection.offset += uint64(count)
		s.offset.Add(uint64(count - duplicateCount))
		sendWakeup(connection.progress)
		if err != nil {
			connection.close()
			s.connection.CompareAndSwap(connection, nil)
		}
		if duplicateCount > 0 {
			copy(buffer, buffer[duplicateCount:count])
		}
		if count > duplicateCount {
			return count - duplicateCount, nil
		}
	}
}

// sendAcknowledgements reports progress at once, but only once in each acknowledgementInterval of the wall
// clock. So all busy connections of a process share one wakeup.
func (s *inboundStream) sendAcknowledgements(ctx context.Context, writer io.Writer, progress <-chan struct{}) {
	buffer := make([]byte, offsetBytes)
	for {
		select {
		case <-progress:
		case <-ctx.Done():
			return
		}
		binary.LittleEndian.PutUint64(buffer, s.offset.Load())
		if _, err := writer.Write(buffer); err != nil {
			return
		}
		select {
		case <-time.After(acknowledgementInterval - time.Duration(time.Now().UnixNano())%acknowledgementInterval):
		case <-ctx.Done():
			return
		}
	}
}
