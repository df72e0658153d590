package storeread

import (
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/storage"
)

// ReadHints answers a query of the leader.
func ReadHints(store storage.Store, query forward.HintQuery) (*forward.Hints, error) {
	hints := &forward.Hints{Epoch: query.Epoch, SentAt: query.SentAt, Applied: store.GetApplied()}
	hints.Reads = make([]forward.Hint, len(query.Reads))
	for i, read := range query.Reads {
		value, err := store.Get(read.Table, read.Key, read.Options)
		if err != nil {
			return nil, err
		}
		hints.Reads[i] = forward.Hint{
			HintID: read.HintID, VersionOnly: read.Options.VersionOnly || value.OmittedBytes > 0, Value: value,
		}
	}
	return hints, nil
}
