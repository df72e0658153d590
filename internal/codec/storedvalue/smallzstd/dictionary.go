package smallzstd

import (
	"errors"
	"fmt"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/zstd"
)

const (
	// MaxContentBytes bounds a dictionary's content, so that every position and offset value has 16 bits.
	MaxContentBytes = 32 << 10
	// dictionaryHeaderBytes covers the magic number and the ID, which precede the entropy tables.
	dictionaryHeaderBytes = 8
)

// Dictionary is a parsed Zstandard dictionary. It is immutable.
type Dictionary struct {
	id           uint32
	history      history
	literalTable *huff0.Scratch
	tables       [fieldCount]fseTable
}

// ParseDictionary accepts a dictionary whose content has at most MaxContentBytes.
func ParseDictionary(data []byte) (*Dictionary, error) {
	inspected, err := zstd.InspectDictionary(data)
	if err != nil {
		return nil, err
	}
	if inspected.ContentSize() > MaxContentBytes {
		return nil, fmt.Errorf("the content has %d bytes, and the limit is %d", inspected.ContentSize(), MaxContentBytes)
	}
	d := &Dictionary{id: inspected.ID()}
	d.history.setContent(inspected.Content())
	var reader bitReader
	d.literalTable, reader.data, err = huff0.ReadTable(data[dictionaryHeaderBytes:], nil)
	if err != nil {
		return nil, err
	}
	for field := range d.tables {
		parsed, isValid := readDistribution(&reader)
		if !isValid {
			return nil, errors.New("a sequence table has too many states or symbols")
		}
		d.tables[field] = newFSETable(parsed)
	}
	return d, nil
}
