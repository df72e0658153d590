package valuelog

import (
	"hash/maphash"
	"sync"
)

// Each Appender gets its records in key order, and a rewrite keeps the order. So the log consists of sorted runs, and a scan
// in key order merges them: it jumps between the runs, but reads each one sequentially. scanCache keeps the current block
// of each run, and starts the kernel's readahead for it. A scan then makes one system call and one checksum for each block
// instead of each record, and the disk reads whole windows. See journal/value-log-scans.md.
//
// The cache does not know the runs. All blocks of one window of a file share a set, where a block replaces its
// predecessor. So a run takes about one slot, and concurrent scans need no state of their own.

const (
	// windowBytes is also the distance of the readahead. A scan needs about twice that in the page cache for each run.
	windowBytes = 32 << 10
	slotsPerSet = 4
)

// fileID identifies a file without keeping its index in memory.
type fileID struct {
	first      uint64
	generation int
}

func (f *fileInfo) getID() fileID { return fileID{f.first, f.generation} }

type scanCache struct {
	sets []cacheSet
	seed maphash.Seed
}

type cacheSet struct {
	mutex sync.Mutex
	// memory has a page for each slot.
	memory   []byte
	useCount uint64
	slots    [slotsPerSet]cacheSlot
}

type cacheSlot struct {
	file     fileID
	location blockLocation
	// lastUse is the set's useCount at that time.
	lastUse uint64
	// data is the verified block. It is empty if the block exceeds a page, and the slot only follows its run.
	data []byte
	// reader is at the record of the last read, or before the first.
	reader       blockReader
	isPrefetched bool
}

// newScanCache returns nil if memory is too small for one set.
func newScanCache(memory []byte) *scanCache {
	const setBytes = slotsPerSet * pageBytes
	if len(memory) < setBytes {
		return nil
	}
	created := &scanCache{sets: make([]cacheSet, len(memory)/setBytes), seed: maphash.MakeSeed()}
	for i := range created.sets {
		created.sets[i].memory = memory[i*setBytes:][:setBytes]
	}
	return created
}

func (c *scanCache) lockSet(file fileID, location blockLocation) *cacheSet {
	hash := maphash.Comparable(c.seed, file.first<<20^uint64(location.start/windowBytes))
	set := &c.sets[hash%uint64(len(c.sets))]
	set.mutex.Lock()
	set.useCount++
	return set
}

// appendValue appends the value of lookup to buffer if its block is cached and has the record. c may be nil.
func (c *scanCache) appendValue(buffer []byte, file fileID, location blockLocation, lookup Lookup) (_ []byte, isFound bool) {
	if c == nil {
		return buffer, false
	}
	set := c.lockSet(file, location)
	defer set.mutex.Unlock()
	for i := range set.slots {
		slot := &set.slots[i]
		if slot.location != location || slot.file != file || len(slot.data) == 0 {
			continue
		}
		if slot.lastUse = set.useCount; slot.reader.id >= lookup.ID {
			slot.reader = newBlockReader(location, slot.data)
		}
		if slot.reader.findRecord(lookup) {
			return append(buffer, slot.reader.value...), true
		}
	}
	return buffer, false
}

// addBlock copies data, which is verified. It reports whether the block is the first in its window to continue a run.
// c may be nil.
func (c *scanCache) addBlock(file fileID, location blockLocation, data []byte) (needsReadahead bool) {
	if c == nil {
		return false
	}
	set := c.lockSet(file, location)
	defer set.mutex.Unlock()
	replaced, isSequential := 0, false
	for i := range set.slots {
		// A scan skips the blocks of garbage.
		gapBytes := location.start - set.slots[i].location.end
		if isSequential = set.slots[i].file == file && gapBytes >= 0 && gapBytes <= pageBytes; isSequential {
			replaced = i
			break
		} else if set.slots[i].lastUse < set.slots[replaced].lastUse {
			replaced = i
		}
	}
	slot := &set.slots[replaced]
	needsReadahead = isSequential && !slot.isPrefetched
	*slot = cacheSlot{file: file, location: location, lastUse: set.useCount, isPrefetched: isSequential}
	if len(data) <= pageBytes {
		slot.data = append(set.memory[replaced*pageBytes:][:0], data...)
		slot.reader = newBlockReader(location, slot.data)
	}
	return needsReadahead
}

// getReadaheadBytes returns the distance from location's end to that of the next window.
func getReadaheadBytes(location blockLocation) int64 { return 2*windowBytes - location.end%windowBytes }
