package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"slices"

	"github.com/tervola/quorate/internal/host"
)

const (
	readBufferBytes = 64 << 10
	tlsRecordBytes  = 16 << 10
)

var (
	checksumTable     = crc32.MakeTable(crc32.Castagnoli)
	errInvalidMessage = errors.New("invalid peer message")
)

// messageWriter writes each batch to a socket with one vectored write, or to TLS in full records.
type messageWriter struct {
	output  io.Writer
	headers []byte
	vectors net.Buffers
	// unwritten is the copy of vectors that WriteTo consumes. As a field it costs no allocation.
	unwritten net.Buffers
}

func newMessageWriter(stream io.Writer) *messageWriter {
	if _, isSocket := stream.(*net.TCPConn); isSocket {
		return &messageWriter{output: stream}
	}
	return &messageWriter{output: bufio.NewWriterSize(stream, tlsRecordBytes)}
}

// encodeBatch prepares the next flush, and returns its size.
func (w *messageWriter) encodeBatch(batch *messageBatch) int {
	w.headers, w.vectors = slices.Grow(w.headers[:0], messageHeaderBytes*len(batch.partCounts)), w.vectors[:0]
	for parts := range batch.iterateMessages {
		checksum := uint32(0)
		for _, part := range parts {
			checksum = crc32.Update(checksum, checksumTable, part)
		}
		w.headers = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(w.headers, uint32(sumLengths(parts))), checksum)
		w.vectors = append(append(w.vectors, w.headers[len(w.headers)-messageHeaderBytes:]), parts...)
	}
	return sumLengths(w.vectors)
}

func (w *messageWriter) flush() error {
	w.unwritten = w.vectors
	_, err := w.unwritten.WriteTo(w.output)
	if buffer, isBuffered := w.output.(*bufio.Writer); isBuffered && err == nil {
		return buffer.Flush()
	}
	return err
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
