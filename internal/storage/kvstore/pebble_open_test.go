package kvstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/storage"
)

// Pebble reads table statistics in the background, and can find damage while Open is about to succeed.
func TestBackgroundFailureDuringOpenReleasesTheLock(t *testing.T) {
	f := newPebbleFixture(t)
	options := newTestOptions(f.fs)
	options.setDefaults()
	require.NoError(t, f.Close())
	failed := new(health)
	failed.setFailure(storage.ErrCorrupt)
	_, err := openPebble(f.fs.PathJoin(testDirectory, "data"), modePrimary, options, failed)
	require.ErrorIs(t, err, storage.ErrCorrupt)
	f.openStore()
}
