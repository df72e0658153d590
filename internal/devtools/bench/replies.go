package bench

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"syscall"

	"github.com/tervola/quorate/internal/codec/resp"
)

// replyDecoder reads the replies of many streams in turn, so that an idle one needs no buffer.
type replyDecoder struct {
	buffer []byte
	source bytes.Reader
	reader *resp.Reader
}

func newReplyDecoder() *replyDecoder {
	d := new(replyDecoder)
	d.reader = resp.NewReader(&d.source, sessionBufferSize)
	return d
}

// readInput returns s's incomplete reply followed by the result of one system call. It is valid until the next call.
func (d *replyDecoder) readInput(s *stream) ([]byte, error) {
	d.buffer = append(d.buffer[:0], s.partialReply...)
	s.socket.isReadable = true
	for {
		d.buffer = slices.Grow(d.buffer, sessionBufferSize)
		size, err := s.Read(d.buffer[len(d.buffer):cap(d.buffer)])
		d.buffer = d.buffer[:len(d.buffer)+size]
		if errors.Is(err, syscall.EAGAIN) {
			return d.buffer, nil
		}
		if err != nil {
			return d.buffer, err
		}
	}
}

// decodeReplies passes each complete reply to handle, and returns a copy of the rest of input.
func (d *replyDecoder) decodeReplies(input []byte, handle func(resp.Value) error) (partialReply []byte, err error) {
	d.source.Reset(input)
	for remainder := input; len(remainder) > 0; {
		reply, err := d.reader.ReadValue()
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return bytes.Clone(remainder), nil
		}
		if err == nil {
			err = handle(reply)
		}
		if err != nil {
			d.reader = resp.NewReader(&d.source, sessionBufferSize) // The old one may hold more of input.
			return nil, err
		}
		remainder = input[len(input)-d.source.Len()-d.reader.Buffered():]
	}
	return nil, nil
}
