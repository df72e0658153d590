// Package kvstore holds a node's applied state: rows, request IDs and the markers of aborted and merged
// entries. The logic is written once over an ordered key-value backend, which is Pebble in a server
// (Open) and a B-tree in the simulator (MemoryDisk). keys.go describes the format.
package kvstore

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/diskio"
)

// ErrClosed reports use of a closed store, or of a snapshot whose store was closed or rebuilt.
var ErrClosed = errors.New("store was closed or replaced by a checkpoint")

// ErrStillOpen reports that Close has given up. Until the process ends, the store may write to its directory, and
// holds the lock of that path.
var ErrStillOpen = errors.New("the store has not closed")

// damagedCloseTimeout bounds the close of a damaged store, whose failing compactions can stall its flush for ever.
const damagedCloseTimeout = 15 * time.Second

// Store implements storage.Store.
type Store struct {
	root         rootDirectory
	openDatabase opener
	// runBackground runs work that must not delay Apply.
	runBackground func(work func())
	retention     retentionPolicy
	budget        *diskio.Budget
	// allowsPointers is nil for a store in memory.
	allowsPointers func() bool

	// mutex is held for reading during every use of database and spill, and for writing to replace them.
	mutex    sync.RWMutex
	database database // nil once closed.
	spill    *spill   // nil while nothing is spilled.
	requests *requestIndex
	intents  intentSet
	applier  applier // Used only by Apply.

	// applied and catalog are published after the batch that changes them has committed.
	applied       atomic.Pointer[api.Position]
	appliedMillis atomic.Int64
	catalog       atomic.Pointer[catalog]
	// nextCatalog is published before that batch commits.
	nextCatalog atomic.Pointer[catalog]

	// The next fields are published from retentionState before the batch that changes it commits.
	horizonMutex                         sync.Mutex
	horizon                              storage.RequestHorizon
	hasLegacyRequests, hasLaterConflicts atomic.Bool

	lastWrites lastWrites
	// estimateMutex limits EstimateTableSizes to one core.
	estimateMutex sync.Mutex

	// stagedIndex is the applied index of the checkpoint in the staging directory, or 0.
	stagedIndex atomic.Uint64
	// stagedSource is the api.NodeID of that checkpoint's source, and stagedBytes the size of its complete files.
	stagedSource atomic.Uint32
	stagedBytes  atomic.Int64

	snapshots sync.Map // The set of open *Snapshot.
	leased    leasedSnapshots
	digests   digestList
	// health is never tripped for a store in memory.
	health *health
}

var _ storage.Store = (*Store)(nil)

// Open opens or creates the store in directory, which it owns entirely. An error that wraps
// storage.ErrCorrupt means that the directory is damaged.
//
// While the disk is full, reads continue, and Apply blocks once the write buffer is full.
func Open(directory string, options Options) (*Store, error) {
	options.setDefaults()
	options.FS = diskio.RereadFS{FS: diskio.ReopenFS{FS: options.FS}}
	diskHealth, retention := new(health), newRetentionPolicy(options.RequestIDRetention, options.RequestIDMemoryBytes)
	retention.maxFilterBytes = options.MaxRequestFilterBytes
	return openStore(options.FS, directory, &Store{
		health:         diskHealth,
		budget:         options.Budget,
		allowsPointers: options.allowsPointers,
		runBackground:  runGoroutine,
		retention:      retention,
		openDatabase: func(directory string, mode openMode) (database, error) {
			return openPebble(directory, mode, options, diskHealth)
		},
	})
}

func runGoroutine(work func()) { go work() }

func openStore(fs vfs.FS, directory string, s *Store) (*Store, error) {
	s.root = rootDirectory{fs, directory}
	err := s.root.create()
	if err == nil {
		err = s.load()
	}
	if err == nil {
		err = s.root.remove(spillName, checkpointsName, obsoleteName)
	}
	if err != nil {
		return nil, fmt.Errorf("open store %s: %w", directory, errors.Join(err, s.unload()))
	}
	return s, nil
}

func (s *Store) mayWritePointers() bool { return s.allowsPointers != nil && s.allowsPointers() }

// load completes a committed install, opens the database and derives the state in memory from it.
func (s *Store) load() (err error) {
	if err := s.root.finishInstall(); err != nil {
		return err
	}
	if s.database, err = s.openDatabase(s.root.getPath(dataName), modePrimary); err != nil {
		return err
	}
	s.applier = applier{store: s, catalog: new(catalog), expirySweep: expirySweep{added: expiryBounds{}}}
	if s.applier.progress, err = readProgress(s.database); err != nil {
		return err
	}
	if err := s.database.get(catalogKey, s.applier.catalog.decode); err != nil {
		return err
	}
	if s.requests, err = loadRequestIndex(s.database, &s.retention, minLoadSegmentLength); err != nil {
		return err
	}
	s.loadRetention()
	s.leased.reset()
	if err := s.intents.load(s.database); err != nil {
		return err
	}
	if err := s.loadStaging(); err != nil {
		return err
	}
	s.nextCatalog.Store(s.applier.catalog)
	s.lastWrites.reset(s.applier.progress.applied.Index)
	s.applier.publish()
	return nil
}

// unload closes the snapshots and databases. The caller holds mutex for writing.
func (s *Store) unload() error {
	if s.database == nil {
		return nil
	}
	err := s.deleteSpill(s.spill)
	for snapshot := range s.snapshots.Range {
		err = errors.Join(err, snapshot.(*Snapshot).release())
	}
	err = errors.Join(err, s.database.close())
	s.database = nil
	s.spill = nil
	return err
}

// useDatabase calls use while the database can be neither closed nor replaced.
func (s *Store) useDatabase(use func() error) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.database == nil {
		return ErrClosed
	}
	return use()
}

// Flush makes every applied frame durable. If the disk is full or has failed, it returns that error.
func (s *Store) Flush() error { return s.health.runUntilBlocked(s.runBackground, s.flushDatabase) }

func (s *Store) flushDatabase() error {
	return s.useDatabase(func() error { return s.database.flush() })
}

// Close flushes and closes the store. If the disk is full or has failed, it returns that error and ErrStillOpen without
// waiting for the flush. Damage usually blocks no flush, so Close then waits, and a repair can follow.
func (s *Store) Close() error {
	closed := make(chan struct{})
	err := s.health.runUntilBlocked(s.runBackground, func() error {
		defer close(closed)
		err := s.flushDatabase()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return errors.Join(err, s.unload())
	})
	if errors.Is(err, storage.ErrCorrupt) {
		select {
		case <-closed:
		case <-time.After(damagedCloseTimeout):
		}
	}
	select {
	case <-closed:
		return err
	default:
		return errors.Join(err, ErrStillOpen)
	}
}

// GetApplied implements storage.Store.
func (s *Store) GetApplied() api.Position { return *s.applied.Load() }

// GetAppliedMillis implements storage.Store.
func (s *Store) GetAppliedMillis() int64 { return s.appliedMillis.Load() }

// IsFenced implements storage.Store.
func (s *Store) IsFenced(table api.TableID) bool { return s.catalog.Load().isFenced(table) }

// IsDropped implements storage.Store.
func (s *Store) IsDropped(table api.TableID) bool { return s.nextCatalog.Load().isDropped(table) }

// GetFlushedIndex implements storage.Store. It also reports failures of flushes and compactions.
func (s *Store) GetFlushedIndex() (uint64, error) {
	if err := s.health.getFailure(); err != nil {
		return 0, err
	}
	var flushed progress
	err := s.useDatabase(func() error { return s.database.getFlushed(progressKey, flushed.decode) })
	return flushed.applied.Index, err
}

// GetPressure implements storage.Store.
func (s *Store) GetPressure() (pressure float64) {
	s.tryUseBuffer(func(buffer *writeBuffer) { pressure = buffer.getPressure() })
	return pressure
}

// tryUseBuffer calls use if the store is open on a disk, and nothing is about to close or replace it.
func (s *Store) tryUseBuffer(use func(buffer *writeBuffer)) {
	if !s.mutex.TryRLock() {
		return
	}
	defer s.mutex.RUnlock()
	if buffer, isOnDisk := s.database.(*writeBuffer); isOnDisk {
		use(buffer)
	}
}

// GetMetrics returns the storage engine's current figures.
func (s *Store) GetMetrics() (metrics Metrics, err error) {
	err = s.useDatabase(func() error {
		metrics = s.database.getMetrics()
		metrics.RequestIndexBytes = s.requests.getSize()
		return nil
	})
	return metrics, err
}
