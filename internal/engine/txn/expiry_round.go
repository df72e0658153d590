package txn

import (
	"slices"
	"sync/atomic"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/document"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/engine/txn/evaluate"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/storage"
)

// The size of a row says little about its delete, which may also remove 16,000 entries of indexes. So workers read the
// proposed rows and derive their entries only until the deletes fill a batch, or their memory. The other rows stay proposed.

const (
	// expiryWorkerBytes is a worker's first reservation, which suffices for several hundred usual rows with their entries.
	expiryWorkerBytes = evaluate.BaseBytes + 4<<20
	// expiryRowsPerWorker take a few milliseconds. A further worker starts only if its memory is free.
	expiryRowsPerWorker = 500
	// expiryRowsPerRead are read with one Store.GetRows.
	expiryRowsPerRead = 32
	// expiryGrowthBytes lets a counter or a usual patch lengthen a row after its scan.
	expiryGrowthBytes = 256
)

// expiredRow is a key that a scan has proposed.
type expiredRow struct {
	storage.ExpiredKey
	table     api.TableID
	tableName []byte
}

func (r *expiredRow) getSize() int { return len(r.Key) + r.ValueBytes }

// expiryRound prepares the deletes of one batch.
type expiryRound struct {
	// rows has one element for each request of batch, which is nil until the first worker has its memory.
	rows  []expiredRow
	batch *Batch
	// isPrepared says which requests have their row and their edit.
	isPrepared []bool
	// memory and meters have one element for each worker.
	memory       []*fairshare.Reservation
	meters       []*document.Meter
	runningCount int
	// The workers take the rows from nextOffset on, until entryBytes reaches limitBytes.
	nextOffset, entryBytes atomic.Int64
	limitBytes             int
	// requiredBytes is what the first worker has lacked for the first row, or what a changed row has lacked.
	requiredBytes int
}

// startRound takes the first proposed rows, which are not empty.
func (e *Expirer) startRound(scan *expiryScan) {
	rowCount, rowBytes := 0, 0
	for ; rowCount < min(len(e.proposed), scan.pace.getScanLimit()) && rowBytes < scan.limitBytes; rowCount++ {
		rowBytes += e.proposed[rowCount].getSize()
	}
	round := &expiryRound{rows: slices.Clone(e.proposed[:rowCount]), isPrepared: make([]bool, rowCount), limitBytes: scan.limitBytes}
	e.proposed, scan.round = e.proposed[rowCount:], round
	start := func() { e.sequencer.startExpiryWorkers(round) }
	round.memory = append(round.memory, e.sequencer.Reserver.Reserve("", max(expiryWorkerBytes+rowBytes, e.requiredBytes), start))
	if round.memory[0].IsGranted() {
		start()
	}
}

func (s *Sequencer) startExpiryWorkers(round *expiryRound) {
	requests := make([]api.Request, len(round.rows))
	for i, row := range round.rows {
		// The condition only makes the plan read the row.
		operation := api.Operation{Kind: api.OpDelete, Condition: api.IfVersion, Table: row.tableName, Key: row.Key, Version: row.Version}
		requests[i] = api.Request{Tag: uint64(row.table), Kind: api.KindWrite, Operations: []api.Operation{operation}}
	}
	round.batch = s.OpenBatch(requests, nil)
	for len(round.memory)*expiryRowsPerWorker < len(round.rows) {
		memory := s.Reserver.TryReserve(expiryWorkerBytes)
		if memory == nil {
			break
		}
		round.memory = append(round.memory, memory)
	}
	round.runningCount = len(round.memory)
	round.nextOffset.Store(int64(len(round.memory) * expiryRowsPerRead))
	for i, memory := range round.memory {
		worker := expiryWorker{
			round: round, firstOffset: i * expiryRowsPerRead, store: s.store, codec: s.codec, isSpilled: s.getStoredIndex() > s.appliedIndex,
			meter: &document.Meter{UsedBytes: evaluate.BaseBytes, Reservation: memory},
		}
		round.meters = append(round.meters, worker.meter)
		host.RunChecked(s.host, host.QueueRead, "read expired rows", worker.prepareDeletes, func() {
			if round.runningCount--; round.batch.IsReleased() {
				round.release()
			}
		})
	}
}

func (r *expiryRound) isComplete() bool { return r.batch != nil && r.runningCount == 0 }

// release ends the round, or its wait for memory. Running workers keep theirs until they return.
func (r *expiryRound) release() {
	if r.batch != nil {
		r.batch.Release()
		if r.runningCount == 0 {
			r.batch.requests, r.batch.keys = nil, nil // An earlier open batch may keep it in Sequencer.batches.
		}
	}
	for i := 0; r.runningCount == 0 && i < len(r.memory); i++ {
		r.memory[i].Release()
	}
}

// expiryWorker runs outside the state machine.
type expiryWorker struct {
	round       *expiryRound
	firstOffset int
	store       storage.Store
	codec       *storedvalue.Codec
	isSpilled   bool
	meter       *document.Meter
}

func (w expiryWorker) prepareDeletes() (err error) {
	round, isComplete := w.round, true
	for start := w.firstOffset; isComplete && err == nil && start < len(round.rows); {
		isComplete, err = w.prepareRange(start, min(start+expiryRowsPerRead, len(round.rows)))
		if isComplete {
			start = int(round.nextOffset.Add(expiryRowsPerRead)) - expiryRowsPerRead
		}
	}
	if w.firstOffset == 0 && !round.isPrepared[0] {
		round.requiredBytes = w.meter.UsedBytes
	}
	return err
}

// prepareRange stops when the batch or the worker's memory is full.
func (w expiryWorker) prepareRange(start, end int) (isComplete bool, err error) {
	round, reads, byteCount := w.round, make([]storage.RowRead, end-start), 0
	for i, row := range round.rows[start:end] {
		options := storedvalue.ReadOptions{MaxValueBytes: row.ValueBytes + expiryGrowthBytes, Spilled: w.isSpilled}
		reads[i] = storage.RowRead{Table: row.table, Key: row.Key, Options: options}
		byteCount += options.MaxValueBytes
	}
	if w.meter.ChargeBytes(byteCount) != nil {
		return false, nil
	}
	if err := w.store.GetRows(reads); err != nil {
		return false, err
	}
	prepared := make([]*prefetchedRequest, 0, len(reads))
	for i := start; i < end && (i == 0 || round.entryBytes.Load() < int64(round.limitBytes)); i++ {
		r := &round.batch.requests[i]
		r.setValue(&r.keys[0], reads[i-start].Value)
		if r.keys[0].Value.OmittedBytes == 0 && r.transaction.HasDocuments() {
			if _, isComplete := r.transaction.ComputeEdits(w.codec, prefetchedRows{}, evaluate.MaxWork, w.meter); !isComplete {
				break
			}
		}
		round.isPrepared[i], prepared = true, append(prepared, r)
		round.entryBytes.Add(int64(round.rows[i].getSize() + r.transaction.CountIndexChangeBytes()))
	}
	return len(prepared) == len(reads), readOwners(w.store, storedvalue.ReadOptions{Spilled: w.isSpilled}, prepared...)
}
