package kvstore

import (
	"bytes"
	"errors"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/storage"
)

// snapshotRequest asks for a snapshot after the first frame whose time reaches unixMillis.
type snapshotRequest struct{ unixMillis int64 }

// RequestRangeSnapshot implements storage.RangeCopier.
func (s *Store) RequestRangeSnapshot(unixMillis int64) {
	s.snapshotRequest.Store(&snapshotRequest{unixMillis})
}

// TakeRangeSnapshot implements storage.RangeCopier.
func (s *Store) TakeRangeSnapshot() storage.RangeSnapshot {
	if snapshot := s.rangeSnapshot.Swap(nil); snapshot != nil {
		return snapshot
	}
	return nil
}

// ForceRangeSnapshot implements storage.RangeCopier.
func (s *Store) ForceRangeSnapshot() error {
	if s.snapshotRequest.Load() != nil {
		s.RequestRangeSnapshot(0)
	}
	return s.useDatabase(s.applier.takeDueSnapshot)
}

func (a *applier) isSnapshotDue() bool {
	request := a.store.snapshotRequest.Load()
	return request != nil && a.progress.frameMillis >= request.unixMillis
}

func (a *applier) takeDueSnapshot() error {
	if !a.isSnapshotDue() {
		return nil
	}
	a.store.snapshotRequest.Store(nil)
	snapshot, err := a.store.newSnapshot()
	if replaced := a.store.rangeSnapshot.Swap(snapshot); replaced != nil {
		err = errors.Join(err, replaced.release())
	}
	return err
}

// GetPosition implements storage.RangeSnapshot.
func (s *Snapshot) GetPosition() api.Position { return s.Position }

// ListBounds implements storage.RangeSnapshot.
func (s *Snapshot) ListBounds() ([][]byte, error) {
	bounds, err := s.store.ListSplitKeys(1024)
	bounds = append(bounds, []byte{0}, []byte{prefixRow}, []byte{prefixRow + 1}, []byte{0xff})
	slices.SortFunc(bounds, bytes.Compare)
	return slices.CompactFunc(bounds, bytes.Equal), err
}

// ReadPage implements storage.RangeSnapshot.
func (s *Snapshot) ReadPage(lower, upper []byte, maxBytes int) (page, next []byte, err error) {
	task := s.store.newTransferTask()
	page = make([]byte, 0, maxBytes+maxBytes/16)
	err = task.RunStep(func() error {
		return s.useReader(func(source reader) error {
			return source.scan(span{lower: lower, upper: upper}, ascending, func(key, value []byte) error {
				page = wire.AppendBytes(wire.AppendBytes(page, key), value)
				if len(page) < maxBytes {
					return nil
				}
				next = getSuccessor(key)
				return errStopScan
			})
		})
	})
	return page, next, err
}

type rangeInstaller struct {
	store  *Store
	staged database
}

// BeginRangeInstall implements storage.RangeCopier.
func (s *Store) BeginRangeInstall() (storage.RangeInstaller, error) {
	if err := s.root.remove(stagingIdentityName, stagingName); err != nil {
		return nil, err
	}
	staged, err := s.openDatabase(s.root.getPath(stagingName), modeSpill)
	if err != nil {
		return nil, err
	}
	return &rangeInstaller{s, staged}, nil
}

func (i *rangeInstaller) WritePage(page []byte) error {
	addKeys := func(changes batch) error {
		return visitPage(page, func(key, value []byte) error {
			changes.set(key, nil, value)
			return nil
		})
	}
	if onDisk, isOnDisk := i.staged.(*pebbleDatabase); isOnDisk {
		changes := onDisk.wrapBatch(onDisk.db.NewBatchWithSize(2 * len(page)))
		changes.recordError(addKeys(changes))
		return changes.commit()
	}
	return i.staged.update(addKeys)
}

func (i *rangeInstaller) Close() error { return i.staged.close() }

func (i *rangeInstaller) Commit(applied api.Position) error {
	if err := errors.Join(i.staged.flush(), i.Close()); err != nil {
		return err
	}
	files := installer{store: i.store, manifest: storage.Manifest{Applied: applied}}
	return files.Commit()
}
