package kvstore

import (
	"encoding/hex"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage"
)

// maxDigestCount bounds the digests that are retained or being computed.
const maxDigestCount = 8

// ErrNoDigest reports an applied position without a digest.
var ErrNoDigest = errors.New("no digest at this position: the node has since restarted, been rebuilt or computed newer digests")

// Digest summarizes the tables, keys, values, versions and expiry times of all rows.
type Digest struct {
	// Ready is false, and the other fields are zero, until the entry is applied and the rows are hashed.
	Ready    bool   `json:"ready"`
	RowCount uint64 `json:"row_count"`
	// Hash is a 128-bit XXH3 hash in hexadecimal.
	Hash string `json:"hash"`
}

// digestJob serves the logentry.KindDigest entries of one frame.
type digestJob struct {
	positions []api.Position
	isEvicted atomic.Bool
	// result and err are guarded by digestList.mutex.
	result Digest
	err    error
}

type digestList struct {
	mutex sync.Mutex
	jobs  []*digestJob // Oldest first.
}

// addJob registers a job before its frame is published as applied, so that GetDigest never misses it.
func (l *digestList) addJob(positions []api.Position) *digestJob {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.jobs) == maxDigestCount {
		l.jobs[0].isEvicted.Store(true)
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
	s.digests.mutex.Lock()
	defer s.digests.mutex.Unlock()
	for _, job := range s.digests.jobs {
		if slices.Contains(job.positions, position) {
			return job.result, job.err
		}
	}
	return Digest{}, ErrNoDigest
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
		result, err := job.hashRows(snapshot)
		err = errors.Join(err, snapshot.Close())
		if errors.Is(err, storage.ErrCorrupt) {
			s.health.setFailure(err) // Pebble does not report a damaged blob file to its listener.
		}
		s.digests.mutex.Lock()
		defer s.digests.mutex.Unlock()
		job.result, job.err = result, err
	})
	return nil
}

func (j *digestJob) hashRows(snapshot *Snapshot) (Digest, error) {
	hasher := xxh3.New()
	var row []byte
	var rowCount uint64
	err := snapshot.scanRows(newPrefixSpan(prefixRow), func(rowKey []byte, value storedvalue.Value) error {
		if j.isEvicted.Load() {
			return ErrNoDigest
		}
		row = appendRowHeader(wire.AppendBytes(row[:0], rowKey), value.Version, value.ExpiresAt)
		row = wire.AppendBytes(row, value.Data)
		rowCount++
		_, err := hasher.Write(row)
		return err
	})
	if err != nil {
		return Digest{}, err
	}
	hash := hasher.Sum128().Bytes()
	return Digest{Ready: true, RowCount: rowCount, Hash: hex.EncodeToString(hash[:])}, nil
}
