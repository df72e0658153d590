package feed

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/background"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
)

const (
	// maxChunkBytes ends a chunk whose frames are highly compressed.
	maxChunkBytes = 4 * readBytes
	// entryOverheadBytes and writeOverheadBytes approximate the decoded and indexed forms beyond their keys and values.
	entryOverheadBytes, writeOverheadBytes = 256, 192
)

// chunk is a run of applied frames of one epoch. It is decoded, filtered by its Effects and indexed once, so a consumer
// pays only for the writes that it selects. It is immutable, apart from the rows of its writes.
type chunk struct {
	firstIndex uint64
	last       api.Position
	frames     []frameTime
	// writes holds those that took effect, in log order.
	writes []effectiveWrite
	// references has one element for each of writes. tableReferences has the same ones, ordered by table and offset.
	references, tableReferences []writeReference
	// byteCount excludes the rows.
	byteCount int
}

type frameTime struct {
	lastIndex  uint64
	unixMillis int64
}

type effectiveWrite struct {
	*logentry.Write
	entry      *logentry.Entry
	index      uint64
	unixMillis int64
	// row is set by the first consumer that selects the write, under rowMutex.
	row      atomic.Pointer[sharedRow]
	rowMutex sync.Mutex
}

// writeReference is small, so that a partition's consumer passes over the other keys at about 1 ns each.
type writeReference struct {
	table           api.TableID
	offset, keyHash uint32
}

// sharedRow holds a write's key and decompressed value. A page would keep the chunk alive, so only a value that is
// most of the chunk refers to it.
type sharedRow struct {
	key, value []byte
	// errorText is api.Change.Error.
	errorText string
}

// newChunk indexes a prefix of frames, which are applied and not empty.
func newChunk(frames []logentry.Frame, effects Effects, indexTier tier) (*chunk, error) {
	c := &chunk{firstIndex: frames[0].FirstIndex}
	aborted, err := effects.ListAborted(c.firstIndex, frames[len(frames)-1].LastIndex)
	if err != nil {
		return nil, diskError{err}
	}
	for i := 0; i < len(frames) && frames[i].Epoch == frames[0].Epoch && c.byteCount < maxChunkBytes; i++ {
		if indexTier == tierBacklog {
			background.Yield() // Every live consumer waits for the one reader of its tier.
		}
		if err := c.addFrame(&frames[i], aborted, effects); err != nil {
			return nil, diskError{err}
		}
	}
	c.references = make([]writeReference, len(c.writes))
	for i := range c.writes {
		c.references[i] = writeReference{c.writes[i].Table, uint32(i), api.ComputeKeyHash(c.writes[i].Key)}
	}
	c.tableReferences = slices.Clone(c.references)
	slices.SortFunc(c.tableReferences, func(a, b writeReference) int {
		return cmp.Or(cmp.Compare(a.table, b.table), cmp.Compare(a.offset, b.offset))
	})
	return c, nil
}

func (c *chunk) addFrame(frame *logentry.Frame, aborted []uint64, effects Effects) error {
	entries, err := frame.DecodeEntries()
	if err != nil {
		return err
	}
	c.last = frame.Last()
	c.frames = append(c.frames, frameTime{frame.LastIndex, frame.UnixMillis})
	c.writes = slices.Grow(c.writes, len(entries))
	for i := range entries {
		entry, index := &entries[i], frame.FirstIndex+uint64(i)
		c.byteCount += entryOverheadBytes + entry.EstimateSize() + writeOverheadBytes*len(entry.Writes)
		if _, isAborted := slices.BinarySearch(aborted, index); isAborted {
			continue
		}
		var superseded []uint32
		if isCopy(entry) {
			if superseded, err = effects.ListSuperseded(index); err != nil {
				return err
			}
		}
		for offset := range entry.Writes {
			if write := &entry.Writes[offset]; !write.IsIndexEntry && !slices.Contains(superseded, uint32(offset)) {
				c.writes = append(c.writes, effectiveWrite{Write: write, entry: entry, index: index, unixMillis: frame.UnixMillis})
			}
		}
	}
	return nil
}

// isCopy reports whether entry commits a transaction that has its version from an earlier position.
func isCopy(entry *logentry.Entry) bool {
	return entry.Kind == logentry.KindMerged || entry.Kind == logentry.KindResumed
}

// listReferences returns the writes of table in (afterIndex, lastIndex], in log order. A nil table selects all.
func (c *chunk) listReferences(table *api.TableID, afterIndex, lastIndex uint64) []writeReference {
	references := c.references
	if table != nil {
		references = c.tableReferences
		references = references[sort.Search(len(references), func(i int) bool { return references[i].table >= *table }):]
		references = references[:sort.Search(len(references), func(i int) bool { return references[i].table > *table })]
	}
	countThrough := func(index uint64) int {
		return sort.Search(len(references), func(i int) bool { return c.writes[references[i].offset].index > index })
	}
	if lastIndex < c.last.Index {
		references = references[:countThrough(lastIndex)]
	}
	if afterIndex >= c.firstIndex {
		references = references[countThrough(afterIndex):]
	}
	return references
}

// findLastNamedIndex returns the index up to which every write after afterIndex is of a table below nextTable.
func (c *chunk) findLastNamedIndex(afterIndex uint64, nextTable api.TableID) uint64 {
	lastIndex := c.last.Index
	for i := len(c.tableReferences) - 1; i >= 0 && c.tableReferences[i].table >= nextTable; i-- {
		if index := c.writes[c.tableReferences[i].offset].index; index > afterIndex {
			lastIndex = min(lastIndex, index-1)
		}
	}
	return lastIndex
}

// findTime returns the time of the first frame that has one and ends after afterIndex, or 0.
func (c *chunk) findTime(afterIndex uint64) (unixMillis int64) {
	for _, frame := range c.frames {
		if frame.lastIndex > afterIndex && frame.unixMillis != 0 {
			return frame.unixMillis
		}
	}
	return 0
}

// loadRow decompresses write, which belongs to c, for the first consumer that needs it.
func (f *Feed) loadRow(c *chunk, write *effectiveWrite) (*sharedRow, error) {
	if row := write.row.Load(); row != nil {
		return row, nil
	}
	write.rowMutex.Lock()
	defer write.rowMutex.Unlock()
	if row := write.row.Load(); row != nil {
		return row, nil
	}
	row := &sharedRow{key: bytes.Clone(write.Key)}
	switch value, err := f.cluster.DecodeValue(write.Value); {
	case err == nil && (storedvalue.IsCompressed(write.Value) || len(value) > c.byteCount/2):
		row.value = value
	case err == nil:
		row.value = bytes.Clone(value)
	case err.Code == api.CodeErr:
		row.errorText = err.Message // The entry never changes, so an error would stop every consumer for good.
	default:
		return nil, err
	}
	write.row.Store(row)
	f.cache.addRowBytes(c, len(row.key)+len(row.value))
	return row, nil
}
