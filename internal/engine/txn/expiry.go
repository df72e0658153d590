package txn

import (
	"maps"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/engine/monitor"
	"github.com/tervola/quorate/internal/engine/txn/evaluate"
	"github.com/tervola/quorate/internal/flow/pacing"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/scope"
	"github.com/tervola/quorate/internal/storage"
)

const (
	expiryScanInterval = 200 * time.Millisecond
	// expiryRescanInterval is the shortest pause after a scan that reached its limit.
	expiryRescanInterval = 2 * time.Millisecond
	// expiryScanBytes or the limit of Expirer.sizer ends a scan early, because each delete carries its row's value. It
	// also bounds the deletes with their changes of indexes.
	expiryScanBytes = 2 << 20
	// A scan from the start of the index passes every recently deleted key. The next one follows after
	// restartIntervalFactor times its duration, and at most maxRestartInterval.
	restartIntervalFactor = 100
	maxRestartInterval    = time.Minute
	// expiryTimeout aborts a delete, which a later scan repeats. It must outlast the largest row on a slow link.
	expiryTimeout = scope.MaxDuration
)

// Expirer deletes expired rows, one scan's keys at a time.
//
// A scan reads the applied state, so it only proposes keys. The sequencer deletes a row if its current expiry time
// has passed, whatever its version: an ADD keeps the TTL, and a PUT replaces it. No client waits for the delete, so
// the table's scope and minimum rule do not apply. It commits with the safe index, and needs no table grant.
type Expirer struct {
	// Backlog is how long the oldest row of the last scan had been expired.
	Backlog time.Duration
	// UsesReserve overrides Sequencer.WriteRefusal. The deletes may be all that can free the disks, and they take little
	// of the reserve: one scan is outstanding, and a node trims its log there.
	UsesReserve bool

	sequencer *Sequencer
	scope     *commit.Scope
	scanAt    host.Time
	// cursors holds where each table's next scan resumes. It is cleared at restartAt, which also follows a write that
	// was applied so late that it may expire before its table's cursor.
	cursors   map[api.TableID][]byte
	restartAt host.Time
	// resumeIndex is the last copy of a suspended write that a restart has followed.
	resumeIndex uint64
	scanCount   int
	// finishedIndex is the end of the log after the last scan's deletes.
	finishedIndex uint64
	// unsafeBytes is the size of the deletes of the last scan, which finished at finishedAt; 0 once finishedIndex is safe.
	unsafeBytes int
	finishedAt  host.Time
	sizer       pacing.BatchSizer
	// Every write up to markIndex that was unapplied when the mark was set has a TTL that began after markMillis.
	markIndex                  uint64
	markMillis, nextMarkMillis int64
	// current is the scan whose keys are not sequenced yet, or nil.
	current *expiryScan
	// proposed holds the rows before the cursors that no round has deleted yet. A scan adds to it while it would not fill one.
	proposed []expiredRow
	// requiredBytes is the least reservation of the next round.
	requiredBytes int
	isClosed      bool
	// The next scan waits for the deletes of independent, which paces a mass expiry. It does not wait for the keys
	// of dependent, whose unresolved writes may take as long as their scopes allow.
	independent, dependent expiryResponses
}

type expiryScan struct {
	pace      expiryPace
	startedAt host.Time
	// unixMillis is the time up to which rows have expired.
	unixMillis int64
	// rows begins with Expirer.proposed.
	rows    []expiredRow
	cursors map[api.TableID][]byte
	// rowBytes is the decompressed size of rows. The scan ends when it reaches limitBytes.
	rowBytes, limitBytes int
	// round is nil until the store has been read, and if no row is proposed.
	round *expiryRound
}

// expiryResponses is a commit.Client.
type expiryResponses struct {
	waitingCount int
	responses    []api.Response
}

// AddResponse implements commit.Client.
func (r *expiryResponses) AddResponse() *api.Response {
	r.waitingCount--
	r.responses = append(r.responses, api.Response{})
	return &r.responses[len(r.responses)-1]
}

// NewExpirer returns an Expirer that writes through sequencer.
func NewExpirer(sequencer *Sequencer) *Expirer {
	return &Expirer{sequencer: sequencer, scope: newSafeIndexScope("expiry"), cursors: map[api.TableID][]byte{}}
}

// newSafeIndexScope returns a scope for the leader's own writes. A step without a table grant is met only up to the safe
// index.
func newSafeIndexScope(name string) *commit.Scope {
	rule := scope.NewRule("THE SAFE INDEX", ^api.NodeSet(0), 1)
	definition := &scope.Scope{Steps: []scope.Step{{Rule: rule, Timeout: expiryTimeout}}}
	return commit.NewScope(name, definition, rule, new(monitor.ScopeState))
}

// Advance scans or sequences. The caller holds the lease, and knows that the time unixMillis has passed.
func (e *Expirer) Advance(now host.Time, unixMillis int64) (deadline host.Time) {
	if scan := e.current; scan != nil && scan.round != nil && scan.round.isComplete() {
		e.finishScan(now)
	}
	if e.current != nil {
		return now + expiryScanInterval
	}
	if e.unsafeBytes > 0 && e.sequencer.tracker.GetSafeIndex() >= e.finishedIndex {
		e.scanAt = max(e.scanAt, now+e.sizer.RecordBatch(e.unsafeBytes, now-e.finishedAt))
		e.unsafeBytes = 0
	}
	// Aborted deletes are replicated too, so their repetition must not queue behind them.
	if e.independent.waitingCount > 0 || e.unsafeBytes > 0 {
		return now + expiryRescanInterval
	}
	if now < e.scanAt {
		return e.scanAt
	}
	e.rewindFailedTables(&e.independent)
	e.rewindFailedTables(&e.dependent)
	e.restartAfterLateApply(unixMillis)
	e.startScan(now, unixMillis)
	return now + expiryScanInterval
}

// restartAfterLateApply clears the cursors once the writes are applied that a scan may have passed. The shortest
// TTL is a second.
func (e *Expirer) restartAfterLateApply(unixMillis int64) {
	s := e.sequencer
	if resumeIndex := s.overlay.suspended.lastResumeIndex; e.resumeIndex < resumeIndex && resumeIndex <= s.appliedIndex {
		e.resumeIndex = resumeIndex
		e.restartAt = 0
	}
	if s.appliedIndex < e.markIndex {
		return
	}
	if e.markMillis != 0 && unixMillis >= e.markMillis+1000 {
		e.restartAt = 0
	}
	e.markIndex = s.appender.GetLastIndex()
	e.markMillis = e.nextMarkMillis
	e.nextMarkMillis = unixMillis
}

// rewindFailedTables makes the next scan find the keys whose deletes or renewals have aborted.
func (e *Expirer) rewindFailedTables(client *expiryResponses) {
	for i := range client.responses {
		if client.responses[i].Error != nil {
			delete(e.cursors, api.TableID(client.responses[i].Tag))
		}
	}
	client.responses = nil
}

func (e *Expirer) startScan(now host.Time, unixMillis int64) {
	s, isRestart := e.sequencer, now >= e.restartAt
	if isRestart {
		clear(e.cursors)
		e.proposed = nil
	}
	// The first table rotates, so none is starved by the limit.
	e.scanCount++
	var tables []*table
	for i := range s.state.Tables {
		if t := s.catalog.byName[s.state.Tables[(e.scanCount+i)%len(s.state.Tables)].Name]; t.fenceError == nil && t.Index == nil {
			tables = append(tables, t)
		} else {
			delete(e.cursors, t.ID) // A merged write may expire before it.
		}
	}
	scan := &expiryScan{unixMillis: unixMillis, rows: e.proposed, cursors: maps.Clone(e.cursors), startedAt: now}
	for i := range scan.rows {
		scan.rowBytes += scan.rows[i].getSize()
	}
	scan.pace = expiryPace{isLogIdle: s.appender.GetLastIndex() == e.finishedIndex, ttlWriteCount: s.ttlWriteCount}
	scan.limitBytes = min(e.sizer.GetLimit(), expiryScanBytes)
	s.ttlWriteCount = 0
	e.current = scan
	readTables := func() error { return scan.readTables(s.store, tables) }
	host.RunChecked(s.host, host.QueueBulk, "list expired keys", readTables, func() {
		if isRestart {
			e.restartAt = now + min(restartIntervalFactor*(s.host.Now()-now), maxRestartInterval)
		}
		e.proposed, e.cursors = scan.rows, scan.cursors
		if len(e.proposed) == 0 || e.isClosed {
			e.endScan(s.host.Now())
			return
		}
		s.host.CountEvent("keys_expired")
		e.startRound(scan)
	})
}

// Close releases the memory of the current round, at the end of the epoch.
func (e *Expirer) Close() {
	if e.isClosed = true; e.current != nil && e.current.round != nil {
		e.current.round.release()
	}
}

// endScan follows the deletes of the current scan, if it has any.
func (e *Expirer) endScan(now host.Time) {
	e.Backlog = 0
	for _, row := range e.current.rows {
		e.Backlog = max(e.Backlog, time.Duration(e.current.unixMillis-row.ExpiresAt)*time.Millisecond)
	}
	e.current, e.scanAt = nil, now+expiryScanInterval
	e.finishedIndex, e.finishedAt = e.sequencer.appender.GetLastIndex(), now
}

// finishScan sequences the deletes that the round has prepared, until they fill a batch. The other rows stay proposed.
func (e *Expirer) finishScan(now host.Time) {
	s, scan, round := e.sequencer, e.current, e.current.round
	s.now = now
	isRefused := s.WriteRefusal != nil && !e.UsesReserve
	var remainder []expiredRow
	loggedBytes, evaluatedCount := 0, 0
	for i, row := range round.rows {
		r := &round.batch.requests[i]
		t, err := s.catalog.resolve(row.tableName, row.table)
		switch {
		case err != nil || t.fenceError != nil || r.keys[0].Value.OmittedBytes > 0:
			delete(e.cursors, row.table) // A later scan finds the row, or its new size.
		case isRefused || s.overlay.bytes > s.overlayBytes.Limit || !s.hasCapacityForEdits(r):
			remainder, isRefused = append(remainder, row), true
		case !round.isPrepared[i] || loggedBytes >= scan.limitBytes || !e.completeEdit(r, round):
			remainder = append(remainder, row)
		case r.transaction.FindPanic() != nil: // The row stays, with its entries, until the cursors restart.
			s.logPanic("expire a row", r.transaction.FindPanic())
		default:
			loggedBytes += e.deleteIfExpired(r, scan.unixMillis)
			evaluatedCount++
		}
		r.transaction.DropDocuments()
	}
	e.requiredBytes = memoryGrowthFactor * round.requiredBytes
	round.release()
	e.proposed, e.unsafeBytes = append(remainder, e.proposed...), loggedBytes
	if e.endScan(now); !isRefused && (scan.isFull() || len(e.proposed) > 0) {
		e.scanAt = now + scan.pace.getPause(evaluatedCount, now-scan.startedAt)
	}
}

// completeEdit reports whether the changes of the indexes are known for the row at the end of the log. They are unless an
// index or the row has changed since a worker has read it.
func (e *Expirer) completeEdit(r *prefetchedRequest, round *expiryRound) bool {
	s, meter := e.sequencer, round.meters[0]
	if r.setIndexes(s.catalog, true); !r.transaction.HasDocuments() {
		return true
	}
	s.currentRows.request = r
	if _, isComplete := r.transaction.ComputeEdits(s.codec, &s.currentRows, evaluate.MaxSmallWork, nil); isComplete {
		return s.completeOwners(r)
	}
	// A large row that clients keep patching would never expire otherwise.
	defer meter.ResetUsedBytes(meter.UsedBytes)
	if _, isComplete := r.transaction.ComputeEdits(s.codec, &s.currentRows, evaluate.MaxWork, meter); !isComplete {
		round.requiredBytes = max(round.requiredBytes, meter.UsedBytes)
		return false
	}
	return s.completeOwners(r)
}

// deleteIfExpired returns the size of the row and the entries that it has deleted.
func (e *Expirer) deleteIfExpired(r *prefetchedRequest, unixMillis int64) (byteCount int) {
	s := e.sequencer
	s.dependencies = s.dependencies[:0]
	s.predecessors = s.predecessors[:0]
	s.writtenTables = nil
	isExpired := false
	s.logPanic("expire a row", s.catchPanic(func() { isExpired = r.transaction.EvaluateExpiry(s.getEnvironment(), unixMillis) }))
	if isExpired {
		s.linkIndexWrites(r.pending)
		s.predecessors = s.overlay.appendPredecessors(s.predecessors, r.pending)
	}
	client := &e.independent
	if len(s.dependencies) > 0 || slices.ContainsFunc(s.predecessors, (*commit.KeyOrder).IsPending) {
		client = &e.dependent
	}
	client.waitingCount++
	s.caller = commit.Caller{Client: client, Tag: r.Tag, Kind: r.Kind}
	if !isExpired {
		s.tracker.AddRead(s.caller, new(api.Response), s.dependencies)
		return 0
	}
	s.logWrite(r.pending, r.keyHash, e.scope)
	return len(r.Operations[0].Key) + storedvalue.GetSize(r.keys[0].Value.Data) + r.transaction.CountIndexChangeBytes()
}

func (s *expiryScan) isFull() bool {
	return len(s.rows) >= s.pace.getScanLimit() || s.rowBytes >= s.limitBytes
}

// readTables runs outside the state machine.
func (s *expiryScan) readTables(store storage.Store, tables []*table) error {
	for i := 0; i < len(tables) && !s.isFull(); i++ {
		id, name := tables[i].ID, []byte(tables[i].Name)
		keys, next, err := s.listKeys(store, id)
		if err != nil {
			return err
		}
		s.cursors[id] = next
		for _, key := range keys {
			s.rows = append(s.rows, expiredRow{key, id, name})
		}
	}
	return nil
}

// listKeys returns the expired keys of table id that fit the scan, and the cursor that follows them.
func (s *expiryScan) listKeys(store storage.Store, id api.TableID) (keys []storage.ExpiredKey, next []byte, err error) {
	keys, next, err = store.ScanExpired(id, s.cursors[id], s.unixMillis, s.pace.getScanLimit()-len(s.rows))
	if err != nil {
		return nil, nil, err
	}
	for i, key := range keys {
		if s.rowBytes >= s.limitBytes {
			return store.ScanExpired(id, s.cursors[id], s.unixMillis, i)
		}
		s.rowBytes += len(key.Key) + key.ValueBytes
	}
	return keys, next, nil
}
