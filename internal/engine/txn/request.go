package txn

import (
	"errors"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/engine/storeread"
	"github.com/tervola/quorate/internal/engine/txn/evaluate"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

// requestState says how far a request has come. Only the state machine changes it, once the batch is open.
//
//	                         stateUnconfirmed
//	                           ↑         ↓
//	stateReading ───────> stateReady ────┴──> stateSequenced or stateDiscarded
//	                         ↑    ↓
//	                      stateEditing
//
// Batch.Abandon moves a request from any state to stateDiscarded. The constants are in this order, so that one
// comparison tells whether a read remains, or whether the state is final.
type requestState uint8

const (
	// stateReading means that a worker reads for the request, or is about to.
	stateReading requestState = iota
	// stateEditing means that a write waits for a reservation or for its edits (edits.go). It has changed nothing so far.
	stateEditing
	// stateReady means that no read remains. The request waits at most for the earlier ones of its session.
	stateReady
	// stateUnconfirmed means that a write waits in Queue.unconfirmed for a round. It has changed nothing so far.
	stateUnconfirmed
	// stateSequenced means that the request has its response, or that the commit tracker will send it.
	stateSequenced
	// stateDiscarded means that the request has had no effect, and gets no response from the sequencer.
	stateDiscarded
)

func (s requestState) isReading() bool { return s < stateReady }

func (s requestState) isFinal() bool { return s >= stateSequenced }

// prefetchedRequest is a request with the results of its reads.
type prefetchedRequest struct {
	*api.Request
	batch *Batch
	// While a worker reads for the request, the state machine uses only the fields up to nextInSession.
	state requestState
	// isFirstInSession says that the request waits in a Queue for its own reads alone.
	isFirstInSession bool
	// isInJob says that the request is assigned to a worker.
	isInJob bool
	// memory is nil, or covers the results of stage 1 (edit_memory.go), or waits for a large read.
	memory *fairshare.Reservation
	// reservation is nil unless the request has been in stateEditing.
	reservation   *reservation
	nextInSession *prefetchedRequest

	// keys has one element per operation, or one for a read.
	keys []evaluate.Key
	// owner has chosen the ID. key is their deriveSaltedKey, and keyHash its hash.
	owner   metadata.UserIdentity
	key     api.RequestID
	keyHash uint64
	// pending has the entry of a write, which the evaluation of transaction completes.
	pending     *pendingWrite
	transaction evaluate.Transaction
	checks      catalogChecks
	// requiredByteLimit is positive for a read that is to be deferred, because its reply exceeds ReplyByteLimit.
	requiredByteLimit int
	// needsRecord says that record and lostRows have yet to be read.
	needsRecord bool
	// needsOwners says that Prepare has left only the reads of unique entries.
	needsOwners bool
	// record is immutable, and absentRecord unless a read has found one.
	record   *storage.RequestRecord
	lostRows []lostRow
	// query is set for a request that reads more than keys and its record.
	*query
}

// absentRecord is shared by the requests with a new ID, so that the sequencer finds it in its cache.
var absentRecord = new(storage.RequestRecord)

// query holds the reads of a RANGE or a QUERY, or of a request that names a position, a snapshot, a tombstone or lost IDs.
type query struct {
	// tables is zero if the batch's catalog has not resolved those of a read.
	tables storeread.Tables
	// spareCount allows for the rows that unapplied deletes may remove from page.
	spareCount int
	page       storeread.Page
	// storedAnswer may be nil.
	storedAnswer *storedAnswer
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
	// reportedIDs holds the other reads for the listed IDs.
	reportedIDs map[api.RequestID]reportedID
	// reportCatalog has the users of the listed IDs.
	reportCatalog *catalog
}

func (r *prefetchedRequest) planReads(c *catalog) {
	r.record = absentRecord
	if r.ID != (api.RequestID{}) {
		r.owner = c.state.FindUserIdentity(r.GetIDOwner())
		r.key = deriveSaltedKey(r.Request, r.owner)
		r.needsRecord = true
	}
	if r.Kind != api.KindGet {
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
	key.Table = c.findID(r.Table)
	if r.Kind == api.KindGet && r.Consistency != api.AtSnapshot {
		key.Hash = c.seed.hashKey(key.Table, r.Key)
		key.NeedsValue = key.Table != 0
	}
	if r.Kind.IsPage() || r.Consistency == api.AtSnapshot || r.namesPosition() {
		r.query = new(query)
		if t := c.byID[key.Table]; t != nil {
			r.tables, _ = storeread.ResolveTables(c.state, t.Table, r.Request) // The sequencer reports the error.
		}
	}
}

func (r *prefetchedRequest) namesPosition() bool {
	return r.Kind == api.KindAwait || r.Consistency == api.After
}

func (r *prefetchedRequest) planOperations(c *catalog) {
	for i := range r.Operations {
		operation, key := &r.Operations[i], &r.keys[i]
		key.Table = c.findID(operation.Table)
		key.Hash = c.seed.hashKey(key.Table, operation.Key)
		if operation.ReadsTombstone() && r.query == nil {
			r.query = new(query)
		}
	}
	r.planWrites()
	r.setIndexes(c, false)
}

// markReadyIfRead ends the reading of a request whose batch is not open yet, if no read remains.
func (r *prefetchedRequest) markReadyIfRead() {
	if r.query == nil && !r.needsRecord && r.countUnreadKeys() == 0 {
		r.state = stateReady
	}
}

// finishSequencing frees what the request has fetched or reserved. Its batch may wait for another request, and the
// gateway then no longer counts this one's reply byte limit.
func (r *prefetchedRequest) finishSequencing() {
	r.batch.sequencedCount++
	r.releaseReservation()
	r.releaseMemory()
	if r.Kind.IsRead() {
		r.keys[0].Value.Data = nil
		r.query = nil
	}
}

func (r *prefetchedRequest) countUnreadKeys() (count int) {
	for i := range r.keys {
		if r.keys[i].NeedsValue {
			count++
		}
	}
	return count
}

// describeRead returns the name of r.keys[offset], and what the request needs of its row.
func (r *prefetchedRequest) describeRead(offset int) (name []byte, options storedvalue.ReadOptions) {
	if r.Kind == api.KindGet {
		return r.Key, forward.NewReadOptions(r.Request)
	}
	return r.Operations[offset].Key, r.transaction.GetReadOptions(offset)
}

// setValue completes the read of key, which belongs to r.
func (r *prefetchedRequest) setValue(key *evaluate.Key, value storedvalue.Value) {
	key.NeedsValue = false
	if r.Kind == api.KindGet {
		stored := api.Response{Value: value.Data}
		r.requiredByteLimit = max(forward.FindValueByteLimit(&value), forward.FindRequiredByteLimit(r.Request, &stored))
	}
	if r.requiredByteLimit == 0 {
		key.Value = value
	}
}

func (r *prefetchedRequest) setRecord(record storage.RequestRecord) {
	r.record = absentRecord
	if record.Found {
		r.record = new(record)
	}
}

// readRecord reads the record and the lost rows, if r still needs them. source has only Spilled or MemoryOnly set. With
// the latter, they remain unread unless memory serves them all.
func readRecord(store storage.Store, r *prefetchedRequest, source storedvalue.ReadOptions) error {
	if !r.needsRecord {
		return nil
	}
	record, err := store.GetRequest(storage.RequestQuery{
		Key: r.key, LegacyKey: r.ID, Fingerprint: r.Fingerprint, MemoryOnly: source.MemoryOnly,
	})
	if err == nil {
		err = readLostRows(store, r, source)
	}
	if errors.Is(err, storage.ErrNotInMemory) {
		return nil
	}
	if err == nil {
		r.setRecord(record)
		r.needsRecord = false
	}
	return err
}
