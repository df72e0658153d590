package kvstore

import (
	"maps"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/codec/logentry"
)

// A backup has neither intents nor tombstones, from which Apply derives the effect of a resumed or a merged entry. So
// an archive records that effect as the source's store has decided it, and a restore replays it.

// CollectSuperseded returns ListSuperseded for each index in [firstIndex, lastIndex] that has such writes.
func (s *Store) CollectSuperseded(firstIndex, lastIndex uint64) (map[uint64][]uint32, error) {
	superseded := map[uint64][]uint32{}
	keys := span{lower: encodeIndexKey(prefixSuperseded, firstIndex), upper: encodeIndexKey(prefixSuperseded, lastIndex+1)}
	return superseded, s.useDatabase(func() error {
		return s.database.scan(keys, ascending, func(key, value []byte) error {
			reader := wire.NewReader(value)
			superseded[decodeIndex(key)] = wire.ReadList[uint32](reader)
			return checkRecord(reader, "superseded writes")
		})
	})
}

// ReplayOptions modifies Replay.
type ReplayOptions struct {
	// Superseded is the result of the source's CollectSuperseded.
	Superseded map[uint64][]uint32
	Tables     TableFilter
}

// TableFilter holds the only tables whose rows are written. If it is nil, all are.
type TableFilter []api.TableID

// Includes reports whether the rows of table are written.
func (f TableFilter) Includes(table api.TableID) bool { return f == nil || slices.Contains(f, table) }

// excludesTable is false if o is nil.
func (o *ReplayOptions) excludesTable(table api.TableID) bool {
	return o != nil && !o.Tables.Includes(table)
}

// Replay is Apply for frames that another store has applied. It fails if the disk is full, and the store must then be
// discarded.
func (s *Store) Replay(frames []logentry.Frame, aborted []uint64, options ReplayOptions) error {
	return s.health.runUntilBlocked(s.runBackground, func() error {
		s.applier.replay = &options
		defer func() { s.applier.replay = nil }()
		return s.Apply(frames, aborted)
	})
}

func (a *applier) replayCopy(copied *logentry.Entry, index uint64) error {
	if open := a.store.intents.byIndex[copied.Version.Index]; open != nil && open.version == copied.Version {
		a.closeIntent(copied.Version.Index)
	}
	if _, err := a.markCopied(copied.Version, index); err != nil {
		return err
	}
	a.applyCopy(copied, index, a.replay.Superseded[index])
	return nil
}

// DiscardIntents ends a replay, as a backup would: the undecided writes never take effect.
func (s *Store) DiscardIntents() error {
	defer s.intents.publish()
	return s.useDatabase(func() error {
		return s.database.update(func(changes batch) error {
			s.applier.batch = changes
			for _, index := range slices.Sorted(maps.Keys(s.intents.byIndex)) {
				s.applier.closeIntent(index)
			}
			return nil
		})
	})
}
