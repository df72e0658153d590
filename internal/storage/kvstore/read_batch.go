package kvstore

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/valuelog"
)

// GetRows implements storage.Store.
func (s *Store) GetRows(reads []storage.RowRead) error {
	return s.useDatabase(func() (err error) {
		if buffer, isOnDisk := s.database.(*writeBuffer); isOnDisk && s.spill == nil {
			return buffer.readRows(reads)
		}
		for i := range reads {
			read := &reads[i]
			read.Value, err = s.readRowWithSpill(encodeTableKey(prefixRow, read.Table, read.Key), read.Options)
			if read.IsNotInMemory = errors.Is(err, storage.ErrNotInMemory); err != nil && !read.IsNotInMemory {
				return err
			}
		}
		return nil
	})
}

// readRow consults the write buffer, the filter and the caches, and then the disk.
func (w *writeBuffer) readRow(key []byte, options storedvalue.ReadOptions) (storedvalue.Value, error) {
	epoch, reads := w.cache.epoch.Load(), [...]rowLookup{{key: key, hash: hashKey(key), options: options}}
	if err := w.readFromMemory(reads[:], nil); err != nil || reads[0].isRead {
		return reads[0].value, err
	}
	if options.MemoryOnly {
		return storedvalue.Value{}, storage.ErrNotInMemory
	}
	cold := reads[0] // It escapes to the heap, which reads must not.
	err := w.loadRows(epoch, []*rowLookup{&cold})
	return cold.value, err
}

// readScratch is the memory of one readRows.
type readScratch struct {
	reads        []rowLookup
	cold         []*rowLookup
	keys, shared []byte
}

var readScratchPool = sync.Pool{New: func() any { return new(readScratch) }}

func (w *writeBuffer) readRows(reads []storage.RowRead) error {
	epoch, scratch := w.cache.epoch.Load(), readScratchPool.Get().(*readScratch)
	defer scratch.release()
	for i := range reads {
		start := len(scratch.keys)
		scratch.keys = appendTableKey(scratch.keys, prefixRow, reads[i].Table, reads[i].Key)
		key := slices.Clip(scratch.keys[start:])
		scratch.reads = append(scratch.reads, rowLookup{key: key, hash: hashKey(key), options: reads[i].Options})
	}
	for chunk := range slices.Chunk(scratch.reads, prefetchCount) {
		scratch.shared = scratch.shared[:0]
		if err := w.readFromMemory(chunk, &scratch.shared); err != nil {
			return err
		}
		shared := append([]byte{}, scratch.shared...)
		for i := range chunk {
			if read := &chunk[i]; read.isShared {
				read.value.Data, shared = shared[:read.sharedBytes:read.sharedBytes], shared[read.sharedBytes:]
			}
		}
	}
	for i := range reads {
		read := &scratch.reads[i]
		if reads[i].IsNotInMemory = !read.isRead && read.options.MemoryOnly; !read.isRead && !read.options.MemoryOnly {
			scratch.cold = append(scratch.cold, read)
		}
	}
	err := w.loadRows(epoch, scratch.cold)
	for i := range reads {
		reads[i].Value = scratch.reads[i].value
	}
	return err
}

func (s *readScratch) release() {
	clear(s.reads)
	clear(s.cold)
	s.reads, s.cold, s.keys = s.reads[:0], s.cold[:0], s.keys[:0]
	readScratchPool.Put(s)
}

// maxSearcherCount bounds the goroutines of all batches together. A disk needs no more to be busy, and hundreds would queue
// for the locks of Pebble's block cache and for the processors, ahead of the node's other work.
const maxSearcherCount = 32

// loadRows reads together the rows that the record index knows, and asks Pebble for the others meanwhile. It caches all.
// The caller loaded the cache's epoch before it searched the write buffer.
//
// A search of Pebble makes up to three disk reads in series, and cannot start one without waiting for it. So the searches
// have a goroutine each, and a batch takes about as long however few of its rows have a slot. The caller makes the first,
// which is usually the only one, because growing a new goroutine's stack adds a quarter to its CPU time.
func (w *writeBuffer) loadRows(epoch uint64, reads []*rowLookup) error {
	if len(reads) == 0 {
		return nil
	}
	finishRead := func(offset int, row []byte) (err error) {
		read := reads[offset]
		w.cache.addRow(epoch, read.hash, read.key, row)
		read.value, err = copyRow(row, read.options)
		return err
	}
	searchPebble := func(offset int) error {
		w.unindexedReadCount.Add(1)
		return w.base.get(reads[offset].key, func(row []byte) error { return finishRead(offset, row) })
	}
	var searchers errgroup.Group
	var ownOffsets []int
	lookups := make([]valuelog.Lookup, len(reads))
	for i, read := range reads {
		lookups[i] = valuelog.Lookup{ID: w.filter.records.findRecord(read.hash, read.key, w.separated.log), Key: read.key}
		switch {
		case lookups[i].ID != 0:
		case len(ownOffsets) == 0 || !w.searchers.TryAcquire(1):
			ownOffsets = append(ownOffsets, i)
		default:
			searchers.Go(func() error {
				defer w.searchers.Release(1)
				return searchPebble(i)
			})
		}
	}
	err := w.separated.readRecords(lookups, finishRead)
	for i := range reads {
		if lookups[i].ID != 0 && !reads[i].value.Found { // The slot was another key's.
			ownOffsets = append(ownOffsets, i)
		}
	}
	for i := 0; i < len(ownOffsets) && err == nil; i++ {
		err = searchPebble(ownOffsets[i])
	}
	return cmp.Or(err, searchers.Wait())
}
