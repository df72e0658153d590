package transport

import (
	"context"
	"encoding/binary"
	"io"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/nonblocking"
	"github.com/tervola/quorate/internal/host"
)

// maxDirectBytes bounds the time that SendDirectly takes from its caller.
const maxDirectBytes = 32 << 10

// linkWriter writes to a link's current connection. Its user holds link.writeMutex.
type linkWriter struct {
	connection      *outboundConnection
	link            *link
	closeConnection context.CancelFunc
	messages        *messageWriter
	directBatch     messageBatch
	directBuffer    []byte
}

// drainingWriter makes TLS over a spool block again.
type drainingWriter struct {
	stream io.Writer
	spool  *nonblocking.Spool
}

// Write implements io.Writer.
func (w drainingWriter) Write(data []byte) (int, error) {
	count, err := w.stream.Write(data)
	if err != nil {
		return count, err
	}
	return count, w.spool.Drain()
}

func newLinkWriter(l *link, connection *outboundConnection, closeConnection context.CancelFunc) *linkWriter {
	connection.spool.Enable()
	var blocking io.Writer = drainingWriter{connection.stream, connection.spool}
	if connection.stream == connection.spool {
		blocking = connection.spool.Connection
	}
	return &linkWriter{
		connection: connection, link: l, closeConnection: closeConnection,
		messages: newMessageWriter(blocking),
	}
}

// resumeStream starts the connection with the bytes that the peer has not acknowledged, and their offset.
func (w *linkWriter) resumeStream() error {
	offset, vectors := w.link.unacknowledged.getUnacknowledged()
	w.messages.vectors = append([][]byte{binary.LittleEndian.AppendUint64(nil, offset)}, vectors...)
	return w.messages.flush()
}

// SendDirectly is Send, but writes a small message on the calling goroutine if its link is idle. That takes as long as
// waking the link's goroutine, and spares two thread switches. It never blocks.
func (t *Transport) SendDirectly(to api.NodeID, channel host.Channel, parts ...[]byte) {
	if l := t.getLink(to, channel); l == nil || !l.writeIfIdle(parts) {
		t.Send(to, channel, parts...)
	}
}

// writeIfIdle reports whether it has taken the message. It lets no message overtake a queued one.
func (l *link) writeIfIdle(parts [][]byte) bool {
	if sumLengths(parts) > maxDirectBytes || !l.writeMutex.TryLock() {
		return false
	}
	defer l.writeMutex.Unlock()
	w := l.writer
	if w == nil || !l.queue.isEmpty() || w.connection.spool.HasUnsent() {
		return false
	}
	w.directBatch.addMessage(parts)
	w.encodeBatch(&w.directBatch)
	w.directBuffer = w.messages.appendEncoded(w.directBuffer[:0])
	if _, err := w.connection.stream.Write(w.directBuffer); err != nil {
		w.closeConnection()
	} else if w.connection.spool.HasUnsent() {
		sendWakeup(l.queue.ready)
	}
	return true
}

// writeQueued blocks until the socket has accepted the remainder of a direct write, and the queued messages.
func (l *link) writeQueued(batch *messageBatch) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if err := l.writer.connection.spool.Drain(); err != nil {
		return err
	}
	l.queue.swap(batch)
	l.writer.encodeBatch(batch)
	return l.writer.messages.flush()
}

func (l *link) setWriter(writer *linkWriter) {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.writer = writer
}

// encodeBatch empties batch, and counts it as sent.
func (w *linkWriter) encodeBatch(batch *messageBatch) {
	size := w.messages.encodeBatch(batch)
	w.link.unacknowledged.append(w.messages.vectors, size)
	w.link.counters.SentBytes.Add(uint64(size))
	batch.reset()
}
