package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host/hosttest"
	"github.com/tervola/quorate/internal/storage"
)

// stoppedFiles is a log that ends at or before its store.
type stoppedFiles struct {
	storage.Log
	last    api.Position
	isReset bool
}

func (f *stoppedFiles) LoadState(uint64) (storage.LogState, error) {
	return storage.LogState{Last: f.last}, nil
}

func (f *stoppedFiles) Reset(api.Position) error {
	f.isReset = true
	return nil
}

type stoppedStore struct {
	storage.Store
	applied api.Position
}

func (s stoppedStore) GetApplied() api.Position { return s.applied }
func (stoppedStore) GetAppliedMillis() int64    { return 0 }

func TestLogThatDoesNotReachTheStoreIsReset(t *testing.T) {
	applied := api.Position{Epoch: 2, Index: 9}
	for _, last := range []api.Position{applied, {Epoch: 2, Index: 8}, {Epoch: 1, Index: 9}} {
		files := &stoppedFiles{last: last}
		log, err := OpenLog(hosttest.New(), files, stoppedStore{applied: applied}, Options{})
		require.NoError(t, err)
		require.Equal(t, last != applied, files.isReset, last)
		require.Equal(t, applied, log.Last)
	}
}
