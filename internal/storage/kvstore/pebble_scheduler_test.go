package kvstore

import (
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// createStalledDatabase leaves enough overlapping tables in level 0 to stop writes, and returns their count.
func createStalledDatabase(t *testing.T, options Options) int {
	settings := newPebbleOptions(options, modePrimary)
	tableCount := settings.L0StopWritesThreshold
	settings.DisableAutomaticCompactions = true
	settings.L0StopWritesThreshold = 2 * tableCount
	db, err := pebble.Open(testDirectory, settings)
	require.NoError(t, err)
	for range tableCount {
		require.NoError(t, db.Set([]byte("key"), []byte("value"), pebble.NoSync))
		require.NoError(t, db.Flush())
	}
	require.NoError(t, db.Close())
	return tableCount
}

func TestOpenDoesNotWaitForCompaction(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	options.setDefaults()
	tableCount := createStalledDatabase(t, options)

	// No compaction can finish before unblockCompactions is called.
	unblocked := make(chan struct{})
	unblockCompactions := sync.OnceFunc(func() { close(unblocked) })
	defer unblockCompactions()
	options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") {
			<-unblocked
		}
		return nil
	}))
	var db database
	openResult := make(chan error, 1)
	go func() {
		var err error
		db, err = openPebble(testDirectory, modePrimary, options, new(health))
		openResult <- err
	}()
	require.Eventually(t, func() bool { return len(openResult) == 1 }, testTimeout, pollInterval,
		"openPebble waits for a compaction")
	require.NoError(t, <-openResult)
	require.Equal(t, tableCount, db.getMetrics().ReadAmplification)

	unblockCompactions()
	require.Eventually(t, func() bool { return db.getMetrics().ReadAmplification == 1 }, testTimeout, pollInterval,
		"compactions must start without a write")
	require.NoError(t, db.close())
}
