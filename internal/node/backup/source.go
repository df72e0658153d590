// Package backup copies a cluster's data out of a running node. It starts a new cluster from such a copy and the
// archived log that follows it, or from the disks that survived the loss of a majority.
package backup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/archive"
	"github.com/tervola/quorate/internal/storage/diskio"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

const (
	chunkBytes    = 2 << 20
	checksumBytes = 4
	countBytes    = 4
	// rangeCount bounds the key ranges of a backup, which are read in parallel.
	rangeCount = 4
	// A snapshot retains disk space as the store changes, so they are few. An unused one is released after
	// resumeTimeout, or after idleTimeout if another backup needs its slot.
	maxOpenSnapshots = 2
	idleTimeout      = 30 * time.Second
	resumeTimeout    = 15 * time.Minute
	// exportPressure allows each range about half of the time. Much of a page's is CPU, and its reads are small.
	exportPressure = 2.0 / 3
)

// BeginRequest is the argument of api.AdminBackupBegin.
type BeginRequest struct {
	// FormatVersion keeps the command of another release from saving a stream that it cannot describe.
	FormatVersion int `json:"format_version"`
	// Base is the position of an earlier backup of this cluster. The rows that are unchanged since then lack values.
	Base api.Position `json:"base,omitzero"`
	// ResumeIDs names snapshots of interrupted backups. If one with the same Base is still open, it is the result.
	ResumeIDs []uint64 `json:"resume_ids,omitempty"`
	// NeedsCurrent excludes a snapshot that lacks an acknowledged write. Only a node that sets Description.Log accepts it.
	NeedsCurrent bool `json:"needs_current,omitempty"`
	// Release is the command's. See archive.CheckRelease.
	Release api.Release `json:"release,omitzero"`
}

// Description is the result of api.AdminBackupBegin.
type Description struct {
	// Checkpoint lists the parts or, up to streamFormatVersion, the files in dataName. In the result it lists none.
	Checkpoint storage.Manifest `json:"checkpoint"`
	// LogTime is not before the time of the checkpoint's last entry.
	LogTime    time.Time `json:"log_time,omitzero"`
	RangeCount int       `json:"range_count,omitempty"`
	// State has the catalog, a History that contains the checkpoint, and every fence that stood at it.
	State *metadata.State `json:"state"`
	// Suspended is nil if the node or the command was of release 0.2.0 or earlier.
	Suspended *SuspendedWrites `json:"suspended,omitempty"`
	LogSearch
	// NodeHashes is archive.HashDataNodes for the addresses at which the nodes ran. It is empty whenever Log is zero.
	NodeHashes []string `json:"node_hashes,omitempty"`
	// CountsScannedBytes says that the node knows ChunkRequest.NeedsScannedBytes, unlike one of release 0.3.0. It is
	// false in a manifest.
	CountsScannedBytes bool `json:"counts_scanned_bytes,omitempty"`
	// ResumeIdentity is a private key that the node keeps in memory with the snapshot, for download.encryptPart. It is
	// empty in a manifest, and from a node of release 0.4.0.
	ResumeIdentity string `json:"resume_identity,omitempty"`
}

// ChunkRequest is the argument of api.AdminBackupRead and api.AdminBackupEnd.
type ChunkRequest struct {
	ID uint64 `json:"id"`
	// KeyRange is below Description.RangeCount.
	KeyRange int `json:"range,omitempty"`
	// After is the last key of the range's previous chunk.
	After []byte `json:"after,omitempty"`
	// NeedsScannedBytes appends to the page how much of the store it covers, as 4 bytes in little-endian order.
	NeedsScannedBytes bool `json:"needs_scanned_bytes,omitempty"`
	// NeedsLog asks for the next LogSearch instead of a page of rows.
	NeedsLog bool `json:"needs_log,omitempty"`
}

// Source serves snapshots of a node's store to `quorate backup`. It is safe for concurrent use.
type Source struct {
	Store *kvstore.Store
	// Archive serves the log that follows a snapshot.
	Archive *archive.Source
	budget  *diskio.Budget
	// searchStepBytes is maxSummaryBytes, except in tests.
	searchStepBytes int

	mutex sync.Mutex
	open  map[uint64]*openSnapshot
	// knownLog is the result of the last step of any LogSearch.
	knownLog metadata.LogSummary
}

type openSnapshot struct {
	description          Description
	base, unchangedBelow api.Position
	// Range i holds the keys in (bounds[i], bounds[i+1]]. The first and the last bound are nil.
	bounds [][]byte
	// mutex is held for reading during each use of snapshot, and for writing to close it.
	mutex    sync.RWMutex
	snapshot *kvstore.Snapshot
	// searchMutex guards log, which is the result of the last step of the LogSearch.
	searchMutex sync.Mutex
	log         metadata.LogSummary
	// Source.mutex guards the remaining fields.
	usedAt      time.Time
	resumeTimer *time.Timer
}

// NewSource returns a Source for data. Its reads count toward budget, which may be nil.
func NewSource(data *kvstore.Store, budget *diskio.Budget) *Source {
	return &Source{Store: data, budget: budget, searchStepBytes: maxSummaryBytes, open: map[uint64]*openSnapshot{}}
}

// FindResumable returns the description of the snapshot that request can continue, or nil. With request.NeedsCurrent,
// the store and state must have every acknowledged change.
func (s *Source) FindResumable(request BeginRequest, state *metadata.State) *Description {
	for _, id := range request.ResumeIDs {
		open := s.useSnapshot(id)
		if open == nil || open.base != request.Base {
			continue
		}
		described := &open.description
		isCurrent := state.Version-state.GrantUpdateCount <= described.State.Version &&
			s.Store.GetLastWriteIndex(nil) <= described.Checkpoint.Applied.Index
		if isCurrent || !request.NeedsCurrent {
			return described
		}
		s.mutex.Lock()
		open.usedAt = time.Time{} // The next snapshot can take its slot, unless another command still reads it.
		s.mutex.Unlock()
	}
	return nil
}

// OpenSnapshot takes a snapshot of everything that the store has applied, and then calls getState.
func (s *Source) OpenSnapshot(request BeginRequest, getState func() (*metadata.State, error)) (*Description, error) {
	if request.FormatVersion != formatVersion {
		return nil, fmt.Errorf(
			"this node serves backups of format version %d; use the quorate command of its release", formatVersion)
	}
	snapshot, err := s.Store.OpenSnapshot()
	if err != nil {
		return nil, err
	}
	open := &openSnapshot{snapshot: snapshot, base: request.Base}
	open.description.CountsScannedBytes = true
	open.description.LogTime = time.UnixMilli(s.Store.GetAppliedMillis()).UTC()
	open.description.State, err = getState()
	if err == nil {
		open.description.LogSearch = s.beginLogSearch(open.description.State, snapshot.Position)
		open.log = open.description.Log
		if s.Archive.LocateMembers != nil {
			open.description.NodeHashes = archive.HashDataNodes(s.Archive.LocateMembers(open.description.State.Members))
		}
		err = open.describeContents(s.Store)
	}
	if err == nil {
		err = s.addSnapshot(open)
	}
	if err != nil {
		return nil, errors.Join(err, snapshot.Close())
	}
	return &open.description, nil
}

func (o *openSnapshot) describeContents(data *kvstore.Store) (err error) {
	id := rand.Uint64N(1 << 53) // It is exact in any JSON decoder.
	o.description.Checkpoint = storage.Manifest{ID: id, Applied: o.snapshot.Position}
	if o.description.Suspended, err = describeSuspended(o.snapshot); err != nil {
		return err
	}
	if o.description.ResumeIdentity, err = generateResumeIdentity(); err != nil {
		return err
	}
	if o.unchangedBelow, err = o.snapshot.FindUnchangedBound(o.base); err != nil {
		return err
	}
	splitKeys, err := data.ListSplitKeys(rangeCount)
	o.bounds = slices.Concat([][]byte{nil}, splitKeys, [][]byte{nil})
	o.description.RangeCount = len(splitKeys) + 1
	return err
}

func (s *Source) addSnapshot(added *openSnapshot) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, open := range s.open {
		if len(s.open) >= maxOpenSnapshots && time.Since(open.usedAt) > idleTimeout {
			if err := s.closeLocked(id); err != nil {
				return err
			}
		}
	}
	if len(s.open) >= maxOpenSnapshots {
		return fmt.Errorf("this node already serves %d backups; an abandoned one ends after %s", len(s.open), idleTimeout)
	}
	id := added.description.Checkpoint.ID
	added.usedAt = time.Now()
	added.resumeTimer = time.AfterFunc(resumeTimeout, func() { _ = s.CloseSnapshot(id) })
	s.open[id] = added
	return nil
}

// useSnapshot restarts the timeouts of a snapshot. It returns nil if that is not open.
func (s *Source) useSnapshot(id uint64) *openSnapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	open := s.open[id]
	if open != nil {
		open.usedAt = time.Now()
		open.resumeTimer.Reset(resumeTimeout)
	}
	return open
}

// ReadChunk returns the next page of a snapshot's export, followed by its little-endian CRC-32.
func (s *Source) ReadChunk(request ChunkRequest) ([]byte, error) {
	open := s.useSnapshot(request.ID)
	if open == nil {
		return nil, errors.New("the backup's snapshot no longer exists: it was idle for too long, or the node restarted")
	}
	if count := open.description.RangeCount; request.KeyRange < 0 || request.KeyRange >= count {
		return nil, fmt.Errorf("range is %d; expected 0 to %d", request.KeyRange, count-1)
	}
	query := kvstore.ExportQuery{
		After: request.After, Through: open.bounds[request.KeyRange+1], UnchangedBelow: open.unchangedBelow,
	}
	if len(query.After) == 0 {
		query.After = open.bounds[request.KeyRange]
	}
	open.mutex.RLock()
	defer open.mutex.RUnlock()
	var page []byte
	var scannedBytes int
	task := diskio.Task{Budget: s.budget, GetPressure: func() float64 { return exportPressure }}
	err := task.RunStep(func() (err error) {
		if request.NeedsLog {
			page, err = s.readLogSearch(open)
		} else {
			page, scannedBytes, err = open.snapshot.ExportPage(query)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if request.NeedsScannedBytes {
		page = binary.LittleEndian.AppendUint32(page, uint32(scannedBytes))
	}
	return binary.LittleEndian.AppendUint32(page, crc32.ChecksumIEEE(page)), nil
}

// CloseSnapshot releases a snapshot if it is still open.
func (s *Source) CloseSnapshot(id uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.closeLocked(id)
}

func (s *Source) closeLocked(id uint64) error {
	open := s.open[id]
	if open == nil {
		return nil
	}
	delete(s.open, id)
	open.resumeTimer.Stop()
	open.mutex.Lock()
	defer open.mutex.Unlock()
	return open.snapshot.Close()
}
