package txn

import (
	"errors"
	"fmt"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/document"
	"github.com/tervola/quorate/internal/codec/index"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/storage"
)

// A build reads its table in slices. Each scan begins where the previous one has ended, so they run in series. Deriving the
// entries takes longer, and overlaps the later scans.

// maxSliceEntryBytes ends a slice whose arrays yield far more entries than it has bytes.
const maxSliceEntryBytes = 1 << 20

// tableSlice is consecutive rows of a table. While a job runs, the state machine uses only the first three fields.
type tableSlice struct {
	// claim makes the overlay keep the writes that the slice's reads may miss.
	claim     *Batch
	isScanned bool
	derivedAt host.Time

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
		b.slices.PopBack().claim.Release()
	}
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
	slice := &tableSlice{claim: s.OpenBatch(nil, nil)}
	build.slices.PushBack(slice)
	job := &sliceJob{
		store: s.store, codec: s.codec, seed: s.seed, definition: build.definition, slice: slice,
		isSpilled: s.getStoredIndex() > s.appliedIndex,
	}
	host.RunChecked(s.host, host.QueueBulk, "scan a table for an index", func() error { return job.scanRows(start, b.sliceRowCount) }, func() {
		if slice.isScanned = true; slice.claim.IsReleased() {
			return
		}
		host.RunChecked(s.host, host.QueueBulk, "derive an index's entries", job.deriveRows, func() {
			slice.derivedAt = s.host.Now()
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
}

func (j *sliceJob) scanRows(start []byte, rowCount int) (err error) {
	j.rows, j.slice.scannedNext, err = j.store.ReadRange(storage.RangeQuery{
		Table: j.definition.Parent, Start: start, Limit: rowCount, Spilled: j.isSpilled,
	})
	return err
}

func (j *sliceJob) deriveRows() error {
	slice, byteCount := j.slice, 0
	slice.rows, slice.next = make([]scannedRow, 0, len(j.rows)), slice.scannedNext
	var owners []storage.RowRead
	for _, row := range j.rows {
		if byteCount >= maxSliceEntryBytes {
			slice.next = row.Key
			break
		}
		scanned := scannedRow{key: row.Key, hash: j.seed.hashKey(j.definition.Parent, row.Key)}
		scanned.entries, scanned.rejection = deriveEntries(j.codec, j.definition, row.Key, row.Value)
		start := len(owners)
		for _, entry := range scanned.entries {
			if byteCount += entry.GetSize(); entry.IsUnique() {
				options := storedvalue.ReadOptions{Spilled: j.isSpilled}
				owners = append(owners, storage.RowRead{Table: j.definition.Table, Key: entry.Key, Options: options})
			}
		}
		scanned.owners = owners[start:]
		slice.rows, slice.entryCount = append(slice.rows, scanned), slice.entryCount+len(scanned.entries)
	}
	err := j.store.GetRows(owners)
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

// deriveEntries returns the entries of a row in its stored form, or why the index rejects it.
func deriveEntries(codec *storedvalue.Codec, definition *index.Definition, key, stored []byte) ([]index.Entry, error) {
	text, decodeErr := codec.Decode(stored)
	if decodeErr != nil {
		return nil, errors.New(decodeErr.Message)
	}
	value, err := document.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("the value is not JSON: %w", err)
	}
	return definition.AppendEntries(nil, key, value)
}
