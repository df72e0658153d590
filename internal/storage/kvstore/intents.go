package kvstore

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidwall/btree"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/storage"
)

// A write that apply skips is kept as an intent until the log decides it: by its copy (logentry.KindResumed), by an
// abort record, or by the start of a later epoch. An aborted write is thus an intent for the few frames up to its
// abort record. Intents serve two purposes:
//
//   - A local read of an intent's key is declined, because its result might be a state that no serial order has.
//   - The node really holds a write that it has confirmed, so a checkpoint carries it, and a recovery can commit it.
//     A recovery may lack the abort record, and then leaves out the keys that later writes have superseded.

// intent is an undecided write. Snapshots read its version and outcome, and only the writer uses the rest.
type intent struct {
	outcome atomic.Uint32
	version api.Position
	keys    []intentKey
	// firstTable contains the first key, or is 0.
	firstTable api.TableID
	// superseded holds the offsets of the keys that a later write has changed.
	superseded []uint32
}

// intentKey is the key of the write at offset in the intent at index.
type intentKey struct {
	rowKey string
	index  uint64
	offset uint32
	owner  *intent
}

func isKeyLess(left, right intentKey) bool {
	return cmp.Or(cmp.Compare(left.rowKey, right.rowKey), cmp.Compare(left.index, right.index)) < 0
}

// intentSet indexes the stored intents. For readers, a key enters before its batch commits and leaves afterwards.
type intentSet struct {
	// The writer changes keys and addedCount under mutex, and reads them without it.
	mutex      sync.RWMutex
	keys       *btree.BTreeG[intentKey]
	addedCount uint64

	// Only the writer uses the remaining fields. released holds the keys that leave when the open batch has committed.
	byIndex  map[uint64]*intent
	released []intentKey
	// releasedBelow maps a row key to an index below which all its elements of keys are in released.
	releasedBelow map[string]uint64
}

// load replaces the set with the intents in source.
func (s *intentSet) load(source reader) error {
	s.mutex.Lock()
	s.keys = btree.NewBTreeGOptions(isKeyLess, btree.Options{NoLocks: true})
	s.addedCount++
	s.mutex.Unlock()
	s.byIndex = map[uint64]*intent{}
	s.released = nil
	s.releasedBelow = map[string]uint64{}
	err := scanIntents(source, func(write *logentry.Entry, version api.Position) error {
		s.add(write, version)
		return nil
	})
	for index, open := range s.byIndex {
		err = cmp.Or(err, source.get(encodeIndexKey(prefixSuperseded, index), func(data []byte) error {
			reader := wire.NewReader(data)
			open.superseded = wire.ReadList[uint32](reader)
			for _, offset := range open.superseded {
				s.released = append(s.released, open.keys[offset])
			}
			return checkRecord(reader, "superseded writes")
		}))
	}
	return err
}

func scanIntents(source reader, visit func(write *logentry.Entry, version api.Position) error) error {
	return source.scan(newPrefixSpan(prefixIntent), ascending, func(_, data []byte) error {
		return visitIntent(data, visit)
	})
}

func visitIntent(data []byte, visit func(write *logentry.Entry, version api.Position) error) error {
	frame, err := logentry.ParseFrame(slices.Clone(data))
	if err != nil {
		return fmt.Errorf("%w: store intent: %w", storage.ErrCorrupt, err)
	}
	entries, err := frame.DecodeEntries()
	if err != nil {
		return fmt.Errorf("%w: store intent: %w", storage.ErrCorrupt, err)
	}
	return visit(&entries[0], frame.Last())
}

func (s *intentSet) add(write *logentry.Entry, version api.Position) {
	added := &intent{version: version}
	if len(write.Writes) > 0 {
		added.firstTable = write.Writes[0].Table
	}
	s.byIndex[version.Index] = added
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.addedCount++
	for offset := range write.Writes {
		rowKey := encodeTableKey(prefixRow, write.Writes[offset].Table, write.Writes[offset].Key)
		key := intentKey{string(rowKey), version.Index, uint32(offset), added}
		added.keys = append(added.keys, key)
		s.keys.Set(key)
	}
}

// publish follows the commit of a batch.
func (s *intentSet) publish() {
	if len(s.released) == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range s.released {
		s.keys.Delete(key)
	}
	s.released = nil
	s.releasedBelow = map[string]uint64{}
}

// FindIntent implements storage.Store.
func (s *Store) FindIntent(table api.TableID, start, end []byte) (isFound bool, addedCount uint64) {
	set := &s.intents
	set.mutex.RLock()
	defer set.mutex.RUnlock()
	if set.keys.Len() == 0 {
		return false, set.addedCount
	}
	upper := newTableSpan(prefixRow, table).upper
	if len(end) > 0 {
		upper = encodeTableKey(prefixRow, table, end)
	}
	set.keys.Ascend(intentKey{rowKey: string(encodeTableKey(prefixRow, table, start))}, func(key intentKey) bool {
		isFound = key.rowKey < string(upper)
		return false
	})
	return isFound, set.addedCount
}

// ListIntents returns the copies that would commit the undecided writes, in their order.
func (s *Store) ListIntents() (copies []*logentry.Entry, err error) {
	err = s.useDatabase(func() error {
		return scanIntents(s.database, func(write *logentry.Entry, version api.Position) error {
			copies = append(copies, new(logentry.NewCopy(logentry.KindResumed, write, version)))
			return nil
		})
	})
	return copies, err
}

// ScanIntents visits the snapshot's undecided writes in their order, and returns the first error of visit.
func (s *Snapshot) ScanIntents(visit func(write *logentry.Entry, version api.Position) error) error {
	return s.useReader(func(source reader) error { return scanIntents(source, visit) })
}

func (a *applier) openIntent(write *logentry.Entry, version api.Position) {
	header := logentry.Header{Epoch: version.Epoch, FirstIndex: version.Index}
	frame := logentry.EncodeFrame(header, []*logentry.Entry{write}, logentry.CompressionNone)
	a.batch.set(encodeIndexKey(prefixIntent, version.Index), nil, frame.Data)
	a.store.intents.add(write, version)
}

// closeIntent does nothing unless there is an intent at index.
func (a *applier) closeIntent(index uint64) {
	set := &a.store.intents
	closed := set.byIndex[index]
	if closed == nil {
		return
	}
	closed.outcome.CompareAndSwap(intentUndecided, intentAborted)
	delete(set.byIndex, index)
	set.released = append(set.released, closed.keys...)
	a.batch.delete(encodeIndexKey(prefixIntent, index))
	if len(closed.superseded) > 0 {
		a.batch.delete(encodeIndexKey(prefixSuperseded, index))
	}
}

// supersedeIntents records that a write with version has changed rowKey.
func (a *applier) supersedeIntents(rowKey []byte, version api.Position) {
	set := &a.store.intents
	if len(set.byIndex) == 0 {
		return
	}
	pivot := intentKey{rowKey: string(rowKey), index: set.releasedBelow[string(rowKey)]}
	set.keys.Ascend(pivot, func(key intentKey) bool {
		if key.rowKey != pivot.rowKey || key.index >= version.Index {
			return false
		}
		open := set.byIndex[key.index]
		if open != nil && !open.version.Less(version) {
			return false // The later intents have later versions.
		}
		set.releasedBelow[key.rowKey] = key.index + 1
		if open != nil && !slices.Contains(open.superseded, key.offset) {
			open.superseded = append(open.superseded, key.offset)
			slices.Sort(open.superseded)
			a.batch.set(encodeIndexKey(prefixSuperseded, key.index), wire.AppendList(nil, open.superseded), nil)
			set.released = append(set.released, key)
		}
		return true
	})
}

// applyResumed applies the writes of the copy at index that no later write has superseded.
func (a *applier) applyResumed(resumed *logentry.Entry, index uint64) error {
	open := a.store.intents.byIndex[resumed.Version.Index]
	if open == nil {
		return fmt.Errorf("%w: entry %d resumes the write at %v, which has no intent", storage.ErrCorrupt, index,
			resumed.Version)
	}
	open.outcome.Store(intentCommitted)
	a.closeIntent(resumed.Version.Index)
	a.batch.set(encodeMergedKey(resumed.Version), wire.AppendUint(nil, index), nil)
	a.applyCopy(resumed, index, open.superseded)
	return nil
}
