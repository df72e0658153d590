package storedvalue

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/storedvalue/smallzstd"
)

// decoderSlackBytes is the spare capacity that the decoder's fastest copy loop needs.
const decoderSlackBytes = 16

// dictionary compresses with one zstd dictionary, or with none.
type dictionary struct {
	// usableAt gives the other gateways time to learn the dictionary before they must read with it.
	usableAt time.Time
	// isInUse says that this process has decoded a value with the dictionary.
	isInUse            atomic.Bool
	encoders, decoders sync.Pool
	// smallEncoders has no New function without a dictionary, or with one beyond the limits of package smallzstd.
	smallEncoders sync.Pool
}

var frameBufferPool = sync.Pool{New: func() any { return new([]byte) }}

func newDictionary(data []byte) (*dictionary, error) {
	encoderOptions := []zstd.EOption{
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1),
		zstd.WithSingleSegment(true), zstd.WithWindowSize(128 << 10), zstd.WithLowerEncoderMem(true),
	}
	decoderOptions := []zstd.DOption{
		zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(api.MaxValueBytes), zstd.WithDecodeAllCapLimit(true),
	}
	if data != nil {
		if _, err := zstd.InspectDictionary(data); err != nil {
			return nil, fmt.Errorf("invalid compression dictionary: %w", err)
		}
		encoderOptions = append(encoderOptions, zstd.WithEncoderDict(data))
		decoderOptions = append(decoderOptions, zstd.WithDecoderDicts(data))
	}
	// The constructors fail only on invalid options.
	d := new(dictionary)
	d.encoders.New = func() any {
		created, _ := zstd.NewWriter(nil, encoderOptions...)
		return created
	}
	if parsed, err := smallzstd.ParseDictionary(data); err == nil {
		d.smallEncoders.New = func() any { return smallzstd.NewEncoder(parsed) }
	}
	d.decoders.New = func() any {
		created, _ := zstd.NewReader(nil, decoderOptions...)
		return created
	}
	return d, nil
}

// encode returns the stored form of value, which is value itself unless compression saves an eighth. It uses the
// capacity of output, which may be value, if that suffices.
func (d *dictionary) encode(output, value []byte) []byte {
	buffer := frameBufferPool.Get().(*[]byte)
	defer frameBufferPool.Put(buffer)
	stored, hasFrame := d.appendFrame(append((*buffer)[:0], framePrefix[0]), value)
	*buffer = stored
	if !hasFrame || (len(stored) > len(value)-len(value)/8 && !IsCompressed(value)) {
		return value
	}
	return append(output[:0], stored...)
}

// appendFrame may omit a frame that would be no shorter than value, unless value starts like a stored form.
func (d *dictionary) appendFrame(output, value []byte) (extended []byte, hasFrame bool) {
	if d.smallEncoders.New != nil && len(value) <= smallzstd.MaxInputBytes && !IsCompressed(value) {
		encoder := d.smallEncoders.Get().(*smallzstd.Encoder)
		defer d.smallEncoders.Put(encoder)
		return encoder.AppendFrame(output, value)
	}
	encoder := d.encoders.Get().(*zstd.Encoder)
	defer d.encoders.Put(encoder)
	return encoder.EncodeAll(value, output), true
}

// decode returns exactly GetSize bytes, on which every limit of a reply relies, or an error. output is as in encode.
func (d *dictionary) decode(output, stored []byte) ([]byte, error) {
	if !IsCompressed(stored) {
		return stored, nil
	}
	decoder := d.decoders.Get().(*zstd.Decoder)
	defer d.decoders.Put(decoder)
	size := GetSize(stored)
	capacity := size + decoderSlackBytes
	value, err := decoder.DecodeAll(stored[1:], slices.Grow(output[:0], capacity)[:0:capacity])
	if err == nil && len(value) != size {
		err = fmt.Errorf("it has %d bytes, but its header states %d", len(value), size)
	}
	return value, err
}
