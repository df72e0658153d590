package kvstore

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/codec/index"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

// maxDigestCount bounds the digests that are retained or being computed.
const maxDigestCount = 8

// digestProgressBytes are hashed between two reports of progress.
const digestProgressBytes = 64 << 10

// ErrNoDigest reports an applied position without a digest.
var ErrNoDigest = errors.New(
	"no digest at this position: the node has since restarted, been rebuilt or computed newer digests")

// ErrDigestCancelled reports a digest that CancelDigests ended.
var ErrDigestCancelled = errors.New("the digest was cancelled")

// Digest summarizes the tables, keys, values, versions and expiry times of all rows.
type Digest struct {
	// Ready is false, and Hash is empty, until the entry is applied and all rows are hashed.
	Ready    bool   `json:"ready"`
	RowCount uint64 `json:"row_count"`
	// Progress estimates the fraction of the rows that RowCount covers, until Ready.
	Progress float64 `json:"progress"`
	// Hash is a 128-bit XXH3 hash in hexadecimal.
	Hash string `json:"hash"`
	// Indexes needs Store.SetStateSource. RowCount omits their entries.
	Indexes []api.IndexCheck `json:"indexes,omitempty"`
}

// digestJob serves the logentry.KindDigest entries of one frame.
type digestJob struct {
	positions []api.Position
	// The remaining fields are guarded by digestList.mutex.
	result Digest
	// err ends the computation at its next report of progress.
	err error
	// lastKey is the last row that result.RowCount covers, until result.Ready.
	lastKey []byte
}

type digestList struct {
	mutex sync.Mutex
	jobs  []*digestJob // Oldest first.
	// getState may be nil.
	getState func() *metadata.State
}

// addJob registers a job before its frame is published as applied, so that GetDigest never misses it.
func (l *digestList) addJob(positions []api.Position) *digestJob {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.jobs) == maxDigestCount {
		l.jobs[0].err = ErrNoDigest
		l.jobs = l.jobs[1:]
	}
	job := &digestJob{positions: positions}
	l.jobs = append(l.jobs, job)
	return job
}

// GetDigest returns the digest for the logentry.KindDigest entry at position. It does not block: poll it
// until Digest.Ready or an error.
func (s *Store) GetDigest(position api.Position) (Digest, error) {
	if position.Index > s.GetApplied().Index {
		return Digest{}, nil
	}
	job := s.digests.copyJob(position)
	if job.result.Ready || job.err != nil || job.lastKey == nil {
		return job.result, job.err
	}
	var err error
	job.result.Progress, err = s.estimateFraction(newPrefixSpan(prefixRow), job.lastKey)
	return job.result, err
}

// EstimateFraction implements storage.Store.
func (s *Store) EstimateFraction(table api.TableID, key []byte) (float64, error) {
	return s.estimateFraction(newTableSpan(prefixRow, table), encodeTableKey(prefixRow, table, key))
}

func (s *Store) estimateFraction(rows span, rowKey []byte) (fraction float64, err error) {
	err = s.useDatabase(func() error {
		precedingBytes := s.database.estimateBytes(span{lower: rows.lower, upper: rowKey})
		fraction = float64(precedingBytes) / float64(max(s.database.estimateBytes(rows), precedingBytes, 1))
		return nil
	})
	return fraction, err
}

// SetStateSource gives digests the definitions of the indexes, which they then compare with their tables. getState may
// return nil. Call it before the first Apply.
func (s *Store) SetStateSource(getState func() *metadata.State) { s.digests.getState = getState }

func (l *digestList) newChecker() *index.Checker {
	var state *metadata.State
	if l.getState != nil {
		state = l.getState()
	}
	return index.NewChecker(cmp.Or(state, new(metadata.State)))
}

func (l *digestList) copyJob(position api.Position) digestJob {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, job := range l.jobs {
		if slices.Contains(job.positions, position) {
			return *job
		}
	}
	return digestJob{err: ErrNoDigest}
}

// CancelDigests ends every digest that is being computed. It does not block.
func (s *Store) CancelDigests() {
	s.digests.mutex.Lock()
	defer s.digests.mutex.Unlock()
	for _, job := range s.digests.jobs {
		if !job.result.Ready && job.err == nil {
			job.err = ErrDigestCancelled
		}
	}
}

// prepareDigest takes the snapshot for the digest entries at positions.
func (a *applier) prepareDigest(positions []api.Position) error {
	s := a.store
	job := s.digests.addJob(positions)
	snapshot, err := s.newSnapshot()
	if err != nil {
		return err
	}
	a.backgroundWork = append(a.backgroundWork, func() {
		result, err := s.digests.hashRows(job, snapshot)
		err = errors.Join(err, snapshot.Close())
		if errors.Is(err, storage.ErrCorrupt) {
			s.health.setFailure(err) // Pebble does not report a damaged blob file to its listener.
		}
		s.digests.mutex.Lock()
		defer s.digests.mutex.Unlock()
		job.result = result
		job.err = err
	})
	return nil
}

// reportProgress returns the error of a job that was cancelled or evicted.
func (l *digestList) reportProgress(job *digestJob, rowCount uint64, lastKey []byte) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	job.result.RowCount = rowCount
	job.lastKey = bytes.Clone(lastKey)
	return job.err
}

// hashRows reads at the pace of a transfer. Its steps are mostly CPU time, so it uses far less of the disk than that share.
// At the base share it would keep its snapshot of 2 billion rows for half a day, and with it all that is replaced meanwhile.
func (l *digestList) hashRows(job *digestJob, snapshot *Snapshot) (Digest, error) {
	snapshot.task = snapshot.store.newTransferTask()
	unreportedBytes := 0
	hasher := xxh3.New()
	var row []byte
	var rowCount uint64
	checker := l.newChecker()
	err := snapshot.scanRows(newPrefixSpan(prefixRow), func(rowKey []byte, value storedvalue.Value) error {
		row = appendRowHeader(wire.AppendBytes(row[:0], rowKey), value.Version, value.ExpiresAt)
		row = wire.AppendBytes(row, value.Data)
		if !checker.AddRow(decodeTable(rowKey), rowKey[tablePrefixBytes:], value.Data) {
			rowCount++
		}
		_, err := hasher.Write(row)
		unreportedBytes += len(row)
		if err != nil || unreportedBytes < digestProgressBytes {
			return err
		}
		unreportedBytes = 0
		return l.reportProgress(job, rowCount, rowKey)
	})
	if err != nil {
		return Digest{}, err
	}
	hash := hasher.Sum128().Bytes()
	return Digest{Ready: true, RowCount: rowCount, Hash: hex.EncodeToString(hash[:]), Indexes: checker.ListResults()}, nil
}
