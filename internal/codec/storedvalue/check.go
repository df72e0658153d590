package storedvalue

import (
	"fmt"

	"github.com/tervola/quorate/internal/api"
)

// CheckRequest fails unless the stored forms in request, which a router has made, decode to values within the limits.
// A damaged one would stop every reader of the change feed. It also samples the values for dictionaries.
func (c *Codec) CheckRequest(request *api.Request) error {
	current, totalBytes := c.catalog.Load(), 0
	buffer := frameBufferPool.Get().(*[]byte)
	defer frameBufferPool.Put(buffer)
	for i := range request.Operations {
		operation := &request.Operations[i]
		value, err := current.decodeInto(buffer, operation.Value)
		if err != nil {
			return fmt.Errorf("operation %d has an invalid stored value: %w", i+1, err)
		}
		totalBytes += len(operation.Key) + len(value)
		if len(value) > api.MaxValueBytes || totalBytes > api.MaxTransactionBytes {
			return fmt.Errorf("operation %d exceeds the size limit of a value or a transaction", i+1)
		}
		if len(value) >= minCompressedBytes {
			c.sampleValue(current.tables[string(operation.Table)], value)
		}
	}
	return nil
}

// decodeInto returns nil for a dictionary that was dropped with its table. The leader refuses such a value.
func (c *catalog) decodeInto(buffer *[]byte, stored []byte) (value []byte, err error) {
	if !IsCompressed(stored) {
		return stored, nil
	}
	header := parseHeader(stored)
	if header.DictionaryID > c.lastID {
		return nil, fmt.Errorf("dictionary %d does not exist", header.DictionaryID)
	}
	d := c.byID[header.DictionaryID]
	if d == nil {
		return nil, nil
	}
	*buffer, err = d.appendDecoded((*buffer)[:0], stored)
	if err == nil && uint64(len(*buffer)) != header.FrameContentSize {
		err = fmt.Errorf("it has %d bytes, but its header states %d", len(*buffer), header.FrameContentSize)
	}
	return *buffer, err
}
