package transport

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	acknowledgementInterval = 100 * time.Millisecond
	stallTimeout            = 3 * acknowledgementInterval
)

// stallMonitor replaces a connection whose bytes the peer has stopped acknowledging. It closes the old
// connection only when a new handshake succeeds first, so a healed partition does not wait for TCP's
// retransmission backoff. The new connection resumes the stream, so a false suspicion costs only a dial.
type stallMonitor struct {
	link       *link
	connection *outboundConnection
	// closeConnection ends the context of the connection.
	closeConnection context.CancelFunc
	goroutines      sync.WaitGroup
	replacement     atomic.Pointer[outboundConnection]
	// cancelDial is set while a replacement is being dialled. Only readAcknowledgements uses it.
	cancelDial context.CancelFunc
}

func startStallMonitor(
	ctx context.Context, cancel context.CancelFunc, l *link, connection *outboundConnection,
) *stallMonitor {
	m := &stallMonitor{link: l, connection: connection, closeConnection: cancel}
	m.goroutines.Go(func() { m.readAcknowledgements(ctx) })
	return m
}

func (m *stallMonitor) waitForReplacement() *outboundConnection {
	m.goroutines.Wait()
	return m.replacement.Load()
}

func (m *stallMonitor) readAcknowledgements(ctx context.Context) {
	defer m.closeConnection()
	reader := bufio.NewReaderSize(m.connection.stream, 16*offsetBytes)
	timeout := stallTimeout + min(m.connection.roundTrip, stallTimeout)
	for {
		deadline := time.Now().Add(timeout - m.link.unacknowledged.getWaitTime())
		if m.cancelDial != nil {
			deadline = time.Time{}
		}
		if m.connection.stream.SetReadDeadline(deadline) != nil {
			return
		}
		data, err := reader.Peek(offsetBytes)
		switch {
		case err == nil:
			m.link.unacknowledged.acknowledge(binary.LittleEndian.Uint64(data))
			_, _ = reader.Discard(offsetBytes) // The bytes are buffered.
			if m.cancelDial != nil {
				m.cancelDial()
				m.cancelDial = nil
			}
		case !errors.Is(err, os.ErrDeadlineExceeded):
			return
		case m.link.unacknowledged.getWaitTime() >= timeout:
			var dialContext context.Context
			dialContext, m.cancelDial = context.WithCancel(ctx)
			m.goroutines.Go(func() { m.dialReplacement(dialContext) })
		}
	}
}

func (m *stallMonitor) dialReplacement(ctx context.Context) {
	connection, err := m.link.connect(ctx)
	for errors.Is(err, context.DeadlineExceeded) {
		connection, err = m.link.connect(ctx)
	}
	hasResumed := ctx.Err() != nil
	if err == nil && (hasResumed || !m.replacement.CompareAndSwap(nil, connection)) {
		connection.close()
	}
	if hasResumed {
		return
	}
	if socket, isSocket := m.connection.socket.(*net.TCPConn); isSocket {
		_ = socket.SetLinger(0) // Discards the unsent bytes; without it they only waste bandwidth.
	}
	m.closeConnection()
}
