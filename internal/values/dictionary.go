package values

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/tervola/quorate/internal/api"
)

// dictionary compresses with one zstd dictionary, or with none.
type dictionary struct {
	// usableAt gives the other gateways time to learn the dictionary before they must read with it.
	usableAt           time.Time
	encoders, decoders sync.Pool
}

type encoder struct {
	*zstd.Encoder
	buffer []byte
}

func newDictionary(data []byte) (*dictionary, error) {
	encoderOptions := []zstd.EOption{
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1),
		zstd.WithSingleSegment(true), zstd.WithWindowSize(128 << 10), zstd.WithLowerEncoderMem(true),
	}
	decoderOptions := []zstd.DOption{zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(api.MaxValueBytes)}
	if data != nil {
		if _, err := zstd.InspectDictionary(data); err != nil {
			return nil, fmt.Errorf("invalid compression dictionary: %w", err)
		}
		encoderOptions, decoderOptions = append(encoderOptions, zstd.WithEncoderDict(data)), append(decoderOptions, zstd.WithDecoderDicts(data))
	}
	// The constructors fail only on invalid options.
	d := new(dictionary)
	d.encoders.New = func() any {
		created, _ := zstd.NewWriter(nil, encoderOptions...)
		return &encoder{Encoder: created}
	}
	d.decoders.New = func() any {
		created, _ := zstd.NewReader(nil, decoderOptions...)
		return created
	}
	return d, nil
}

// encode returns the stored form of value, which is value itself unless compression saves an eighth.
func (d *dictionary) encode(value []byte) []byte {
	e := d.encoders.Get().(*encoder)
	defer d.encoders.Put(e)
	e.buffer = e.EncodeAll(value, append(e.buffer[:0], framePrefix[0]))
	if len(e.buffer) > len(value)-len(value)/8 && !IsCompressed(value) {
		return value
	}
	return slices.Clone(e.buffer)
}

func (d *dictionary) decode(stored []byte) ([]byte, error) {
	if !IsCompressed(stored) {
		return stored, nil
	}
	decoder := d.decoders.Get().(*zstd.Decoder)
	defer d.decoders.Put(decoder)
	return decoder.DecodeAll(stored[1:], nil)
}
