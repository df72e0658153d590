// Package backup copies a cluster's data out of a running node, and starts a new cluster from such a copy
// or from the disks that survived the loss of a majority.
package backup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/archive"
	"github.com/tervola/quorate/internal/storage/diskio"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

const (
	chunkBytes    = 2 << 20
	checksumBytes = 4
	// A snapshot retains disk space as the store changes, so they are few and an abandoned one is released.
	maxOpenSnapshots = 2
	idleTimeout      = 30 * time.Second
	// exportPressure allows three quarters of the time. Much of a page's is CPU, and its reads are small and serial.
	exportPressure = 2.0 / 3
)

// BeginRequest is the argument of api.AdminBackupBegin.
type BeginRequest struct {
	// FormatVersion keeps the command of another release from saving a stream that it cannot describe.
	FormatVersion int `json:"format_version"`
}

// Description is the result of api.AdminBackupBegin.
type Description struct {
	// Checkpoint lists the files whose concatenation is store.data. In the result it lists none.
	Checkpoint storage.Manifest `json:"checkpoint"`
	// State has the catalog, a History that contains the checkpoint, and every fence that stood at it.
	State *metadata.State `json:"state"`
	// Suspended is nil if the node or the command was of release 0.2.0 or earlier.
	Suspended *SuspendedWrites `json:"suspended,omitempty"`
}

// ChunkRequest is the argument of api.AdminBackupRead and api.AdminBackupEnd.
type ChunkRequest struct {
	ID uint64 `json:"id"`
	// After is the last key of the previous chunk.
	After []byte `json:"after,omitempty"`
}

// Source serves snapshots of a node's store to `quorate backup`. It is safe for concurrent use.
type Source struct {
	Store *kvstore.Store
	// Archive serves the log that follows a snapshot.
	Archive *archive.Source
	budget  *diskio.Budget
	mutex   sync.Mutex
	open    map[uint64]*openSnapshot
}

type openSnapshot struct {
	// mutex guards snapshot.
	mutex     sync.Mutex
	snapshot  *kvstore.Snapshot
	idleTimer *time.Timer
}

// NewSource returns a Source for data. Its reads count toward budget, which may be nil.
func NewSource(data *kvstore.Store, budget *diskio.Budget) *Source {
	return &Source{Store: data, budget: budget, open: map[uint64]*openSnapshot{}}
}

// OpenSnapshot takes a snapshot of everything that the store has applied. The caller sets the result's State.
func (s *Source) OpenSnapshot(request BeginRequest) (*Description, error) {
	if request.FormatVersion != formatVersion {
		return nil, fmt.Errorf(
			"this node serves backups of format version %d; use the quorate command of its release", formatVersion)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.open) >= maxOpenSnapshots {
		return nil, fmt.Errorf("this node already serves %d backups; an abandoned one ends after %s",
			len(s.open), idleTimeout)
	}
	snapshot, err := s.Store.OpenSnapshot()
	if err != nil {
		return nil, err
	}
	suspended, err := describeSuspended(snapshot)
	if err != nil {
		return nil, errors.Join(err, snapshot.Close())
	}
	id := rand.Uint64N(1 << 53) // It is exact in any JSON decoder.
	s.open[id] = &openSnapshot{snapshot: snapshot, idleTimer: time.AfterFunc(idleTimeout, func() {
		_ = s.CloseSnapshot(id)
	})}
	return &Description{Checkpoint: storage.Manifest{ID: id, Applied: snapshot.Position}, Suspended: suspended}, nil
}

// ReadChunk returns the next page of a snapshot's export, followed by its little-endian CRC-32.
func (s *Source) ReadChunk(request ChunkRequest) ([]byte, error) {
	s.mutex.Lock()
	open := s.open[request.ID]
	s.mutex.Unlock()
	if open == nil {
		return nil, errors.New("the backup's snapshot no longer exists: it was idle for too long, or the node restarted")
	}
	open.mutex.Lock()
	defer open.mutex.Unlock()
	// A page can take long if it skips many deleted rows.
	open.idleTimer.Stop()
	defer open.idleTimer.Reset(idleTimeout)
	var page []byte
	task := diskio.Task{Budget: s.budget, GetPressure: func() float64 { return exportPressure }}
	err := task.RunStep(func() (err error) {
		page, err = open.snapshot.ExportPage(request.After)
		return err
	})
	if err != nil {
		return nil, err
	}
	return binary.LittleEndian.AppendUint32(page, crc32.ChecksumIEEE(page)), nil
}

// CloseSnapshot releases a snapshot if it is still open.
func (s *Source) CloseSnapshot(id uint64) error {
	s.mutex.Lock()
	open := s.open[id]
	delete(s.open, id)
	s.mutex.Unlock()
	if open == nil {
		return nil
	}
	open.mutex.Lock()
	defer open.mutex.Unlock()
	open.idleTimer.Stop()
	return open.snapshot.Close()
}
