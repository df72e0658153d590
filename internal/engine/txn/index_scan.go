package txn

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/document"
	"github.com/tervola/quorate/internal/codec/index"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/engine/txn/evaluate"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/storage"
)

// A build reads its table in slices. Each scan begins where the previous one has ended, so they run in series. Deriving the
// entries takes longer, and overlaps the later scans.

const (
	// sliceBytes is the reservation of a slice while its jobs run. It ends where its rows and entries would exceed that.
	sliceBytes = 20 << 20
	// scannedRowBytes is what each row takes beside its key and value.
	scannedRowBytes = 512
)

// tableSlice is consecutive rows of a table. While a job runs, the state machine uses only the fields up to derivedAt.
type tableSlice struct {
	memory *fairshare.Reservation
	// claim makes the overlay keep the writes that the slice's reads may miss. It is nil until memory is granted.
	claim                *Batch
	isRunning, isScanned bool
	derivedAt            host.Time

	// scannedNext is where the scan has ended, and next where rows ends. Both are empty at the end of the table.
	scannedNext, next []byte
	rows              []scannedRow
	entryCount        int
	percent           uint8
}

type scannedRow struct {
	key  []byte
	hash uint64
	// rejection, unless nil, replaces entries.
	entries   []index.Entry
	rejection error
	// owners has the stored row of each of entries that is unique.
	owners []storage.RowRead
}

func (t *tableSlice) isOlderThan(now host.Time, age time.Duration) bool {
	return t.derivedAt != 0 && now-t.derivedAt > age
}

// dropSlices keeps the first keptCount slices.
func (b *indexBuild) dropSlices(keptCount int) {
	for b.slices.Len() > keptCount {
		b.slices.PopBack().release()
	}
}

// release ends the slice, or its wait for memory. A running job keeps that until it returns.
func (t *tableSlice) release() {
	if t.claim != nil {
		t.claim.Release()
	}
	if !t.isRunning {
		t.memory.Release()
	}
}

// endJob reports whether the slice is still needed.
func (t *tableSlice) endJob() bool {
	if t.isRunning = false; t.claim.IsReleased() {
		t.release()
	}
	return !t.claim.IsReleased()
}

// scanAhead starts the scan of one more slice, if that is due.
func (b *IndexBuilder) scanAhead(build *indexBuild) {
	s, start := b.sequencer, build.progress.NextKey
	if count := build.slices.Len(); count >= b.pace.getSliceCount() || build.failure != "" || build.progress.IsReady {
		return
	} else if count > 0 {
		if last := build.slices.Back(); !last.isScanned || len(last.scannedNext) == 0 {
			return
		}
		start = build.slices.Back().scannedNext
	}
	slice := new(tableSlice)
	build.slices.PushBack(slice)
	startScan := func() { b.startScan(build, slice, start) }
	if slice.memory = s.Reserver.Reserve("", sliceBytes+b.sliceRowCount*scannedRowBytes, startScan); slice.memory.IsGranted() {
		startScan()
	}
}

func (b *IndexBuilder) startScan(build *indexBuild, slice *tableSlice, start []byte) {
	s := b.sequencer
	slice.claim, slice.isRunning = s.OpenBatch(nil, nil), true
	job := &sliceJob{
		store: s.store, codec: s.codec, seed: s.seed, definition: build.definition, slice: slice,
		isSpilled: s.getStoredIndex() > s.appliedIndex,
	}
	host.RunChecked(s.host, host.QueueBulk, "scan a table for an index", func() error { return job.scanRows(start, b.sliceRowCount) }, func() {
		if slice.isScanned = true; !slice.endJob() {
			return
		}
		slice.isRunning = true
		host.RunChecked(s.host, host.QueueBulk, "derive an index's entries", job.deriveRows, func() {
			slice.derivedAt = s.host.Now()
			slice.endJob()
			slice.memory.Shrink(job.heldBytes)
			if offset := build.slices.Index(func(other *tableSlice) bool { return other == slice }); offset >= 0 &&
				string(slice.next) != string(slice.scannedNext) {
				slice.scannedNext = slice.next
				build.dropSlices(offset + 1)
			}
		})
	})
}

// sliceJob runs outside the state machine.
type sliceJob struct {
	store      storage.Store
	codec      *storedvalue.Codec
	seed       hashSeed
	definition *index.Definition
	isSpilled  bool
	slice      *tableSlice
	rows       []api.Row
	// heldBytes is the memory of rows, and of what deriveRows has made of them.
	heldBytes int
}

func (j *sliceJob) scanRows(start []byte, rowCount int) (err error) {
	j.rows, j.slice.scannedNext, err = j.store.ReadRange(storage.RangeQuery{
		Table: j.definition.Parent, Start: start, Limit: rowCount, Spilled: j.isSpilled,
	})
	return err
}

func (j *sliceJob) deriveRows() (err error) {
	slice := j.slice
	slice.rows, slice.next = make([]scannedRow, 0, len(j.rows)), slice.scannedNext
	for _, row := range j.rows {
		j.heldBytes += (len(row.Key)+len(row.Value))*5/4 + scannedRowBytes
	}
	limitBytes := sliceBytes + len(j.rows)*scannedRowBytes - evaluate.BaseBytes
	var owners []storage.RowRead
	var buffer []index.Entry
	readCount := 0
	for i, row := range j.rows {
		if i > 0 && (err != nil || j.heldBytes+evaluate.CountScratchBytes(storedvalue.GetSize(row.Value)) > limitBytes) {
			slice.next = row.Key
			break
		}
		scanned := scannedRow{key: row.Key, hash: j.seed.hashKey(j.definition.Parent, row.Key)}
		buffer, scanned.rejection = deriveEntries(j.codec, j.definition, row.Key, row.Value, buffer)
		scanned.entries = slices.Clone(buffer) // An array that repeats one value needs far more room than it leaves entries.
		start := len(owners)
		for _, entry := range scanned.entries {
			if j.heldBytes += evaluate.CountEntryBytes(entry); entry.IsUnique() {
				options := storedvalue.ReadOptions{Spilled: j.isSpilled}
				owners = append(owners, storage.RowRead{Table: j.definition.Table, Key: entry.Key, Options: options})
			}
		}
		scanned.owners = owners[start:]
		slice.rows, slice.entryCount = append(slice.rows, scanned), slice.entryCount+len(scanned.entries)
		if len(owners)-readCount >= ownersPerRead {
			err, readCount = j.readOwners(owners[readCount:]), len(owners)
		}
		if scanned.rejection != nil && i+1 < len(j.rows) { // It probably ends the build, and its message is not counted.
			slice.next = j.rows[i+1].Key
			break
		}
	}
	err = errors.Join(err, j.readOwners(owners[readCount:]))
	for i := range slice.rows { // The list has moved as it grew.
		count := len(slice.rows[i].owners)
		slice.rows[i].owners, owners = owners[:count], owners[count:]
	}
	if slice.percent = 100; len(slice.next) == 0 {
		return err
	}
	fraction, estimateErr := j.store.EstimateFraction(j.definition.Parent, slice.next)
	slice.percent = uint8(99 * fraction)
	return errors.Join(err, estimateErr)
}

func (j *sliceJob) readOwners(reads []storage.RowRead) error {
	err := j.store.GetRows(reads)
	for i := range reads {
		j.heldBytes += cap(reads[i].Value.Data)
	}
	return err
}

// deriveEntries returns the entries of a row in its stored form, or why the index rejects it, or an *evaluate.PanicError.
// It may use buffer.
func deriveEntries(
	codec *storedvalue.Codec, definition *index.Definition, key, stored []byte, buffer []index.Entry,
) (_ []index.Entry, err error) {
	defer evaluate.RecoverPanic(&err)
	text, decodeErr := codec.Decode(stored)
	if decodeErr != nil {
		return nil, errors.New(decodeErr.Message)
	}
	value, err := document.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("the value is not JSON: %w", err)
	}
	return definition.AppendEntries(buffer[:0], key, value)
}
