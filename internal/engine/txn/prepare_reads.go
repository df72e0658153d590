package txn

import (
	"cmp"
	"sync"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage"
)

// Prepare reads for a group of requests with each call of the store, which overlaps their cache misses. A request still
// makes its own reads in this order: record, rows, unique entries. See journal/leader-reads.md.

const (
	// maxPreparedValueBytes bounds the value that Prepare copies for a GET.
	maxPreparedValueBytes = 16 << 10
	// maxPreparedOperations is the size of the largest transaction whose keys Prepare reads.
	maxPreparedOperations = 16
	// keysPerGroup bounds the rows that Prepare holds before it has a reservation for them.
	keysPerGroup = 32
)

// readGroup holds requests that Prepare reads for together, and the arguments of their reads.
type readGroup struct {
	requests []*prefetchedRequest
	keyCount int
	ids      []api.RequestID
	reads    []storage.RowRead
}

var readGroupPool = sync.Pool{New: func() any { return new(readGroup) }}

// readFromMemory makes the reads of batch that memory serves, and computes the edits of the requests that need no other.
func (p *Preparer) readFromMemory(batch *Batch) (err error) {
	group := readGroupPool.Get().(*readGroup)
	defer readGroupPool.Put(group)
	for i := 0; i < len(batch.requests) && err == nil; i++ {
		// The reads of a large transaction would hold back the stream's later batches.
		if r := &batch.requests[i]; r.query == nil && len(r.Operations) <= maxPreparedOperations {
			group.requests = append(group.requests, r)
			group.keyCount += len(r.keys)
		}
		if group.keyCount >= keysPerGroup || i == len(batch.requests)-1 {
			err = p.prepareGroup(batch, group)
			clear(group.requests)
			clear(group.reads)
			*group = readGroup{requests: group.requests[:0], ids: group.ids[:0], reads: group.reads[:0]}
		}
	}
	return err
}

func (p *Preparer) prepareGroup(batch *Batch, group *readGroup) error {
	if err := group.readRecords(p.store); err != nil {
		return err
	}
	if err := group.readRows(p.store); err != nil {
		return err
	}
	for _, r := range group.requests {
		if r.markReadyIfRead(); r.state == stateReady {
			p.speculateEdits(r)
		}
		r.memory = p.holdDocuments(r)
	}
	if err := readOwners(p.store, storedvalue.ReadOptions{MemoryOnly: true}, group.requests...); err != nil {
		return err
	}
	for _, r := range group.requests {
		if r.needsOwners {
			r.state = stateReading
		} else if r.state == stateReady {
			r.reserveIndexWrites()
			batch.readyCount++
		}
	}
	return nil
}

func (g *readGroup) readRecords(store storage.Store) error {
	for _, r := range g.requests {
		if r.needsRecord {
			g.ids = append(g.ids, r.key)
		}
	}
	if len(g.ids) > 1 {
		store.PrefetchRequests(g.ids)
	}
	for _, r := range g.requests {
		if err := readRecord(store, r, storedvalue.ReadOptions{MemoryOnly: true}); err != nil {
			return err
		}
	}
	return nil
}

// readRows leaves unread whatever memory does not serve, and the large value of a GET.
func (g *readGroup) readRows(store storage.Store) error {
	for r, offset := range iterateUnreadKeys(g.requests) {
		name, options := r.describeRead(offset)
		options.MemoryOnly = true
		if r.Kind == api.KindGet {
			options.MaxValueBytes = min(cmp.Or(options.MaxValueBytes, maxPreparedValueBytes), maxPreparedValueBytes)
		}
		g.reads = append(g.reads, storage.RowRead{Table: r.keys[offset].Table, Key: name, Options: options})
	}
	if len(g.reads) == 0 {
		return nil
	}
	if err := store.GetRows(g.reads); err != nil {
		return err
	}
	reads := g.reads
	for r, offset := range iterateUnreadKeys(g.requests) {
		if read := &reads[0]; !read.IsNotInMemory && (r.Kind != api.KindGet || read.Value.OmittedBytes == 0) {
			r.setValue(&r.keys[offset], read.Value)
		}
		reads = reads[1:]
	}
	return nil
}
