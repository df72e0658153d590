package storedvalue

import (
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/tervola/quorate/internal/api"
)

// A router's stored forms are client input. Their headers bound what a reader holds and decodes, and an untrusted link's
// frame may enter the log only if it decodes; see journal/bugs/f46-undecodable-value.md.

// refusedForm is the header of an empty frame whose dictionary has ID math.MaxUint32, which belongs to no table.
var refusedForm = slices.Concat(framePrefix, []byte{0x23, 0xff, 0xff, 0xff, 0xff, 0})

// MaxReplacementGrowth bounds the bytes that ReplaceUndecodable adds to a value.
const MaxReplacementGrowth = 6

// CheckSizes fails unless the sizes that the stored forms of operations state are within the limits, and cover the
// stored forms themselves.
func CheckSizes(operations []api.Operation) error {
	totalBytes := 0
	for i := range operations {
		stored := operations[i].Value
		valueBytes := len(stored)
		if IsCompressed(stored) {
			var header zstd.Header
			if err := header.Decode(stored[1:]); err != nil || !header.SingleSegment {
				return fmt.Errorf("the stored value of operation %d has an invalid header", i+1)
			}
			valueBytes = int(min(header.FrameContentSize, api.MaxValueBytes+1))
		}
		totalBytes += len(operations[i].Key) + valueBytes
		switch {
		case len(stored) > valueBytes+api.MaxFramingBytes:
			return fmt.Errorf("the stored value of operation %d has %d bytes, but states a size of %d", i+1, len(stored),
				valueBytes)
		case valueBytes > api.MaxValueBytes || totalBytes > api.MaxTransactionBytes:
			return fmt.Errorf("operation %d exceeds the size limit of a value or a transaction", i+1)
		}
	}
	return nil
}

// maxExpansionFactor exceeds the compression ratio of ordinary rows.
const maxExpansionFactor = 16

// CountExcessBytes returns the bytes that the stored forms of operations expand to beyond maxExpansionFactor. The time for
// reading them does not bound that for decoding those, because a frame of 100 bytes can state 1 MiB.
func CountExcessBytes(operations []api.Operation) (byteCount int) {
	for i := range operations {
		stored := operations[i].Value
		byteCount += max(GetSize(stored)-maxExpansionFactor*len(stored), 0)
	}
	return byteCount
}

// ReplaceUndecodable replaces each stored form that fails to decode with one that a leader of any release refuses. The
// leader first checks the user's rights and answers a resend, so the reply reveals nothing about the dictionary of
// another table, and a write whose dictionary was dropped after its commit keeps its receipt.
func (c *Codec) ReplaceUndecodable(operations []api.Operation) {
	buffer := frameBufferPool.Get().(*[]byte)
	defer frameBufferPool.Put(buffer)
	for i := range operations {
		if !IsCompressed(operations[i].Value) {
			continue
		}
		value, err := c.DecodeInto(*buffer, operations[i].Value)
		if err != nil {
			operations[i].Value = refusedForm
		} else {
			*buffer = value
		}
	}
}

// SampleStored is the sampling of EncodeRequest for the stored forms of an authorized write. It decodes only the few
// that become samples, and only with a dictionary of their own table.
func (c *Codec) SampleStored(operations []api.Operation) {
	current := c.catalog.Load()
	for i := range operations {
		stored := operations[i].Value
		if isStoredPlain(stored) || operations[i].Kind == api.OpPatch {
			continue
		}
		t := current.tables[string(operations[i].Table)]
		if !c.countValue(t) {
			continue
		}
		if d := current.byID[GetDictionaryID(stored)]; slices.Contains(t.dictionaries, d) {
			if value, err := d.decode(nil, stored); err == nil {
				c.addSample(t, value)
			}
		}
	}
}
