package kvstore

import (
	"cmp"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tervola/quorate/internal/base/cpucache"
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
		for i := 0; i < len(reads) && err == nil; i++ {
			read := &reads[i]
			read.Value, err = s.readRowWithSpill(encodeTableKey(prefixRow, read.Table, read.Key), read.Options)
		}
		return err
	})
}

// coldRead is a read that memory may be unable to answer.
type coldRead struct {
	key     []byte
	hash    uint64
	options storedvalue.ReadOptions
	value   *storedvalue.Value
}

// readRow consults the write buffer, the filter and the caches, and then the disk.
func (w *writeBuffer) readRow(key []byte, options storedvalue.ReadOptions) (storedvalue.Value, error) {
	hash, epoch := hashKey(key), w.cache.epoch.Load()
	value, err := w.readRowInMemory(hash, key, options)
	if options.MemoryOnly || !errors.Is(err, storage.ErrNotInMemory) {
		return value, err
	}
	var loaded storedvalue.Value // It escapes to the heap, which value must not.
	err = w.loadRows(epoch, []coldRead{{key, hash, options, &loaded}})
	return loaded, err
}

func (w *writeBuffer) readRows(reads []storage.RowRead) (err error) {
	epoch, encoded := w.cache.epoch.Load(), encodeReads(reads)
	cold := encoded[:0]
	for chunk := range slices.Chunk(encoded, prefetchCount) {
		w.prefetchRows(chunk)
		for _, read := range chunk {
			*read.value, err = w.readRowInMemory(read.hash, read.key, read.options)
			if !read.options.MemoryOnly && errors.Is(err, storage.ErrNotInMemory) {
				cold = append(cold, read)
			} else if err != nil {
				return err
			}
		}
	}
	return w.loadRows(epoch, cold)
}

func encodeReads(reads []storage.RowRead) []coldRead {
	byteCount := 0
	for i := range reads {
		byteCount += tablePrefixBytes + len(reads[i].Key)
	}
	encoded, keys := make([]coldRead, len(reads)), make([]byte, 0, byteCount)
	for i := range reads {
		read, start := &reads[i], len(keys)
		keys = appendTableKey(keys, prefixRow, read.Table, read.Key)
		key := slices.Clip(keys[start:])
		encoded[i] = coldRead{key, hashKey(key), read.Options, &read.Value}
	}
	return encoded
}

// prefetchRows overlaps the first cache miss in each structure that readRowInMemory consults.
func (w *writeBuffer) prefetchRows(reads []coldRead) {
	for _, current := range w.view.Load().listGenerations() {
		table := *current.index.table.Load()
		for i := range reads {
			cpucache.Prefetch(&table[scaleHash(reads[i].hash&indexTagMask, len(table))])
		}
	}
	filter := w.filter.complete.Load()
	for i := range reads {
		if filter != nil {
			word, _ := filter.findBits(reads[i].hash)
			cpucache.Prefetch(word)
		}
		w.cache.prefetchRow(reads[i].hash, reads[i].key)
	}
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
func (w *writeBuffer) loadRows(epoch uint64, reads []coldRead) error {
	if len(reads) == 0 {
		return nil
	}
	finishRead := func(offset int, row []byte) (err error) {
		read := &reads[offset]
		w.cache.addRow(epoch, read.hash, read.key, row)
		*read.value, err = copyRow(row, read.options)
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
