package valuelog

import (
	"context"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"
)

// A file's index takes 0.17% of its size in memory, which is 1.7 GB for a log of 1 TB. Evicting whole indexes would not bound that
// usefully: reads are spread over all files, so each miss would load a megabyte for one record. Instead, a file that
// finds Options.MaxIndexBytes in use keeps one entry of each group, and a lookup reads its group from the file. The page
// cache then holds as many groups as there is room for.

// entriesPerGroup makes a group 1 KiB.
const entriesPerGroup = 128

// loadedIndex is what memory holds of a file's index: either entries or groups.
type loadedIndex struct {
	entries    packedEntries
	groups     []entryGroup
	blockCount int
}

// entryGroup has the first idOffset of a group, and the checksum of the bytes that locateGroup selects.
type entryGroup struct{ idOffset, checksum uint32 }

// locateGroup returns the bytes of a group within the encoded entries. They include the preceding entry, whose end is the
// start of the group's first block.
func (x *loadedIndex) locateGroup(offset int) (start, end int) {
	return entryBytes * max(offset*entriesPerGroup-1, 0), entryBytes * min((offset+1)*entriesPerGroup, x.blockCount)
}

// setIndex takes the verified, encoded entries of f, unless it has an index already.
func (l *Log) setIndex(f *file, encoded []byte) {
	index := &loadedIndex{entries: packEntries(decodeEntries(encoded)), blockCount: len(encoded) / entryBytes}
	if l.indexBytes.Add(index.entries.getSize()) > l.options.MaxIndexBytes {
		l.releaseIndex(index)
		index.entries = packedEntries{}
		for first := 0; first < index.blockCount; first += entriesPerGroup {
			start, end := index.locateGroup(len(index.groups))
			checksum := uint32(xxh3.Hash(encoded[start:end]))
			index.groups = append(index.groups, entryGroup{decodeEntry(encoded, first).idOffset, checksum})
		}
	}
	if !f.index.CompareAndSwap(nil, index) {
		l.releaseIndex(index)
	}
}

// releaseIndex accepts nil.
func (l *Log) releaseIndex(index *loadedIndex) {
	if index != nil {
		l.indexBytes.Add(-index.entries.getSize())
	}
}

// GetIndexBytes returns the use of Options.MaxIndexBytes.
func (l *Log) GetIndexBytes() int64 { return l.indexBytes.Load() }

// loadIndex requires f.useMutex for reading.
func (l *Log) loadIndex(f *file) (*loadedIndex, error) {
	if f.index.Load() == nil {
		encoded, err := f.readEntries(fileReader{l, f})
		if err != nil {
			return nil, err
		}
		l.setIndex(f, encoded)
	}
	return f.index.Load(), nil
}

// LoadIndexes loads the index of each file that has none in memory, which its first read would otherwise wait for. It
// starts with the newest, whose records are the most likely to be read.
func (l *Log) LoadIndexes(ctx context.Context) (err error) {
	for _, current := range slices.Backward(*l.files.Load()) {
		if err == nil && ctx.Err() == nil && current.useMutex.TryRLock() {
			_, err = l.loadIndex(current)
			current.useMutex.RUnlock()
		}
	}
	return err
}

// locateRecord returns the only block of f that may hold id, which is in the file's range.
func (l *Log) locateRecord(f *file, id uint64) (location blockLocation, isFound bool, err error) {
	index, err := l.loadIndex(f)
	if err != nil {
		return location, false, err
	}
	groupCount := countAtOrBelow(index.groups, uint32(id-f.first), func(g entryGroup) uint32 { return g.idOffset })
	if groupCount == 0 {
		location, isFound = index.entries.locateRecord(&f.fileInfo, id)
		return location, isFound, nil
	}
	start, end := index.locateGroup(groupCount - 1)
	encoded, fileOffset := make([]byte, end-start), f.getEntriesOffset(int64(index.blockCount))+int64(start)
	if _, err := (fileReader{l, f}).ReadAt(encoded, fileOffset); err != nil {
		return location, false, err
	}
	if uint32(xxh3.Hash(encoded)) != index.groups[groupCount-1].checksum {
		return location, false, f.newDamageError("index", fileOffset)
	}
	entries := decodeEntries(encoded)
	entryCount := countAtOrBelow(entries, uint32(id-f.first), func(e blockEntry) uint32 { return e.idOffset })
	return f.locateBlock(entries, entryCount-1), true, nil
}

// countAtOrBelow searches elements, which ascend by getIDOffset.
func countAtOrBelow[Element any](elements []Element, idOffset uint32, getIDOffset func(Element) uint32) int {
	return sort.Search(len(elements), func(i int) bool { return getIDOffset(elements[i]) > idOffset })
}
