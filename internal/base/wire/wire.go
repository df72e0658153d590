// Package wire holds the primitives of the binary message and log formats.
package wire

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// ErrMalformed reports truncated input, an invalid field or trailing bytes.
var ErrMalformed = errors.New("malformed binary record")

// AppendUint appends an unsigned varint.
func AppendUint(buffer []byte, value uint64) []byte { return binary.AppendUvarint(buffer, value) }

// AppendInt appends a signed varint.
func AppendInt(buffer []byte, value int64) []byte { return binary.AppendVarint(buffer, value) }

// AppendFixed64 appends eight little-endian bytes, which suits a hash.
func AppendFixed64(buffer []byte, value uint64) []byte {
	return binary.LittleEndian.AppendUint64(buffer, value)
}

// AppendBool appends one byte.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// AppendBytes appends a length and the bytes.
func AppendBytes[T ~[]byte | ~string](buffer []byte, value T) []byte {
	return append(AppendUint(buffer, uint64(len(value))), value...)
}

// AppendPosition appends an epoch and an index.
func AppendPosition(buffer []byte, position api.Position) []byte {
	return AppendUint(AppendUint(buffer, position.Epoch), position.Index)
}

// Integer is an element type of AppendList and ReadList.
type Integer interface{ ~uint32 | ~uint64 | ~int64 }

// AppendList appends a count and each value as an unsigned varint.
func AppendList[T Integer](buffer []byte, values []T) []byte {
	buffer = AppendUint(buffer, uint64(len(values)))
	for _, value := range values {
		buffer = AppendUint(buffer, uint64(value))
	}
	return buffer
}

// ReadList reads what AppendList wrote. An empty list is nil.
func ReadList[T Integer](r *Reader) []T { return ReadListInto(r, new([]T)) }

// ReadListInto is ReadList with a result that it appends to *buffer.
func ReadListInto[T Integer](r *Reader, buffer *[]T) []T {
	count := r.Count(1)
	if count == 0 {
		return nil
	}
	start := len(*buffer)
	*buffer = slices.Grow(*buffer, count)
	for range count {
		*buffer = append(*buffer, T(r.Uint()))
	}
	return slices.Clip((*buffer)[start:])
}

// Reader decodes fields in order. After the first failure every field is zero and Err is set.
type Reader struct {
	data []byte
	// offset advances in place of data, because a store of a pointer needs a write barrier.
	offset int
	failed bool
}

// NewReader returns a Reader whose byte slices alias data.
func NewReader(data []byte) *Reader { return &Reader{data: data} }

// Fail marks the input as malformed.
func (r *Reader) Fail() {
	r.offset = len(r.data)
	r.failed = true
}

// Uint reads an unsigned varint.
func (r *Reader) Uint() uint64 {
	if offset := r.offset; offset < len(r.data) && r.data[offset] < 0x80 {
		r.offset++
		return uint64(r.data[offset])
	}
	value, size := binary.Uvarint(r.data[r.offset:])
	if size <= 0 {
		r.Fail()
		return 0
	}
	r.offset += size
	return value
}

// Int reads a signed varint.
func (r *Reader) Int() int64 {
	zigzag := r.Uint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if r.offset >= len(r.data) {
		r.Fail()
		return 0
	}
	r.offset++
	return r.data[r.offset-1]
}

// Bool reads one byte.
func (r *Reader) Bool() bool { return r.Byte() != 0 }

// Fixed reads exactly size bytes, or returns nil.
func (r *Reader) Fixed(size int) []byte {
	if r.failed || size > r.Len() {
		r.Fail()
		return nil
	}
	r.offset += size
	return r.data[r.offset-size : r.offset : r.offset]
}

// Fixed64 reads what AppendFixed64 wrote.
func (r *Reader) Fixed64() uint64 {
	if data := r.Fixed(8); data != nil {
		return binary.LittleEndian.Uint64(data)
	}
	return 0
}

// Count reads an element count, and fails unless the input can hold that many elements of
// minimumSize bytes. That bounds the caller's allocation by the size of the input.
func (r *Reader) Count(minimumSize int) int {
	count := r.Uint()
	// The first comparison keeps the product from overflowing. A division would cost more than the rest of a field.
	if count > uint64(r.Len()) || int(count)*minimumSize > r.Len() {
		r.Fail()
		return 0
	}
	return int(count)
}

// Bytes reads what AppendBytes wrote.
func (r *Reader) Bytes() []byte { return r.Fixed(int(min(r.Uint(), math.MaxInt))) }

// OptionalBytes is Bytes, but returns nil for an empty field, so that the field does not keep the input alive.
func (r *Reader) OptionalBytes() []byte {
	if data := r.Bytes(); len(data) > 0 {
		return data
	}
	return nil
}

// Position reads what AppendPosition wrote.
func (r *Reader) Position() api.Position { return api.Position{Epoch: r.Uint(), Index: r.Uint()} }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.data) - r.offset }

// Rest reads all remaining bytes.
func (r *Reader) Rest() []byte { return r.Fixed(r.Len()) }

// Err returns ErrMalformed if a read failed or input remains.
func (r *Reader) Err() error {
	if r.failed || r.Len() > 0 {
		return ErrMalformed
	}
	return nil
}
