package txn

import (
	"cmp"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/document"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/engine/txn/evaluate"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/storage"
)

// A write that reads rows as documents has edits (evaluate/documents.go), which take far longer than the rest of its
// sequencing. They are computed in up to three stages, each of which keeps the results whose rows are unchanged:
//
//  1. The goroutine that reads the rows computes the edits speculatively, up to evaluate.MaxSmallWork, unless the
//     rows are hot (hot_rows.go).
//  2. The sequencer compares their rows with the overlay, and repeats the outdated edits itself, up to the same limit.
//     A hot row of a usual size therefore costs no round trip to a worker, and no attempt fails.
//  3. A larger edit takes a reservation, and a worker reads and computes the rest. Until that write is sequenced, later
//     writes of its documents wait, so that they cannot outdate its edits forever.
//
// A request waits only for reservations that were taken before its own, so no wait is circular. Its reply depends only on
// the rows at its position in the log, as always. See journal/documents.md.

const (
	// The edits of one row run in series, at about 80 MiB/s. So maxReservedBytes of rows end well within
	// forward.HoldTimeout. In a longer queue, each write would reach its job just before it timed out.
	maxReservedBytes = 96 << 20
	// A reservation counts as the size of its rows, within these bounds. A job reads no more than the upper one.
	minReservationBytes, maxReservationBytes = 8 << 10, evaluate.MaxWork / 2
	// workPerOperation takes about as long as the sequencing of one operation.
	workPerOperation = 512
)

var errReservationsFull = api.NewOverloadError("this user's share of the leader's queue for writes of large documents is full")

// reservations orders the writes that need stage 3, and those that wait for them.
type reservations struct {
	// last maps the hash of a key to its latest reservation.
	last     map[uint64]*reservation
	rowBytes fairshare.Accounts
	jobs     editJobs
	// hasWoken says that a request has become ready, perhaps in a stream that this pass has already visited.
	hasWoken bool
}

func newReservations() reservations {
	return reservations{
		last: map[uint64]*reservation{}, rowBytes: fairshare.Accounts{Limit: maxReservedBytes, HeadroomDivisor: overlayHeadroomDivisor},
		jobs: editJobs{byUser: map[string]*userEditJobs{}},
	}
}

// reservation belongs to a request that has had to wait. It reserves nothing before hashes is set.
type reservation struct {
	set *reservations
	// request is nil once it is sequenced or discarded.
	request *prefetchedRequest
	hashes  []uint64
	// byteCount counts toward account, which is nil before hashes is set.
	byteCount int
	account   *fairshare.Account
	// blockerCount reservations have this one among their waiters.
	blockerCount int
	waiters      []*reservation
	// isRunning says that a worker computes the edits. It keeps its job, even if the request is abandoned.
	isRunning bool
	// jobUser is nil unless the reservation has a job.
	jobUser *userEditJobs
	// memory is nil, or belongs to the job (edit_memory.go). requiredBytes is its least size after one has proved too small.
	memory        *fairshare.Reservation
	requiredBytes int
}

// speculator runs stage 1. It is safe for concurrent use.
type speculator struct {
	codec    *storedvalue.Codec
	hotRows  *hotRows
	reserver *fairshare.Reserver
}

func (s *Sequencer) getSpeculator() speculator {
	return speculator{s.codec, s.currentRows.hotRows, s.Reserver}
}

// speculateEdits runs outside the state machine, once the rows of r are read. It leaves hot rows to stage 2.
func (s speculator) speculateEdits(r *prefetchedRequest) {
	if r.transaction.HasDocuments() && s.hotRows.hasColdDocument(r) {
		r.transaction.ComputeEdits(s.codec, prefetchedRows{}, evaluate.MaxSmallWork, nil)
	}
}

// prefetchedRows is the evaluate.RowSource of stage 1.
type prefetchedRows struct{}

// GetRow implements evaluate.RowSource.
func (prefetchedRows) GetRow(_ int, key *evaluate.Key, _ int) storedvalue.Value { return key.Value }

// GetTextCache implements evaluate.RowSource.
func (prefetchedRows) GetTextCache() *evaluate.TextCache { return nil }

// currentRows is the evaluate.RowSource of stage 2. It gives no key a row of the overlay and adds no dependency, because the
// request may yet wait, and a write that it has seen may abort meanwhile.
type currentRows struct {
	sequencer *Sequencer
	request   *prefetchedRequest
	texts     evaluate.TextCache
	hotRows   *hotRows
}

// GetTextCache implements evaluate.RowSource.
func (c *currentRows) GetTextCache() *evaluate.TextCache { return &c.texts }

// GetRow implements evaluate.RowSource.
func (c *currentRows) GetRow(offset int, key *evaluate.Key, maxBytes int) storedvalue.Value {
	value, isFound := c.findInOverlay(offset)
	if omittedBytes := key.Value.OmittedBytes; !isFound && omittedBytes > 0 && omittedBytes <= min(maxBytes, maxPreparedValueBytes) {
		c.readOmittedRow(offset, key)
	}
	if !isFound {
		value = key.Value
	}
	c.hotRows.setHot(key.Hash, value.Version != key.Value.Version)
	return value
}

// readOmittedRow spares a job for a small row that the request has not kept. A worker repeats a read that fails.
func (c *currentRows) readOmittedRow(offset int, key *evaluate.Key) {
	s := c.sequencer
	options := storedvalue.ReadOptions{MaxValueBytes: maxPreparedValueBytes, MemoryOnly: true, Spilled: s.getStoredIndex() > s.appliedIndex}
	if value, err := s.store.Get(key.Table, c.request.Operations[offset].Key, options); err == nil {
		key.Value = value
	}
}

func (c *currentRows) findInOverlay(offset int) (value storedvalue.Value, isFound bool) {
	key := &c.request.keys[offset]
	link := c.sequencer.overlay.find(key.Hash, key.Table, c.request.Operations[offset].Key, nil)
	if link == nil {
		return value, false
	}
	return evaluate.NewValue(link.write, link.owner.Version), true
}

// jobRows is the evaluate.RowSource of stage 3. It reads the rows that the prefetch has left out.
type jobRows struct {
	store     storage.Store
	request   *prefetchedRequest
	isSpilled bool
	// overlaid holds, by offset, the rows that the overlay had when the job started.
	overlaid map[int]storedvalue.Value
	err      error
}

// GetRow implements evaluate.RowSource.
func (j *jobRows) GetRow(offset int, key *evaluate.Key, maxBytes int) storedvalue.Value {
	if value, isFound := j.overlaid[offset]; isFound {
		return value
	}
	if omittedBytes := key.Value.OmittedBytes; omittedBytes > 0 && omittedBytes <= maxBytes && j.err == nil {
		options := storedvalue.ReadOptions{MaxValueBytes: maxBytes, Spilled: j.isSpilled}
		key.Value, j.err = j.store.Get(key.Table, j.request.Operations[offset].Key, options)
	}
	return key.Value
}

// GetTextCache implements evaluate.RowSource.
func (*jobRows) GetTextCache() *evaluate.TextCache { return nil }

// completeEdits reports whether r can be evaluated now. Otherwise r is refused, or is in stateEditing and is sequenced
// again later.
func (s *Sequencer) completeEdits(r *prefetchedRequest) (isComplete bool, refusal *api.Error) {
	set, spentWork, hasDocuments := &s.reservations, 0, r.transaction.HasDocuments()
	if isComplete = true; hasDocuments {
		s.currentRows.request = r
		spentWork, isComplete = r.transaction.ComputeEdits(s.codec, &s.currentRows, evaluate.MaxSmallWork, nil)
		s.editWork += spentWork
	}
	switch {
	case isComplete && r.reservation == nil && len(set.last) > 0 && set.waitForWrittenKeys(r):
		r.dropDocuments()
		return false, nil
	case isComplete && (!hasDocuments || s.completeOwners(r)):
		if spentWork > 0 {
			s.host.CountEvent("edit_repeated")
		}
		refusal = r.transaction.FindUncheckedUniqueValue()
		return refusal == nil, refusal
	case !r.reservation.isReserving() && !s.chargeReservation(r):
		return false, errReservationsFull
	}
	r.startWait()
	if set.reserveDocuments(r) && set.jobs.takeJob(r.reservation) && s.reserveJobMemory(r) {
		s.startEditJob(r)
	} else {
		r.dropDocuments()
	}
	return false, nil
}

// chargeReservation reports whether the user of r may reserve its documents.
func (s *Sequencer) chargeReservation(r *prefetchedRequest) (isCharged bool) {
	byteCount := 0
	for i := range r.keys {
		if r.transaction.IsDocumentKey(i) {
			row := s.currentRows.GetRow(i, &r.keys[i], 0)
			byteCount += row.OmittedBytes + storedvalue.GetSize(row.Data)
		}
	}
	byteCount = min(max(byteCount, minReservationBytes), maxReservationBytes)
	account := s.reservations.rowBytes.GetAccount(r.User)
	if !account.HasCapacity(byteCount) {
		return false
	}
	own := s.reservations.getReservation(r)
	own.account, own.byteCount = account, byteCount
	account.Add(byteCount)
	return true
}

func (r *reservation) isReserving() bool { return r != nil && r.hashes != nil }

func (r *prefetchedRequest) startWait() { r.state, r.isFirstInSession = stateEditing, true }

func (s *Sequencer) startEditJob(r *prefetchedRequest) {
	s.host.CountEvent("edit_job_started")
	rows := &jobRows{
		store: s.store, request: r, isSpilled: s.getStoredIndex() > s.appliedIndex, overlaid: map[int]storedvalue.Value{},
	}
	for i := range r.keys {
		if !r.transaction.IsDocumentKey(i) {
			continue
		}
		if value, isFound := s.currentRows.findInOverlay(i); isFound {
			rows.overlaid[i] = value
		}
	}
	codec, own, isComplete := s.codec, r.reservation, false
	meter := &document.Meter{UsedBytes: evaluate.BaseBytes, Reservation: own.memory}
	own.isRunning = true
	r.enterJob()
	host.RunChecked(s.host, host.QueueRead, "read a document", func() error {
		if _, isComplete = r.transaction.ComputeEdits(codec, rows, evaluate.MaxWork, meter); !isComplete {
			r.transaction.DropDocuments()
		}
		return cmp.Or(rows.err, readOwners(rows.store, storedvalue.ReadOptions{Spilled: rows.isSpilled}, r))
	}, func() {
		own.isRunning = false
		if !isComplete {
			s.host.CountEvent("edit_outgrew_memory")
			own.requiredBytes = memoryGrowthFactor * meter.UsedBytes
			own.releaseJobMemory()
		}
		if own.request == nil {
			own.set.jobs.releaseJob(own)
		}
		r.leaveJob()
	})
}

func (set *reservations) getReservation(r *prefetchedRequest) *reservation {
	if r.reservation == nil {
		r.reservation = &reservation{set: set, request: r}
	}
	return r.reservation
}

// waitForWrittenKeys reports whether r waits for the reservations of the keys that it writes. It does so only once, and
// all waiters of one reservation continue together, so no queue outlasts the large edits.
func (set *reservations) waitForWrittenKeys(r *prefetchedRequest) (isWaiting bool) {
	for _, hash := range r.pending.hashes {
		if blocker := set.last[hash]; blocker != nil {
			set.getReservation(r).waitFor(blocker)
			r.startWait()
		}
	}
	return r.reservation != nil
}

// reserveDocuments reports whether the earlier reservations of the documents of r have ended.
func (set *reservations) reserveDocuments(r *prefetchedRequest) (isFirst bool) {
	own := set.getReservation(r)
	if own.isReserving() {
		return true
	}
	for i := range r.keys {
		hash := r.keys[i].Hash
		if !r.transaction.IsDocumentKey(i) || set.last[hash] == own {
			continue
		}
		if blocker := set.last[hash]; blocker != nil {
			own.waitFor(blocker)
		}
		set.last[hash] = own
		own.hashes = append(own.hashes, hash)
	}
	return own.blockerCount == 0
}

func (r *reservation) waitFor(blocker *reservation) {
	blocker.waiters = append(blocker.waiters, r)
	r.blockerCount++
}

// releaseReservation follows the sequencing or the discarding of r.
func (r *prefetchedRequest) releaseReservation() {
	own := r.reservation
	if own == nil {
		return
	}
	set := own.set
	r.reservation, own.request = nil, nil
	own.account.Add(-own.byteCount)
	for _, hash := range own.hashes {
		deleteIfNewest(set.last, hash, own)
	}
	for _, waiter := range own.waiters {
		if waiter.blockerCount--; waiter.blockerCount == 0 {
			waiter.wake()
		}
	}
	set.jobs.releaseJob(own)
}

func (r *reservation) wake() {
	if r.request != nil {
		r.request.finishReading()
		r.set.hasWoken = true
	}
}
