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

	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/storage"
)

const (
	chunkBytes    = 2 << 20
	checksumBytes = 4
	// A checkpoint retains disk space as the store changes, so they are few and an abandoned one is deleted.
	maxOpenCheckpoints = 2
	idleTimeout        = 30 * time.Second
)

// Description is the result of api.AdminBackupBegin.
type Description struct {
	Checkpoint storage.Manifest `json:"checkpoint"`
	// State has the catalog, a History that contains the checkpoint, and every fence that stood at it.
	State *control.State `json:"state"`
}

// ChunkRequest is the argument of api.AdminBackupRead and api.AdminBackupEnd.
type ChunkRequest struct {
	ID     uint64 `json:"id"`
	Offset int64  `json:"offset"`
}

// Source serves a node's checkpoints to `quorate backup`. It is safe for concurrent use.
type Source struct {
	Store storage.Store
	mutex sync.Mutex
	open  map[uint64]openCheckpoint
}

type openCheckpoint struct {
	storage.Checkpoint
	idleTimer *time.Timer
}

// NewSource returns a Source for store.
func NewSource(store storage.Store) *Source {
	return &Source{Store: store, open: map[uint64]openCheckpoint{}}
}

// OpenCheckpoint creates a checkpoint of everything that the store has applied.
func (s *Source) OpenCheckpoint() (storage.Manifest, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.open) >= maxOpenCheckpoints {
		return storage.Manifest{}, fmt.Errorf("this node already serves %d backups; an abandoned one ends after %s", len(s.open), idleTimeout)
	}
	id := rand.Uint64N(1 << 53) // It is exact in any JSON decoder.
	checkpoint, err := s.Store.CreateCheckpoint(id)
	if err != nil {
		return storage.Manifest{}, err
	}
	// If the deletion fails, the store deletes the checkpoint at its next start.
	s.open[id] = openCheckpoint{checkpoint, time.AfterFunc(idleTimeout, func() { _ = s.CloseCheckpoint(id) })}
	return checkpoint.GetManifest(), nil
}

// ReadChunk returns the next bytes of a checkpoint's stream, followed by their little-endian CRC-32.
func (s *Source) ReadChunk(request ChunkRequest) ([]byte, error) {
	s.mutex.Lock()
	checkpoint, isOpen := s.open[request.ID]
	s.mutex.Unlock()
	if !isOpen {
		return nil, errors.New("the backup's checkpoint no longer exists: it was idle for too long, or the node restarted")
	}
	checkpoint.idleTimer.Reset(idleTimeout)
	manifest := checkpoint.GetManifest()
	size := manifest.GetSize()
	if request.Offset < 0 || request.Offset >= size {
		return nil, fmt.Errorf("offset %d is outside the checkpoint of %d bytes", request.Offset, size)
	}
	length := min(size-request.Offset, chunkBytes)
	chunk := make([]byte, length, length+checksumBytes)
	if _, err := checkpoint.ReadAt(chunk, request.Offset); err != nil {
		return nil, err
	}
	return binary.LittleEndian.AppendUint32(chunk, crc32.ChecksumIEEE(chunk)), nil
}

// CloseCheckpoint deletes a checkpoint if it is still open.
func (s *Source) CloseCheckpoint(id uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	checkpoint, isOpen := s.open[id]
	if !isOpen {
		return nil
	}
	delete(s.open, id)
	checkpoint.idleTimer.Stop()
	return checkpoint.Close()
}
