package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"

	"github.com/tervola/quorate/internal/base/nonblocking"
	"github.com/tervola/quorate/internal/host"
)

const (
	readBufferBytes = 64 << 10
	tlsRecordBytes  = 16 << 10
	// maxCopiedBytes is the largest batch that is copied into one buffer rather than written as a vector.
	maxCopiedBytes   = 4 << 10
	headerBlockBytes = 512 * messageHeaderBytes
)

var (
	checksumTable     = crc32.MakeTable(crc32.Castagnoli)
	errInvalidMessage = errors.New("invalid peer message")
)

// messageWriter writes each batch to a socket with one vectored write, or to TLS in full records.
type messageWriter struct {
	buffer *bufio.Writer
	// socket is nil with TLS.
	socket *net.TCPConn
	// headers is the unused rest of a block. A header is never overwritten, because it may be retransmitted.
	headers []byte
	vectors net.Buffers
	// unwritten is the copy of vectors that WriteTo consumes. As a field it costs no allocation.
	unwritten net.Buffers
}

func newMessageWriter(stream io.Writer) *messageWriter {
	if connection, isSocket := stream.(*nonblocking.Connection); isSocket {
		return &messageWriter{buffer: bufio.NewWriterSize(stream, maxCopiedBytes), socket: connection.TCPConn}
	}
	return &messageWriter{buffer: bufio.NewWriterSize(stream, tlsRecordBytes)}
}

// encodeBatch prepares the next flush, and returns its size.
func (w *messageWriter) encodeBatch(batch *messageBatch) int {
	w.vectors = w.vectors[:0]
	for parts := range batch.iterateMessages {
		checksum := uint32(0)
		for _, part := range parts {
			checksum = crc32.Update(checksum, checksumTable, part)
		}
		if len(w.headers) == 0 {
			w.headers = make([]byte, headerBlockBytes)
		}
		header := w.headers[:messageHeaderBytes]
		w.headers = w.headers[messageHeaderBytes:]
		binary.LittleEndian.PutUint32(header, uint32(sumLengths(parts)))
		binary.LittleEndian.PutUint32(header[4:], checksum)
		w.vectors = append(append(w.vectors, header), parts...)
	}
	return sumLengths(w.vectors)
}

func (w *messageWriter) flush() error {
	w.unwritten = w.vectors
	if w.socket != nil && sumLengths(w.vectors) > maxCopiedBytes {
		_, err := w.unwritten.WriteTo(w.socket)
		return err
	}
	_, _ = w.unwritten.WriteTo(w.buffer) // Flush repeats the error.
	return w.buffer.Flush()
}

// appendEncoded is an alternative to flush.
func (w *messageWriter) appendEncoded(buffer []byte) []byte {
	for _, vector := range w.vectors {
		buffer = append(buffer, vector...)
	}
	clear(w.vectors)
	return buffer
}

// hasBufferedMessage reports whether readMessage would return without waiting.
func hasBufferedMessage(reader *bufio.Reader) bool {
	if reader.Buffered() < messageHeaderBytes {
		return false
	}
	header, _ := reader.Peek(messageHeaderBytes) // The bytes are buffered.
	return reader.Buffered()-messageHeaderBytes >= int(binary.LittleEndian.Uint32(header))
}

// readMessage returns the next payload in a new buffer.
func readMessage(reader *bufio.Reader) ([]byte, error) {
	header, err := reader.Peek(messageHeaderBytes)
	if err != nil {
		return nil, err
	}
	size, checksum := binary.LittleEndian.Uint32(header), binary.LittleEndian.Uint32(header[4:])
	if size > host.MaxMessageBytes {
		return nil, fmt.Errorf("%w: size %d exceeds the limit of %d bytes", errInvalidMessage, size, host.MaxMessageBytes)
	}
	_, _ = reader.Discard(messageHeaderBytes) // The bytes are buffered.
	payload := make([]byte, size)
	if _, err := io.ReadFull(reader, payload); err != nil {
		return nil, err
	}
	if crc32.Checksum(payload, checksumTable) != checksum {
		return nil, fmt.Errorf("%w: checksum mismatch", errInvalidMessage)
	}
	return payload, nil
}
