package resp

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"
	"strconv"
)

// Limits on one reply.
const (
	maxReplyBytes    = 64 << 20
	maxReplyElements = 1 << 20
	maxReplyDepth    = 16
	maxLineBytes     = 64 << 10
)

// A Reader releases arenas that have grown beyond these sizes.
const (
	maxRetainedBytes    = 256 << 10
	maxRetainedElements = 4096
)

// Reader decodes replies from a stream. In the steady state it does not allocate.
type Reader struct {
	source *bufio.Reader
	// data and elements are the arenas of the current reply.
	data     []byte
	elements []Value
	// earlierBytes of the current reply are in arrays that data has left behind.
	earlierBytes int
}

// NewReader returns a Reader with a read buffer of bufferSize bytes. Replies may be larger than that.
func NewReader(source io.Reader, bufferSize int) *Reader {
	return &Reader{source: bufio.NewReaderSize(source, bufferSize)}
}

// Buffered returns the number of bytes that have been received and not yet decoded.
func (r *Reader) Buffered() int { return r.source.Buffered() }

// ReadValue reads one reply. The result is valid only until the next call; see Value.Clone. An error
// reply is a Value of TypeError, not an error. After an error the stream is unusable.
func (r *Reader) ReadValue() (Value, error) {
	if r.hasLargeArenas() {
		r.data = nil
		r.elements = nil
	}
	r.data = r.data[:0]
	r.elements = r.elements[:0]
	r.earlierBytes = 0
	var value Value
	if err := r.readInto(&value, 0); err != nil {
		return Value{}, err
	}
	return value, nil
}

// EnterAggregate reads only the header of an array or a map, whose elements the next calls read. So a long reply needs the
// memory of one element. If the next value has another type, it reads nothing and returns false.
func (r *Reader) EnterAggregate() (elementCount int, isAggregate bool, err error) {
	next, err := r.source.Peek(1)
	if err != nil || (next[0] != '*' && next[0] != '%') {
		return 0, false, err
	}
	line, err := r.readLine()
	if err != nil {
		return 0, false, err
	}
	length, err := parseInteger(line[1:])
	if err != nil || length < 0 || length > maxReplyElements {
		return 0, false, newProtocolError("unexpected header %.32q", line)
	}
	if line[0] == '%' {
		length *= 2
	}
	return int(length), true, nil
}

func (r *Reader) hasLargeArenas() bool {
	return cap(r.data) > maxRetainedBytes || cap(r.elements) > maxRetainedElements
}

// ReadOwnedValue is ReadValue with a result that stays valid. A reply with thousands of elements keeps the arenas
// instead of being copied, so retain its strings only as results of Value.DetachBytes.
func (r *Reader) ReadOwnedValue() (Value, error) {
	value, err := r.ReadValue()
	if r.hasLargeArenas() {
		r.data = nil
		r.elements = nil
		return value, err
	}
	return value.Clone(), err
}

// DetachBytes returns the Bytes of a part of a ReadOwnedValue, in memory that holds no other part.
func (v Value) DetachBytes() []byte {
	if len(v.Bytes) > maxRetainedBytes {
		return v.Bytes // No arena holds so much.
	}
	return bytes.Clone(v.Bytes)
}

func (r *Reader) readInto(value *Value, depth int) error {
	line, err := r.readLine()
	if err != nil {
		return err
	}
	marker, text := line[0], line[1:]
	*value = Value{Type: TypeString}
	if marker == '-' || marker == '!' {
		value.Type = TypeError
	}
	switch marker {
	case '+', '-', ',', '(':
		value.Bytes, err = r.allocateBytes(int64(len(text)))
		copy(value.Bytes, text)
	case '_':
		value.Type = TypeNull
	case '#':
		value.Type = TypeInteger
		if string(text) == "t" {
			value.Integer = 1
		}
	case ':':
		value.Type = TypeInteger
		value.Integer, err = parseInteger(text)
	case '$', '!', '=', '*', '%', '~', '>':
		return r.readBody(value, marker, text, depth)
	default:
		return newProtocolError("unexpected reply %.32q", line)
	}
	return err
}

// readBody reads the bytes or elements that follow a length line.
func (r *Reader) readBody(value *Value, marker byte, lengthText []byte, depth int) error {
	length, err := parseInteger(lengthText)
	switch {
	case err != nil:
		return err
	case length == -1:
		value.Type = TypeNull
		return nil
	case length < 0 || length > maxReplyBytes:
		return newProtocolError("reply length is %d; expected 0 to %d", length, maxReplyBytes)
	case marker == '$' || marker == '!' || marker == '=':
		value.Bytes, err = r.readBulk(length)
		return err
	case marker == '%':
		value.Type = TypeMap
		length = 2 * length
	default:
		value.Type = TypeArray
	}
	start, end := len(r.elements), len(r.elements)+int(length)
	if end > maxReplyElements || depth >= maxReplyDepth {
		return newProtocolError("reply exceeds %d elements or %d nesting levels", maxReplyElements, maxReplyDepth)
	}
	r.elements = extendArena(r.elements, end)
	elements := r.elements[start:end:end]
	value.Elements = elements
	for i := range elements {
		if err := r.readInto(&elements[i], depth+1); err != nil {
			return err
		}
	}
	return nil
}

func (r *Reader) readBulk(length int64) ([]byte, error) {
	data, err := r.allocateBytes(length + 2)
	if err != nil {
		return nil, err
	}
	if _, err := io.ReadFull(r.source, data); err != nil {
		return nil, err
	}
	if string(data[length:]) != "\r\n" {
		return nil, newProtocolError("expected CRLF after a string of %d bytes", length)
	}
	return data[:length:length], nil
}

func (r *Reader) allocateBytes(size int64) ([]byte, error) {
	start, end := len(r.data), len(r.data)+int(size)
	if r.earlierBytes+end > maxReplyBytes {
		return nil, newProtocolError("reply exceeds %d bytes", maxReplyBytes)
	}
	// An arena that will not be retained gains nothing from doubling, which would allocate several times the reply.
	if end > max(cap(r.data), maxRetainedBytes) {
		if size > maxRetainedBytes/4 {
			r.earlierBytes += int(size)
			return make([]byte, size), nil
		}
		r.earlierBytes += start
		r.data = make([]byte, 0, maxRetainedBytes)
		start = 0
		end = int(size)
	}
	r.data = extendArena(r.data, end)
	return r.data[start:end:end], nil
}

// extendArena does not copy: the values decoded so far keep the old array.
func extendArena[T any](arena []T, length int) []T {
	if length > cap(arena) {
		return make([]T, length, max(length, 2*cap(arena)))
	}
	return arena[:length]
}

// readLine returns a non-empty line without its CRLF. It is valid until the next read.
func (r *Reader) readLine() ([]byte, error) {
	line, err := r.source.ReadSlice('\n')
	for err != nil {
		if !errors.Is(err, bufio.ErrBufferFull) {
			return nil, err
		}
		if len(line) > maxLineBytes {
			return nil, newProtocolError("reply line exceeds %d bytes", maxLineBytes)
		}
		prefix := slices.Clone(line)
		line, err = r.source.ReadSlice('\n')
		line = append(prefix, line...)
	}
	if len(line) < 3 || line[len(line)-2] != '\r' {
		return nil, newProtocolError("malformed reply line %.32q", line)
	}
	return line[:len(line)-2], nil
}

func parseInteger(text []byte) (int64, error) {
	if len(text) == 1 && text[0]-'0' <= 9 {
		return int64(text[0] - '0'), nil
	}
	number, err := strconv.ParseInt(string(text), 10, 64)
	if err != nil {
		return 0, newProtocolError("invalid integer %.32q", text)
	}
	return number, nil
}
