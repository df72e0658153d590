package valuelog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/storage"
)

// A file's name has the fields of fileInfo in hexadecimal. A file without records is empty. Otherwise:
//
//	file   = block... entry... block_count:u32 checksum:u64
//	block  = record... checksum:u64
//	record = id_step shared_length key_suffix:bytes value:bytes
//	entry  = id_offset:u32 end_offset:u32
//
// Fixed-size integers are little-endian, and the others are varints. An entry gives the ID of its block's first record,
// less the first ID of the file's range, and the block's end in the file. id_step is the distance from the ID of the
// block's previous record, or 0. A key shares shared_length bytes with the block's first key.
//
// A block's checksum is seeded with its first ID, and the one over the entries and block_count with the file's. So valid
// bytes in the wrong position count as damage too.

// Extension ends the name of every file of a log.
const Extension = ".values"

const (
	// A read that misses the page cache costs the kernel as much for each page. So a block lies within one page, unless
	// it has only one record. Each block costs memory too.
	pageBytes                 = 4 << 10
	checksumBytes, entryBytes = 8, 8
	trailerBytes              = 4 + checksumBytes
	// maxRangeLength and maxFileBytes keep an entry's fields within 32 bits.
	maxRangeLength = math.MaxUint32
	maxFileBytes   = 1 << 30

	nameFormat = "%016x-%x-%x-%x-%x" + Extension
)

// fileInfo describes a file that holds the surviving records with IDs in [first, end).
type fileInfo struct {
	first, end uint64
	// generation is 0 for an appended file.
	generation             int
	recordCount, byteCount int64
}

func (f *fileInfo) formatName() string {
	return fmt.Sprintf(nameFormat, f.first, f.end, f.generation, f.recordCount, f.byteCount)
}

func parseName(name string) (f fileInfo, isValid bool) {
	_, err := fmt.Sscanf(name, nameFormat, &f.first, &f.end, &f.generation, &f.recordCount, &f.byteCount)
	return f, err == nil && f.first < f.end && f.formatName() == name
}

func (f *fileInfo) newDamageError(part string, offset int64) error {
	return fmt.Errorf("%w: %s has an invalid %s at offset %d", storage.ErrCorrupt, f.formatName(), part, offset)
}

func appendChecksum(data []byte, seed uint64) []byte {
	return binary.LittleEndian.AppendUint64(data, xxh3.HashSeed(data, seed))
}

// removeChecksum returns data without its checksum, or nil if that does not match.
func removeChecksum(data []byte, seed uint64) []byte {
	size := len(data) - checksumBytes
	if size <= 0 || binary.LittleEndian.Uint64(data[size:]) != xxh3.HashSeed(data[:size], seed) {
		return nil
	}
	return data[:size]
}

// blockIndex holds a file's entries.
type blockIndex []blockEntry

type blockEntry struct{ idOffset, endOffset uint32 }

// blockLocation is the bytes [start, end) of a file.
type blockLocation struct {
	firstID    uint64
	start, end int64
}

func (f *fileInfo) getEntriesOffset(blockCount int64) int64 {
	return f.byteCount - trailerBytes - entryBytes*blockCount
}

// readEntries returns the file's encoded entries, which it has verified.
func (f *fileInfo) readEntries(source io.ReaderAt) ([]byte, error) {
	if f.byteCount == 0 {
		return nil, nil
	}
	trailer := make([]byte, trailerBytes)
	if _, err := source.ReadAt(trailer, max(f.byteCount-trailerBytes, 0)); err != nil {
		return nil, err
	}
	blockCount := int64(binary.LittleEndian.Uint32(trailer))
	start := f.getEntriesOffset(blockCount)
	if start < 0 || blockCount > f.recordCount {
		return nil, f.newDamageError("block count", f.byteCount-trailerBytes)
	}
	data := make([]byte, f.byteCount-start)
	if _, err := source.ReadAt(data, start); err != nil {
		return nil, err
	}
	if removeChecksum(data, f.first) == nil {
		return nil, f.newDamageError("index", start)
	}
	return data[:entryBytes*blockCount], nil
}

func decodeEntry(encoded []byte, offset int) blockEntry {
	encoded = encoded[entryBytes*offset:]
	return blockEntry{binary.LittleEndian.Uint32(encoded), binary.LittleEndian.Uint32(encoded[4:])}
}

func decodeEntries(encoded []byte) blockIndex {
	index := make(blockIndex, len(encoded)/entryBytes)
	for i := range index {
		index[i] = decodeEntry(encoded, i)
	}
	return index
}

func (f *fileInfo) locateBlock(index blockIndex, offset int) blockLocation {
	location := blockLocation{firstID: f.first + uint64(index[offset].idOffset), end: int64(index[offset].endOffset)}
	if offset > 0 {
		location.start = int64(index[offset-1].endOffset)
	}
	return location
}

// record aliases its block. Its key is the concatenation of keyPrefix and keySuffix.
type record struct {
	id                          uint64
	keyPrefix, keySuffix, value []byte
}

func (r *record) hasKey(key []byte) bool {
	suffix, hasPrefix := bytes.CutPrefix(key, r.keyPrefix)
	return hasPrefix && bytes.Equal(suffix, r.keySuffix)
}

// blockReader decodes the records of one block.
type blockReader struct {
	source   wire.Reader
	firstKey []byte
	record
}

// verifyBlock takes data that was read from location, and returns it without its checksum.
func (f *fileInfo) verifyBlock(location blockLocation, data []byte) ([]byte, error) {
	if data = removeChecksum(data, location.firstID); data == nil {
		return nil, f.newDamageError("block", location.start)
	}
	return data, nil
}

// newBlockReader takes a result of verifyBlock.
func newBlockReader(location blockLocation, data []byte) blockReader {
	return blockReader{source: *wire.NewReader(data), record: record{id: location.firstID}}
}

// findRecord reports whether a later record than the last one read is lookup's, and if so stops there.
func (b *blockReader) findRecord(lookup Lookup) bool {
	for b.readNext() {
		if b.id >= lookup.ID {
			return b.id == lookup.ID && b.hasKey(lookup.Key)
		}
	}
	return false
}

// readNext sets record, or returns false after the last one.
func (b *blockReader) readNext() bool {
	if b.source.Len() == 0 {
		return false
	}
	b.id += b.source.Uint()
	b.keyPrefix = b.firstKey[:min(b.source.Uint(), uint64(len(b.firstKey)))]
	b.keySuffix = b.source.Bytes()
	b.value = b.source.Bytes()
	if b.firstKey == nil {
		b.firstKey = b.keySuffix
	}
	return true
}
