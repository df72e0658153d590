package txn

import (
	"math"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/index"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/engine/txn/evaluate"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// Clients' writes maintain an index from the moment that the leader knows it. The build adds the entries of the other rows:
//
//  1. It waits until the store has every write that preceded that moment, including the suspended and the merged ones.
//  2. It reads the index's progress row, which an earlier leader may have written.
//  3. Workers scan the table in slices and derive their entries (index_scan.go).
//  4. The sequencer logs one batch of entries at a time, with the new progress. A row that the overlay has changed since the
//     scan is derived again, and the batch depends on that write. If that write can wait for a lagging node, the row gets a
//     batch of its own, without the progress, because later writes and reads of a batch's keys wait with it.
//
// After an abort it returns to step 1. So an index never has an entry without its row, and has all entries of the rows
// before its progress. See journal/indexes.md.

const (
	// maxBuildBatchBytes leaves room in the frame for the entries of one more row.
	maxBuildBatchBytes = 256 << 10
	// maxSliceAge ends the wait of derived slices, because the overlay keeps every write that follows their scan.
	maxSliceAge = 200 * time.Millisecond
	// buildPollInterval applies while a build waits for something that does not wake the leader.
	buildPollInterval = 10 * time.Millisecond
)

// IndexBuilder builds one index at a time. Like an expiry, its writes commit with the safe index.
type IndexBuilder struct {
	// IsBusy reports whether the clients need the cluster's remaining capacity. Propose proposes a command once, in this epoch.
	IsBusy  func() bool
	Propose func(metadata.LeaderCommand)

	sequencer *Sequencer
	scope     *commit.Scope
	// sliceRowCount bounds the rows of a slice, and so of a batch.
	sliceRowCount int
	// catalog is the last one that selectBuild has seen, when the log ended at catalogIndex.
	catalog      *catalog
	catalogIndex uint64
	// isReady holds the indexes that this epoch has found complete.
	isReady map[api.TableID]bool
	// failureDetails holds the text that names the row of each failed build.
	failureDetails map[indexName]string
	current        *indexBuild
	pace           buildPace
	// clientWriteCount is Sequencer.clientWriteCount at the end of the previous batch.
	clientWriteCount uint64
	// resumeAt is the end of the pause after a batch, or after a proposal.
	resumeAt host.Time
}

// indexBuild is one attempt, from step 1 on.
type indexBuild struct {
	definition *index.Definition
	// barrierIndex is the end of the log at the last change of the catalog, or at the abort of the previous attempt. A later one
	// would cost a new leader a round trip for each finished index.
	barrierIndex uint64
	// progress is nil before step 2 has ended. It includes the last batch, also one that does not store it.
	progress  *index.Progress
	isLoading bool
	// slices are consecutive, and begin at progress.NextKey.
	slices deque.Deque[*tableSlice]
	// sentAt is the time of the last batch, which has sentBytes, until it has its outcome.
	sentAt     host.Time
	sentBytes  int
	isAwaiting bool
	outcome    api.Response
	// failure is the cause for the control state. It is final once its dependencies have committed.
	failure string
}

// AddResponse implements commit.Client.
func (b *indexBuild) AddResponse() *api.Response {
	b.isAwaiting, b.outcome = false, api.Response{}
	return &b.outcome
}

// NewIndexBuilder returns an IndexBuilder that writes through sequencer.
func NewIndexBuilder(sequencer *Sequencer, sliceRowCount int) *IndexBuilder {
	return &IndexBuilder{
		sequencer: sequencer, scope: newSafeIndexScope("index build"), sliceRowCount: sliceRowCount, isReady: map[api.TableID]bool{},
		failureDetails: map[indexName]string{},
	}
}

// Advance continues the build. The caller holds the lease.
func (b *IndexBuilder) Advance(now host.Time) (deadline host.Time) {
	if b.catalog != b.sequencer.catalog {
		b.selectBuild()
		b.pruneFailureDetails()
	}
	build := b.current
	if build == nil {
		return math.MaxInt64
	}
	if build.slices.Len() > 0 && build.slices.Front().isOlderThan(now, maxSliceAge) {
		build.dropSlices(0)
	}
	if !build.isAwaiting && build.sentBytes > 0 {
		b.resumeAt = now + b.pace.recordBatch(build.sentBytes, now-build.sentAt, b.clientWriteCount != b.sequencer.clientWriteCount)
		build.sentBytes, b.clientWriteCount = 0, b.sequencer.clientWriteCount
	}
	switch {
	case now < b.resumeAt:
		return b.resumeAt
	case build.outcome.Error != nil:
		b.startBuild(build.definition, b.sequencer.appender.GetLastIndex())
	case build.progress == nil:
		b.loadProgress(build)
	case build.failure != "" || build.progress.IsReady:
		return b.finishBuild(now, build)
	case b.sequencer.WriteRefusal == nil && !b.IsBusy():
		if !build.isAwaiting && build.slices.Len() > 0 && build.slices.Front().derivedAt != 0 {
			b.logBatch(now, build)
		}
		b.scanAhead(build)
	}
	return now + buildPollInterval
}

// Close releases the memory of the current build, at the end of the epoch.
func (b *IndexBuilder) Close() { b.startBuild(nil, 0) }

// canBuild reports whether the index whose table has id exists, and awaits no operator after a failure.
func (c *catalog) canBuild(id api.TableID) bool {
	t := c.byID[id]
	return t != nil && t.Index.Failure == ""
}

// selectBuild keeps the current build while canBuild holds. Fences begin with an epoch, so none interrupts a build.
func (b *IndexBuilder) selectBuild() {
	b.catalog, b.catalogIndex = b.sequencer.catalog, b.sequencer.appender.GetLastIndex()
	if b.current != nil && b.catalog.canBuild(b.current.definition.Table) {
		return
	}
	b.startBuild(b.findUnfinished(), b.catalogIndex)
}

func (b *IndexBuilder) findUnfinished() *index.Definition {
	for i := range b.catalog.state.Tables {
		if t := b.catalog.byID[b.catalog.state.Tables[i].ID]; t.indexes != nil && t.fenceError == nil {
			for _, definition := range t.indexes.Definitions {
				if !b.isReady[definition.Table] && b.catalog.canBuild(definition.Table) {
					return definition
				}
			}
		}
	}
	return nil
}

// startBuild ends the current attempt. definition may be nil.
func (b *IndexBuilder) startBuild(definition *index.Definition, barrierIndex uint64) {
	if b.current != nil {
		b.current.dropSlices(0)
		b.current = nil
	}
	if definition != nil {
		b.current = &indexBuild{definition: definition, barrierIndex: barrierIndex}
	}
}

func (b *IndexBuilder) loadProgress(build *indexBuild) {
	s := b.sequencer
	if build.isLoading || s.appliedIndex < build.barrierIndex || s.overlay.suspended.hasWrite(build.definition, build.barrierIndex) {
		return
	}
	build.isLoading = true
	var row storedvalue.Value
	host.RunChecked(s.host, host.QueueRead, "read an index's progress", func() (err error) {
		row, err = s.store.Get(build.definition.Table, index.ProgressKey, storedvalue.ReadOptions{})
		return err
	}, func() { build.progress = new(index.DecodeProgress(row.Data)) })
}

// hasWrite reports whether a suspended write up to lastIndex changes an index or its table, and is not applied yet.
func (s *suspendedSet) hasWrite(definition *index.Definition, lastIndex uint64) bool {
	for logIndex, pending := range s.byIndex {
		for i := 0; logIndex <= lastIndex && i < len(pending.entry.Writes); i++ {
			if table := pending.entry.Writes[i].Table; table == definition.Parent || table == definition.Table {
				return true
			}
		}
	}
	return false
}

// finishBuild waits for the outcome of the last batch. A failed build remains until the control state has its failure, and
// another until it lacks the index's predecessors.
func (b *IndexBuilder) finishBuild(now host.Time, build *indexBuild) (deadline host.Time) {
	switch {
	case build.isAwaiting:
		return now + buildPollInterval
	case build.failure != "":
		b.Propose(metadata.LeaderCommand{FailIndex: &metadata.FailIndex{
			ID: build.definition.Table, Cause: build.failure, Detail: b.failureDetails[build.getName()],
		}})
	case len(b.catalog.byID[build.definition.Table].Index.Predecessors) > 0:
		b.Propose(metadata.LeaderCommand{FinishIndex: &metadata.FinishIndex{ID: build.definition.Table}})
	default:
		b.isReady[build.definition.Table] = true
		b.startBuild(b.findUnfinished(), b.catalogIndex)
		return now
	}
	b.resumeAt = now + commit.ProposalRetryInterval
	return b.resumeAt
}

// logBatch logs the next rows of the first slice, or waits for the writes on which the build's failure rests.
func (b *IndexBuilder) logBatch(now host.Time, build *indexBuild) {
	s, slice := b.sequencer, build.slices.Front()
	s.now, s.writtenTables = now, nil
	s.dependencies, s.predecessors = s.dependencies[:0], s.predecessors[:0]
	s.caller = commit.Caller{Client: build, Kind: api.KindWrite}
	build.isAwaiting = true

	batch := buildBatch{sequencer: s, definition: build.definition, pending: newPendingWrite(slice.entryCount + 1)}
	limitBytes, progress := min(b.pace.sizer.GetLimit(), maxBuildBatchBytes), *build.progress
	for ; len(slice.rows) > 0 && batch.byteCount < limitBytes; slice.rows = slice.rows[1:] {
		row, writeCount, dependencyCount := &slice.rows[0], len(batch.pending.hashes), len(s.dependencies)
		err := batch.addRow(row)
		isSuspendable := slices.ContainsFunc(s.dependencies[dependencyCount:], (*commit.Transaction).HasKeyOrders)
		if isSuspendable && progress.RowCount > build.progress.RowCount {
			batch.truncate(writeCount, dependencyCount)
			break
		}
		if err != nil {
			b.recordFailure(build, row.key, err)
			build.dropSlices(0)
			s.tracker.AddRead(s.caller, new(api.Response), s.dependencies)
			return
		}
		if progress.RowCount++; isSuspendable {
			// The next batch stores this progress. It may have no row.
			progress.NextKey, slice.rows = slices.Concat(row.key, []byte{0}), slice.rows[1:]
			build.progress = &progress
			b.logEntries(batch.pending)
			return
		}
	}
	if len(slice.rows) > 0 {
		progress.NextKey = slice.rows[0].key
		slice.entryCount -= len(batch.pending.hashes)
	} else {
		progress.NextKey, progress.IsReady, progress.Percent = slice.next, len(slice.next) == 0, slice.percent
		build.slices.PopFront().release()
	}
	batch.addEntry(index.Entry{Key: index.ProgressKey, Value: progress.Encode()})
	build.progress, build.sentAt, build.sentBytes = &progress, now, batch.byteCount
	b.logEntries(batch.pending)
}

// logEntries only waits for the dependencies if pending has no entry.
func (b *IndexBuilder) logEntries(pending *pendingWrite) {
	s := b.sequencer
	if len(pending.hashes) == 0 {
		s.tracker.AddRead(s.caller, new(api.Response), s.dependencies)
		return
	}
	s.host.CountEvent("index_batch_logged")
	pending.entry.Kind = logentry.KindWrite
	s.predecessors = s.overlay.appendPredecessors(s.predecessors, pending)
	s.logWrite(pending, 0, b.scope)
}

// buildBatch collects the writes of one entry of the log.
type buildBatch struct {
	sequencer  *Sequencer
	definition *index.Definition
	pending    *pendingWrite
	byteCount  int
	// owners maps each unique key in the batch to its row's key.
	owners map[string][]byte
}

// addRow returns why the build fails, or nil.
func (b *buildBatch) addRow(row *scannedRow) error {
	s := b.sequencer
	entries, err := row.entries, row.rejection
	if link := s.overlay.find(row.hash, b.definition.Parent, row.key, &s.dependencies); link != nil {
		s.host.CountEvent("index_build_row_changed")
		if entries, err = nil, nil; !link.write.Delete {
			entries, err = deriveEntries(s.codec, b.definition, row.key, link.write.Value, nil)
		}
	}
	for _, entry := range entries {
		if entry.IsUnique() {
			if owner := b.findOwner(row, entry); owner != nil && string(owner) != string(row.key) {
				return &duplicateError{b.definition.Name, owner}
			}
			if b.owners == nil {
				b.owners = make(map[string][]byte, cap(b.pending.hashes))
			}
			b.owners[string(entry.Key)] = row.key
		}
		b.addEntry(entry)
	}
	return err
}

// truncate reverts the last addRow. No further one may follow, because owners keeps its keys.
func (b *buildBatch) truncate(writeCount, dependencyCount int) {
	for _, write := range b.pending.entry.Writes[writeCount:] {
		b.byteCount -= index.Entry{Key: write.Key, Value: write.Value}.GetSize()
	}
	b.pending.entry.Writes, b.pending.hashes = b.pending.entry.Writes[:writeCount], b.pending.hashes[:writeCount]
	b.sequencer.dependencies = b.sequencer.dependencies[:dependencyCount]
}

// findOwner returns the key of the row that has the key of entry, or nil. If the scan has not seen entry, a write in the
// overlay has added it.
func (b *buildBatch) findOwner(row *scannedRow, entry index.Entry) []byte {
	if owner := b.owners[string(entry.Key)]; owner != nil {
		return owner
	}
	s := b.sequencer
	key := evaluate.Key{Hash: s.seed.hashKey(b.definition.Table, entry.Key), Table: b.definition.Table}
	for i := range row.owners {
		if string(row.owners[i].Key) == string(entry.Key) {
			key.Value = row.owners[i].Value
		}
	}
	if s.readKey(&key, entry.Key); !key.Value.Found {
		return nil
	}
	return index.Entry{Key: entry.Key, Value: key.Value.Data}.GetRowKey()
}

func (b *buildBatch) addEntry(entry index.Entry) {
	table := b.definition.Table
	b.pending.entry.Writes = append(b.pending.entry.Writes,
		logentry.Write{Table: table, IsIndexEntry: true, Key: entry.Key, Value: entry.Value})
	b.pending.hashes = append(b.pending.hashes, b.sequencer.seed.hashKey(table, entry.Key))
	b.byteCount += entry.GetSize()
}
