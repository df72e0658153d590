package replication

import (
	"fmt"
	"slices"

	"github.com/klauspost/reedsolomon"
)

// maxStripeWidth bounds the shards of one chunk, of which one is parity.
const maxStripeWidth = 8

// stripeCodec holds a Reed-Solomon code for each number of data shards.
type stripeCodec [maxStripeWidth]reedsolomon.Encoder

func (c *stripeCodec) getEncoder(dataCount int) reedsolomon.Encoder {
	if c[dataCount] == nil {
		// A state machine starts no goroutine. The matrix option makes the one parity shard a plain XOR.
		encoder, err := reedsolomon.New(dataCount, 1,
			reedsolomon.WithMaxGoroutines(1), reedsolomon.WithFastOneParityMatrix())
		assertNoError(err)
		c[dataCount] = encoder
	}
	return c[dataCount]
}

// encode returns dataCount+1 shards, of which any dataCount yield data. It does not modify data, which is not empty.
func (c *stripeCodec) encode(data []byte, dataCount int) [][]byte {
	if dataCount == 1 {
		return [][]byte{data, data}
	}
	encoder := c.getEncoder(dataCount)
	shards, err := encoder.Split(slices.Clip(data)) // Split would write to the spare capacity.
	assertNoError(err)
	assertNoError(encoder.Encode(shards))
	return shards
}

// decode returns the bytes of a chunk. shards has id.DataCount+1 elements, of which at most one is nil.
func (c *stripeCodec) decode(id *chunkID, shards [][]byte) []byte {
	if id.DataCount == 1 {
		return shards[slices.IndexFunc(shards, func(shard []byte) bool { return shard != nil })]
	}
	assertNoError(c.getEncoder(id.DataCount).ReconstructData(shards))
	return slices.Concat(shards[:id.DataCount]...)[:id.ByteCount]
}

// assertNoError is for errors that only a wrong number or size of shards can cause, which readShard excludes.
func assertNoError(err error) {
	if err != nil {
		panic(fmt.Errorf("erasure code: %w", err))
	}
}
