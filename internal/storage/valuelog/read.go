package valuelog

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/tervola/quorate/internal/storage/diskio"
)

// A batch of reads ends at any of these bounds.
const (
	maxBatchCount = 64
	maxBatchBytes = maxBatchCount * pageBytes
	// maxUnkeptCount bounds the descriptors that a reader holds for files that do not stay open.
	maxUnkeptCount = 4
)

// A point read learns of a large record only here, after its caller has reserved memory for a small one. So the batches of
// point reads above largeBatchBytes share maxLargeReadBytes, which keeps a disk busy.
const largeBatchBytes, maxLargeReadBytes = maxBatchBytes + maxBatchBytes/2, 16 << 20

// file is a finished file.
type file struct {
	fileInfo
	// useMutex is held for reading during each use. A rewrite locks it for good once it has replaced the file, which
	// makes it, and not the last reader, wait and delete.
	useMutex sync.RWMutex
	// index is nil from Open until LoadIndexes or the first read, which also sets handle.
	index  atomic.Pointer[loadedIndex]
	handle atomic.Pointer[vfs.File]
}

// acquireFile returns the file for id with its useMutex held for reading, or nil.
func (l *Log) acquireFile(id uint64) *file {
	for {
		files := *l.files.Load()
		offset := findFile(files, id)
		if offset == len(files) || id < FirstID {
			return nil
		}
		if files[offset].useMutex.TryRLock() {
			return files[offset]
		}
	}
}

// Lookup selects the record that has both ID and Key.
type Lookup struct {
	ID  uint64
	Key []byte
}

// readBatch holds the blocks that one call of diskio.ReadBatch reads.
type readBatch struct {
	// cache is nil except in a scan.
	cache   *scanCache
	records []batchRecord
	// blocks and reads have corresponding elements. memory has their byteCount bytes.
	blocks    []batchBlock
	reads     []diskio.Read
	memory    []byte
	byteCount int
	// largeMemory, if set, is from largeMemoryPool, and has those bytes instead.
	largeMemory *[]byte
	// cachedValues holds the values that cache had.
	cachedValues []byte
	// acquired and unkept are released after the reads.
	acquired []*file
	unkept   []vfs.File
	// descriptorCount are held of descriptorShares.blockReads. That is len(unkept), or one more.
	descriptorCount int
}

// batchRecord is a lookup whose record is in the block at blockOffset if it exists. For -1, it has cachedValue.
type batchRecord struct {
	lookupOffset, blockOffset int
	cachedValue               []byte
}

type batchBlock struct {
	file     *file
	location blockLocation
}

var batchPool = sync.Pool{New: func() any { return new(readBatch) }}

// largeMemoryPool serves the batches with a large record. Their memory would otherwise spread to every batch of batchPool,
// which the reads of small records keep alive.
var largeMemoryPool = sync.Pool{New: func() any { return new([]byte) }}

// ReadRecords visits, in order, the value of each lookup whose record exists, until visit returns an error. offset is
// that of the lookup, and value is valid only during the call. The reads of several lookups run in parallel. visit must not
// read the log.
func (l *Log) ReadRecords(lookups []Lookup, visit func(offset int, value []byte) error) error {
	return l.readRecords(nil, l.largeReads, lookups, visit)
}

// ScanRecords is ReadRecords for a part of a scan in key order, which later calls may continue.
func (l *Log) ScanRecords(lookups []Lookup, visit func(offset int, value []byte) error) error {
	return l.readRecords(l.getScanCache(), nil, lookups, visit)
}

func (l *Log) readRecords(
	cache *scanCache, largeReads *semaphore.Weighted, lookups []Lookup, visit func(offset int, value []byte) error,
) (err error) {
	batch := batchPool.Get().(*readBatch)
	defer batchPool.Put(batch)
	batch.cache = cache
	for next := 0; next < len(lookups) && err == nil; {
		batch.records, batch.blocks, batch.reads = batch.records[:0], batch.blocks[:0], batch.reads[:0]
		batch.byteCount, batch.cachedValues = 0, batch.cachedValues[:0]
		for ; next < len(lookups) && !batch.isFull() && err == nil && l.reserveDescriptor(batch); next++ {
			err = l.planRead(batch, next, lookups[next])
		}
		var heldBytes int64
		if largeReads != nil && batch.byteCount > largeBatchBytes {
			heldBytes = min(int64(batch.byteCount), maxLargeReadBytes)
			_ = largeReads.Acquire(context.Background(), heldBytes) // It fails only when its context ends.
		}
		if err == nil {
			batch.readBlocks()
		}
		if err = errors.Join(err, l.releaseFiles(batch)); err == nil {
			err = batch.visitRecords(lookups, visit)
		}
		if batch.releaseLargeMemory(); heldBytes > 0 {
			largeReads.Release(heldBytes)
		}
	}
	return err
}

// planRead adds the lookup at offset to the batch, and its block unless the batch or the cache has that.
func (l *Log) planRead(batch *readBatch, offset int, lookup Lookup) error {
	source := l.acquireFile(lookup.ID)
	if source == nil {
		return nil
	}
	batch.acquired = append(batch.acquired, source)
	location, isFound, err := l.locateRecord(source, lookup.ID)
	if !isFound {
		return err
	}
	valueStart := len(batch.cachedValues)
	if batch.cachedValues, isFound = batch.cache.appendValue(batch.cachedValues, source.getID(), location, lookup); isFound {
		batch.records = append(batch.records, batchRecord{offset, -1, batch.cachedValues[valueStart:]})
		return nil
	}
	blockOffset := slices.Index(batch.blocks, batchBlock{source, location})
	if blockOffset < 0 {
		handle, err := l.openForBatch(batch, source)
		if err != nil {
			return err
		}
		blockOffset = len(batch.blocks)
		batch.blocks = append(batch.blocks, batchBlock{source, location})
		batch.reads = append(batch.reads, diskio.Read{File: handle, Offset: location.start})
		batch.byteCount += int(location.end - location.start)
	}
	batch.records = append(batch.records, batchRecord{lookupOffset: offset, blockOffset: blockOffset})
	return nil
}

func (b *readBatch) isFull() bool {
	return len(b.reads) >= maxBatchCount || b.byteCount+len(b.cachedValues) >= maxBatchBytes
}

// readBlocks leaves each of reads with an error, or with the result of verifyBlock as its buffer.
func (b *readBatch) readBlocks() {
	memory := &b.memory
	if b.byteCount > largeBatchBytes {
		b.largeMemory = largeMemoryPool.Get().(*[]byte)
		memory = b.largeMemory
	}
	*memory = slices.Grow((*memory)[:0], b.byteCount)
	unused := (*memory)[:b.byteCount]
	for i, block := range b.blocks {
		size := block.location.end - block.location.start
		b.reads[i].Buffer, unused = unused[:size], unused[size:]
	}
	diskio.ReadBatch(b.reads)
	for i, block := range b.blocks {
		read := &b.reads[i]
		if read.Err == nil {
			read.Buffer, read.Err = block.file.verifyBlock(block.location, read.Buffer)
		}
		if read.Err == nil && b.cache.addBlock(block.file.getID(), block.location, read.Buffer) {
			_ = read.File.Prefetch(block.location.end, getReadaheadBytes(block.location)) // A read reports the error.
		}
	}
}

func (b *readBatch) releaseLargeMemory() {
	if b.largeMemory != nil {
		clear(b.reads)
		largeMemoryPool.Put(b.largeMemory)
		b.largeMemory = nil
	}
}

func (l *Log) releaseFiles(b *readBatch) (err error) {
	for _, handle := range b.unkept {
		err = errors.Join(err, handle.Close())
	}
	for _, source := range b.acquired {
		source.useMutex.RUnlock()
	}
	if b.descriptorCount > 0 {
		l.descriptors.blockReads.Release(int64(b.descriptorCount))
	}
	b.acquired, b.unkept, b.descriptorCount = b.acquired[:0], b.unkept[:0], 0
	return err
}

func (b *readBatch) visitRecords(lookups []Lookup, visit func(offset int, value []byte) error) error {
	for _, planned := range b.records {
		value := planned.cachedValue
		if planned.blockOffset >= 0 {
			read := &b.reads[planned.blockOffset]
			if read.Err != nil {
				return read.Err
			}
			reader := newBlockReader(b.blocks[planned.blockOffset].location, read.Buffer)
			if !reader.findRecord(lookups[planned.lookupOffset]) {
				continue
			}
			value = reader.value
		}
		if err := visit(planned.lookupOffset, value); err != nil {
			return err
		}
	}
	return nil
}

// scanFile verifies every byte of a file, and visits its records until visit returns an error. visit may be nil.
func scanFile(fs vfs.FS, path string, info *fileInfo, visit func(*record) error) (err error) {
	source, err := fs.Open(path, vfs.SequentialReadsOption)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	encoded, err := info.readEntries(source)
	index := decodeEntries(encoded)
	// window holds the bytes of the file from windowStart on.
	var window []byte
	var windowStart int64
	var reader blockReader // It escapes, so as a loop variable it would be allocated for each record.
	for i := 0; i < len(index) && err == nil; i++ {
		location := info.locateBlock(index, i)
		if location.end > windowStart+int64(len(window)) {
			windowStart = location.start
			size := int(max(min(diskio.StepBytes, info.byteCount-windowStart), location.end-windowStart))
			window = slices.Grow(window[:0], size)[:size]
			if _, err := source.ReadAt(window, windowStart); err != nil {
				return err
			}
		}
		var data []byte
		data, err = info.verifyBlock(location, window[location.start-windowStart:location.end-windowStart])
		for reader = newBlockReader(location, data); err == nil && visit != nil && reader.readNext(); {
			err = visit(&reader.record)
		}
	}
	return err
}

// VerifyFile checks every checksum of the log's file at path.
func VerifyFile(fs vfs.FS, path string) error {
	info, isValid := parseName(fs.PathBase(path))
	if !isValid {
		return nil
	}
	return scanFile(fs, path, &info, nil)
}
