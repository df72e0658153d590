package kvstore

import (
	"maps"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/storage"
)

// An intent ends with its epoch, unless the next epoch's first frame suspends it: its commit decision may be behind a
// fence. It then lasts as long as its table is fenced, so that the merge can resume it.

// closeEarlierIntents follows a catalog entry of frame. previousEpoch is read from the frame before.
func (a *applier) closeEarlierIntents(frame *logentry.Header, previousEpoch uint64) {
	byIndex, suspended := a.store.intents.byIndex, slices.Sorted(slices.Values(frame.Suspended))
	for _, index := range slices.Sorted(maps.Keys(byIndex)) {
		open := byIndex[index]
		_, isSuspended := slices.BinarySearch(suspended, index)
		isInherited := isSuspended || open.version.Epoch < previousEpoch
		isInDoubt := isInherited && a.catalog.isFenced(open.firstTable)
		if open.version.Epoch < frame.Epoch && !isInDoubt {
			a.closeIntent(index)
		}
	}
}

// ListEpochIntents implements storage.Store.
func (s *Store) ListEpochIntents(epoch uint64) (intents []storage.Intent, err error) {
	err = s.useDatabase(func() error {
		return scanIntents(s.database, func(write *logentry.Entry, version api.Position) error {
			if version.Epoch == epoch {
				intents = append(intents, storage.Intent{Index: version.Index, Entry: write})
			}
			return nil
		})
	})
	return intents, err
}
