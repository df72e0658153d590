package kvstore

import (
	"cmp"
	"slices"
	"sync"

	"github.com/tidwall/btree"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/storage"
)

// maxLeasedSnapshots exceeds what one leader allows. It bounds the sum of the snapshots of successive leaders,
// and those whose leases a fast clock has lengthened.
const maxLeasedSnapshots = 8192

// leasedSnapshots holds the snapshots of logentry.KindSnapshot entries, until the time of the applied log passes their
// leases. They are not stored, so a restart keeps only those whose entries it replays. See journal/snapshots.md.
type leasedSnapshots struct {
	// mutex also guards leasedSnapshot.expiresAt and evictableAt.
	mutex sync.RWMutex
	byID  map[api.SnapshotID]*leasedSnapshot
	// byExpiry has the same elements.
	byExpiry *btree.BTreeG[*leasedSnapshot]
}

func expiresEarlier(left, right *leasedSnapshot) bool {
	return cmp.Or(cmp.Compare(left.expiresAt, right.expiresAt),
		cmp.Compare(left.id.Position.Index, right.id.Position.Index)) < 0
}

// reset requires that the store has released all its snapshots.
func (l *leasedSnapshots) reset() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.byID = map[api.SnapshotID]*leasedSnapshot{}
	l.byExpiry = btree.NewBTreeGOptions(expiresEarlier, btree.Options{NoLocks: true})
}

// extendLease adds snapshot if it is new. It requires mutex.
func (l *leasedSnapshots) extendLease(snapshot *leasedSnapshot, expiresAt, frameMillis int64) {
	evictableAt := expiresAt - snapshot.clockLeadMillis
	if evictableAt <= frameMillis { // The clock was corrected before this renewal.
		evictableAt = expiresAt
	}
	snapshot.evictableAt = max(snapshot.evictableAt, evictableAt)
	l.byExpiry.Delete(snapshot)
	snapshot.expiresAt = max(snapshot.expiresAt, expiresAt)
	l.byExpiry.Set(snapshot)
	l.byID[snapshot.id] = snapshot
}

// removeExpired also removes the snapshots beyond maxLeasedSnapshots with the lowest evictableAt. It requires mutex.
func (l *leasedSnapshots) removeExpired(unixMillis int64) (removed []*leasedSnapshot) {
	for l.byExpiry.Len() > 0 {
		first, _ := l.byExpiry.Min()
		if first.expiresAt > unixMillis {
			if l.byExpiry.Len() <= maxLeasedSnapshots {
				break
			}
			first = slices.MinFunc(l.byExpiry.Items(), func(left, right *leasedSnapshot) int {
				return cmp.Compare(left.evictableAt, right.evictableAt)
			})
		}
		l.byExpiry.Delete(first)
		delete(l.byID, first.id)
		removed = append(removed, first)
	}
	return removed
}

// FindSnapshot implements storage.Store.
func (s *Store) FindSnapshot(id api.SnapshotID, unixMillis int64) storage.Snapshot {
	s.leased.mutex.RLock()
	defer s.leased.mutex.RUnlock()
	snapshot := s.leased.byID[id]
	if snapshot == nil || snapshot.expiresAt <= unixMillis {
		return nil
	}
	return snapshot
}

// GetSnapshotExpiry returns the end of a snapshot's lease, or 0 if the store lacks it. It does not block.
func (s *Store) GetSnapshotExpiry(id api.SnapshotID) (unixMillis int64) {
	s.leased.mutex.RLock()
	defer s.leased.mutex.RUnlock()
	if snapshot := s.leased.byID[id]; snapshot != nil {
		return snapshot.expiresAt
	}
	return 0
}

// CountSnapshots returns the number of snapshots that FindSnapshot can return. It does not block.
func (s *Store) CountSnapshots() int {
	s.leased.mutex.RLock()
	defer s.leased.mutex.RUnlock()
	return len(s.leased.byID)
}

// ReleaseOutdatedSnapshots ends the leased snapshots that may hold rows which have since been replaced or dropped, and
// returns their number. It is for a full disk: leases end only by the log, which a full disk stops. It does not wait for
// Apply, or for reads.
func (s *Store) ReleaseOutdatedSnapshots() int {
	lastWriteIndex, current := s.GetLastWriteIndex(nil), s.catalog.Load()
	var outdated []*leasedSnapshot
	s.leased.mutex.Lock()
	defer s.leased.mutex.Unlock()
	for id, snapshot := range s.leased.byID {
		if id.Position.Index < lastWriteIndex || slices.ContainsFunc(snapshot.catalog.Live, current.isDropped) {
			s.leased.byExpiry.Delete(snapshot)
			delete(s.leased.byID, id)
			outdated = append(outdated, snapshot)
		}
	}
	if len(outdated) > 0 {
		s.runBackground(func() { s.closeSnapshots(outdated) })
	}
	return len(outdated)
}

// updateSnapshots runs between the commit of a batch and its publication, so a reader that sees an entry applied finds
// its snapshot.
func (a *applier) updateSnapshots() error {
	leased, logged := &a.store.leased, a.loggedSnapshots
	a.loggedSnapshots = nil
	leased.mutex.Lock()
	defer leased.mutex.Unlock()
	if logged != nil && a.replay == nil {
		if err := a.applyLeases(logged); err != nil {
			return err
		}
	}
	if expired := leased.removeExpired(a.progress.frameMillis); len(expired) > 0 {
		store := a.store
		a.backgroundWork = append(a.backgroundWork, func() { store.closeSnapshots(expired) })
	}
	return nil
}

func (a *applier) applyLeases(logged *logentry.Snapshots) error {
	leased := &a.store.leased
	for _, lease := range logged.Leases {
		snapshot := leased.byID[lease.ID]
		if lease.ID.Position == a.progress.applied && snapshot == nil {
			rows, err := a.store.newSnapshot()
			if err != nil {
				return err
			}
			snapshot = &leasedSnapshot{
				id: lease.ID, rows: rows, catalog: a.catalog, incompleteTables: logged.IncompleteTables,
				intentKeys:      a.store.intents.copyKeys(),
				clockLeadMillis: max(lease.ID.UnixMillis-a.progress.frameMillis, 0),
			}
		}
		if snapshot != nil {
			leased.extendLease(snapshot, lease.ExpiresAt, a.progress.frameMillis)
		}
	}
	return nil
}

func (s *Store) closeSnapshots(expired []*leasedSnapshot) {
	for _, snapshot := range expired {
		if err := snapshot.close(); err != nil {
			s.health.setFailure(err)
		}
	}
}

// copyKeys returns the keys of the intents after the last committed batch, in constant time.
func (s *intentSet) copyKeys() *btree.BTreeG[intentKey] {
	s.publish()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.keys.Copy()
}
