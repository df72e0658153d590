package txn

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/slicepool"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/engine/storeread"
	"github.com/tervola/quorate/internal/storage"
)

// The sequencer is one thread, so it does only what depends on the order of requests. The goroutine that receives a
// batch prepares it: it hashes the keys, checks what follows from the catalog alone, allocates the entries, and makes
// the reads that memory serves. Most requests are then ready, and reach no worker.
//
//	Prepare ──> OpenBatch ──> Queue.Admit ──ready────────────────> sequenced
//	                              └──> hints, or a worker's prefetch ──┘
//
// A read is valid if the overlay holds every write that it may have missed. The overlay keeps those for an open batch,
// but Prepare runs before the sequencer knows the batch. So OpenBatch compares the store's position before the reads
// with what the overlay has evicted, and discards the preparation if there is a gap. See journal/leader-loop.md.

// maxPreparedValueBytes bounds the value that Prepare copies for a GET.
const maxPreparedValueBytes = 16 << 10

// Batch is a group of requests on its way through the sequencer.
type Batch struct {
	// DeferralCount counts the deferrals that the gateway has received. Known repeats the Contact of its last reply.
	DeferralCount uint64
	Known         forward.Known

	requests []prefetchedRequest
	// keys backs the keys of requests.
	keys []prefetchedKey
	// hashes holds the hash of every key and request ID.
	hashes  []uint64
	catalog *catalog
	// readPosition was applied before Prepare made its first read.
	readPosition api.Position
	// missCount is the number of keys that Prepare did not find in memory.
	missCount int

	// The batch's reads see every applied write up to appliedIndex and every spilled one up to storedIndex.
	appliedIndex, storedIndex uint64
	queue                     *Queue
	// The first admittedCount requests have been given to queue.
	admittedCount, sequencedCount int
	// hintWaitCount requests await hints.
	jobCount, hintWaitCount int
	isReleased              bool
}

// Release ends the batch's claim on the overlay.
func (b *Batch) Release() { b.isReleased = true }

var (
	requestPool slicepool.Pool[prefetchedRequest]
	keyPool     slicepool.Pool[prefetchedKey]
	hashPool    slicepool.Pool[uint64]
)

// Recycle lets later batches reuse the memory of b, whose requests have all been sequenced and none abandoned. So
// sequencing must keep no pointer to a prefetchedRequest, an api.Request or an api.Operation.
func (b *Batch) Recycle() {
	requestPool.Put(b.requests)
	keyPool.Put(b.keys)
	hashPool.Put(b.hashes)
	b.requests = nil
	b.keys = nil
	b.hashes = nil
}

// IsReleased reports whether the batch needs no further sequencing.
func (b *Batch) IsReleased() bool { return b.isReleased }

// IsSequenced reports whether the request at offset has been sequenced or discarded. b may be nil.
func (b *Batch) IsSequenced(offset int) bool { return b != nil && b.requests[offset].isSequenced }

type prefetchedRequest struct {
	*api.Request
	batch *Batch
	// isPrefetched says that no read remains. While a worker reads, the state machine uses only the fields up to
	// nextInSession.
	isPrefetched, isSequenced, awaitsHints bool
	// isFirstInSession says that the request waits in a Queue for its own reads alone.
	isFirstInSession bool
	nextInSession    *prefetchedRequest

	// keys has one element per operation, or one for a read.
	keys []prefetchedKey
	// key is Request.DeriveKey, and keyHash its hash.
	key     api.RequestID
	keyHash uint64
	// pending is the entry of a write. Its Writes are final if isStatic is set, and otherwise once it is evaluated.
	pending  *pendingWrite
	isStatic bool
	// isExpiry says that the request is the Expirer's, which logs the value that it deletes.
	isExpiry bool
	checks   catalogChecks
	// isDiscarded follows from Sequencer.DiscardsRevocable.
	isDiscarded bool
	// isUnconfirmed says that the last try to sequence a write has changed nothing, because it needs a round.
	isUnconfirmed bool
	// needsRenewal is set for a write, and requiredByteLimit is positive for a read, that is to be deferred.
	needsRenewal      bool
	requiredByteLimit int
	needsRecord       bool
	record            storage.RequestRecord
	// lostRows are read together with record.
	lostRows []lostRow
	// query is set for a request that reads more than keys and its record.
	*query
}

// query holds the reads of a RANGE, or of a request that names a position, a snapshot, a tombstone or lost IDs.
type query struct {
	// rangeLimit allows for the rows that unapplied deletes may remove.
	rangeLimit int
	rows       []api.Row
	next       []byte
	// mergedIndex and isAborted describe Request.Position.
	mergedIndex uint64
	isAborted   bool
	// awaitedTables holds the tables that the entry there wrote, if needsAwaitedTables is set.
	awaitedTables      []api.TableID
	needsAwaitedTables bool
	// refusal is set if the prefetch exceeded a limit of the user.
	refusal *api.Error
	// snapshotResult answers a read with api.AtSnapshot.
	snapshotResult *storeread.SnapshotResult
	// unrecordedIDs is nil except for a report of lost writes. It holds the listed IDs without an outcome in the store.
	unrecordedIDs map[api.RequestID]bool
}

type prefetchedKey struct {
	hash  uint64
	table api.TableID
	// firstUse is the offset of the transaction's first operation on this key. The remaining fields are used only in
	// that element.
	firstUse int32
	// writeCount is one more than the key's offset in the entry's Writes; 0 if it is not written.
	writeCount int32
	// needsValue says that value has yet to be read, and isCounter that an ADD uses it.
	needsValue, isCounter bool
	value                 storedvalue.Value
	// tombstone is read for a condition that needs it.
	tombstone api.Position
}

// Preparer prepares batches for one state of a Sequencer. It is safe on any goroutine.
type Preparer struct {
	store   storage.Store
	catalog *catalog
}

// GetPreparer returns the Preparer for the last SetState.
func (s *Sequencer) GetPreparer() *Preparer { return &Preparer{s.store, s.catalog} }

// Prepare returns a batch for OpenBatch, or nil if p is nil or a read fails. It does not wait for the disk.
func (p *Preparer) Prepare(requests []api.Request) *Batch {
	if p == nil {
		return nil
	}
	batch := newBatch(requests, p.catalog)
	batch.readPosition = p.store.GetApplied()
	for i := range batch.requests {
		r := &batch.requests[i]
		// The reads of a large transaction would hold back the stream's later batches.
		if r.query != nil || len(r.Operations) > forward.MaxHintedOperations {
			continue
		}
		err := readPoints(p.store, r, storedvalue.ReadOptions{MemoryOnly: true})
		if err != nil {
			return nil // A worker repeats the read, and reports the error.
		}
		missCount := r.countUnreadKeys()
		batch.missCount += missCount
		r.isPrefetched = missCount == 0 && !r.needsRecord
	}
	return batch
}

// OpenBatch makes the overlay keep what the reads of requests may miss, until the result is released. prepared is nil,
// or the result of any Preparer for requests.
func (s *Sequencer) OpenBatch(requests []api.Request, prepared *Batch) *Batch {
	batch, readIndex := prepared, s.getStoredIndex()
	if prepared != nil && s.isCurrent(prepared) {
		readIndex = min(readIndex, prepared.readPosition.Index)
	} else {
		if prepared != nil {
			s.host.CountEvent("preparation_outdated")
		}
		batch = newBatch(requests, s.catalog)
	}
	batch.appliedIndex = min(s.appliedIndex, readIndex)
	batch.storedIndex = readIndex
	// SetApplied looks only at the first batch.
	for i := s.batches.Len() - 1; i >= 0 && s.batches.At(i).storedIndex > readIndex; i-- {
		earlier := s.batches.At(i)
		earlier.appliedIndex = min(earlier.appliedIndex, readIndex)
		earlier.storedIndex = readIndex
	}
	s.batches.PushBack(batch)
	s.ReadLoad.missCount += batch.missCount
	return batch
}

// isCurrent reports whether prepared has this catalog, and whether the overlay holds every write after its reads.
func (s *Sequencer) isCurrent(prepared *Batch) bool {
	isOfEpoch := prepared.catalog == s.catalog && prepared.readPosition.Epoch == s.state.Epoch
	return isOfEpoch && prepared.readPosition.Index >= s.evictedIndex
}

// newBatch does what needs no read of the store.
func newBatch(requests []api.Request, c *catalog) *Batch {
	keyCount := 0
	for i := range requests {
		keyCount += max(len(requests[i].Operations), 1)
	}
	batch := &Batch{requests: requestPool.Get(len(requests)), keys: keyPool.Get(keyCount), catalog: c}
	batch.hashes = hashPool.Get(keyCount + len(requests))[:0]
	keys := batch.keys
	for i := range requests {
		r, count := &batch.requests[i], max(len(requests[i].Operations), 1)
		r.Request = &requests[i]
		r.batch = batch
		r.keys = keys[:count]
		keys = keys[count:]
		r.planReads(c)
		r.checks.evaluate(c, r)
		r.isPrefetched = r.query == nil && !r.needsRecord && r.countUnreadKeys() == 0
		if r.needsRecord {
			batch.hashes = append(batch.hashes, r.keyHash)
		}
		for j := range r.keys {
			batch.hashes = append(batch.hashes, r.keys[j].hash)
		}
	}
	return batch
}

func (r *prefetchedRequest) planReads(c *catalog) {
	if r.ID != (api.RequestID{}) {
		r.key = r.DeriveKey()
		r.needsRecord = true
		r.keyHash = c.seed.hashKey(0, r.key[:])
	}
	if r.Kind == api.KindWrite {
		r.planOperations(c)
	}
	r.planLostRows(c)
	if r.Kind == api.KindWrite {
		return
	}
	key := &r.keys[0]
	key.table = c.findID(r.Table)
	if r.Consistency == api.AtSnapshot {
		r.query = new(query)
		return
	}
	if r.Kind == api.KindGet {
		key.hash = c.seed.hashKey(key.table, r.Key)
		key.needsValue = key.table != 0
	}
	if r.Kind == api.KindRange || r.namesPosition() {
		r.query = new(query)
	}
}

func (r *prefetchedRequest) namesPosition() bool {
	return r.Kind == api.KindAwait || r.Consistency == api.After
}

func (r *prefetchedRequest) planOperations(c *catalog) {
	firstUses := map[uint64]int32{}
	for i := range r.Operations {
		operation, key := &r.Operations[i], &r.keys[i]
		key.table = c.findID(operation.Table)
		key.hash = c.seed.hashKey(key.table, operation.Key)
		key.firstUse = int32(i)
		// Distinct keys with one hash take consecutive slots.
		for slot := key.hash; len(r.Operations) > 1; slot++ {
			first, isTaken := firstUses[slot]
			if !isTaken {
				firstUses[slot] = int32(i)
				break
			}
			if r.keys[first].table == key.table && bytes.Equal(r.Operations[first].Key, operation.Key) {
				key.firstUse = first
				break
			}
		}
		key.needsValue = key.firstUse == int32(i) && key.table != 0 && operation.ReadsKey()
		if operation.Kind == api.OpAdd {
			r.keys[key.firstUse].isCounter = true
		}
		if operation.ReadsTombstone() && r.query == nil {
			r.query = new(query)
		}
	}
	r.planWrites()
}

func (r *prefetchedRequest) countUnreadKeys() (count int) {
	for i := range r.keys {
		if r.keys[i].needsValue {
			count++
		}
	}
	return count
}

func (r *prefetchedRequest) findUnreadKey() *prefetchedKey {
	for i := range r.keys {
		if r.keys[i].needsValue {
			return &r.keys[i]
		}
	}
	return nil
}

// describeRead returns the name of r.keys[offset], and what the request needs of its row.
func (r *prefetchedRequest) describeRead(offset int) (name []byte, options storedvalue.ReadOptions) {
	if r.Kind == api.KindGet {
		return r.Key, forward.NewReadOptions(r.Request)
	}
	if r.isExpiry {
		return r.Operations[offset].Key, storedvalue.ReadOptions{}
	}
	return r.Operations[offset].Key, storedvalue.ReadOptions{VersionOnly: !r.keys[offset].isCounter, CounterOnly: true}
}

// setValue completes the read of key, which belongs to r.
func (r *prefetchedRequest) setValue(key *prefetchedKey, value storedvalue.Value) {
	key.needsValue = false
	if r.Kind == api.KindGet {
		stored := api.Response{Value: value.Data}
		r.requiredByteLimit = max(forward.FindValueByteLimit(&value), forward.FindRequiredByteLimit(r.Request, &stored))
	}
	if r.requiredByteLimit == 0 {
		key.value = value
	}
}

// readPoints reads the record and the keys that r still needs. source has only Spilled or MemoryOnly set. With the
// latter, whatever memory does not serve remains unread.
func readPoints(store storage.Store, r *prefetchedRequest, source storedvalue.ReadOptions) error {
	if r.needsRecord {
		record, err := store.GetRequest(storage.RequestQuery{
			Key: r.key, LegacyKey: r.ID, Fingerprint: r.Fingerprint, MemoryOnly: source.MemoryOnly,
		})
		if err == nil {
			err = readLostRows(store, r, source)
		}
		if err == nil {
			r.record = record
			r.needsRecord = false
		} else if !errors.Is(err, storage.ErrNotInMemory) {
			return err
		}
	}
	for i := range r.keys {
		key := &r.keys[i]
		if !key.needsValue {
			continue
		}
		name, options := r.describeRead(i)
		options.Spilled = source.Spilled
		options.MemoryOnly = source.MemoryOnly
		isLimited := source.MemoryOnly && r.Kind == api.KindGet
		if isLimited {
			options.MaxValueBytes = min(cmp.Or(options.MaxValueBytes, maxPreparedValueBytes), maxPreparedValueBytes)
		}
		value, err := store.Get(key.table, name, options)
		switch {
		case errors.Is(err, storage.ErrNotInMemory) || (isLimited && value.OmittedBytes > 0):
		case err != nil:
			return err
		default:
			r.setValue(key, value)
		}
	}
	return nil
}
