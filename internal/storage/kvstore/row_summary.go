package kvstore

import (
	"bytes"
	"strconv"

	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/codec/storedvalue"
)

// A row's version is stored with its value, so a condition of a few bytes could make Pebble load a megabyte. The row
// cache therefore keeps a summary of each row that is too large for it: the version, the expiry time, the value's size
// and its number, if it is one. Summaries have their own memory, so that small rows do not evict them, and every
// drained write leaves one. See journal/leader-limits.md.

// summaryCacheBytes holds about 250,000 summaries.
const summaryCacheBytes = 32 << 20

// setSummary stores the summary of a valid row. It stores nothing if isCurrent, which may be nil, returns false.
func (c *rowCache) setSummary(hash uint64, key, row []byte, isCurrent func() bool) {
	value, err := decodeRow(row)
	if err != nil {
		return // A read reports it.
	}
	summary := appendRowHeader(nil, value.Version, value.ExpiresAt)
	summary = wire.AppendUint(summary, uint64(storedvalue.GetSize(value.Data)))
	c.summaries.setValue(hash, key, appendCounter(summary, value.Data), isCurrent)
}

// readSummary returns a row as options select it. Found is false if no summary is enough for that.
func (c *rowCache) readSummary(hash uint64, key []byte, options storedvalue.ReadOptions) storedvalue.Value {
	if !c.summaries.mayContain(key) {
		return storedvalue.Value{}
	}
	summary, isFound := c.summaries.rows.appendValue(nil, hash, key)
	if !isFound {
		return storedvalue.Value{}
	}
	reader := wire.NewReader(summary)
	value := storedvalue.Value{Found: true, Version: reader.Position(), ExpiresAt: reader.Int()}
	size := int(reader.Uint())
	value.Data = reader.Rest()
	value.Found = reduceValue(&value, size, options)
	return value
}

// appendCounter appends nothing unless stored is a decimal int64.
func appendCounter(buffer, stored []byte) []byte {
	if counter, isCounter := storedvalue.ParseCounter(stored); isCounter {
		return strconv.AppendInt(buffer, counter, 10)
	}
	return buffer
}

// reduceValue replaces the Data of a value of that size, or returns false if options select all of it.
func reduceValue(value *storedvalue.Value, size int, options storedvalue.ReadOptions) bool {
	switch {
	case options.CounterOnly && !options.VersionOnly:
		value.Data = appendCounter(nil, value.Data)
	case options.VersionOnly || (options.MaxValueBytes > 0 && size > options.MaxValueBytes):
		value.Data = nil
	default:
		return false
	}
	if value.Data == nil {
		value.OmittedBytes = size
	}
	return true
}

// readRow reads one row, and loads its value only if it must.
func readRow(source pointReader, rowKey []byte, options storedvalue.ReadOptions) (storedvalue.Value, error) {
	if buffer, isBuffered := source.(*writeBuffer); isBuffered {
		return buffer.readRow(rowKey, options)
	}
	var value storedvalue.Value
	err := source.get(rowKey, func(data []byte) (err error) {
		value, err = copyRow(data, options)
		return err
	})
	return value, err
}

// copyRow is decodeRow with a result that does not alias data.
func copyRow(data []byte, options storedvalue.ReadOptions) (storedvalue.Value, error) {
	value, err := decodeRow(data)
	if !reduceValue(&value, storedvalue.GetSize(value.Data), options) {
		value.Data = bytes.Clone(value.Data)
	}
	return value, err
}
