package storeread

import (
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/storage"
)

// RowsPerJob is about how many rows a worker reads with one Store.GetRows. A larger batch saves no more CPU time, and
// makes each row wait for more others. See journal/batched-reads.md.
const RowsPerJob = 16

// ReadHints answers a query of the leader. It reads the applied position first, so every row is at least that recent.
func ReadHints(store storage.Store, query forward.HintQuery) (*forward.Hints, error) {
	hints := &forward.Hints{Epoch: query.Epoch, SentAt: query.SentAt, Applied: store.GetApplied()}
	rows := make([]storage.RowRead, len(query.Reads))
	for i, read := range query.Reads {
		rows[i] = storage.RowRead{Table: read.Table, Key: read.Key, Options: read.Options}
	}
	if err := store.GetRows(rows); err != nil {
		return nil, err
	}
	hints.Reads = make([]forward.Hint, len(query.Reads))
	for i, read := range query.Reads {
		value := rows[i].Value
		hints.Reads[i] = forward.Hint{
			HintID: read.HintID, VersionOnly: read.Options.VersionOnly || value.OmittedBytes > 0, Value: value,
		}
	}
	return hints, nil
}
