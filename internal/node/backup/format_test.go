package backup

import (
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/storage/objectstore"
)

// An S3 client repeats a write whose reply it has lost.
func TestManifestCanBeSavedAgainButNotReplaced(t *testing.T) {
	store, err := objectstore.Open(t.TempDir())
	require.NoError(t, err)
	m := &Manifest{FormatVersion: formatVersion}
	for range 2 {
		require.NoError(t, m.save(t.Context(), store))
	}
	m.CreatedAt = time.Now()
	require.ErrorIs(t, m.save(t.Context(), store), fs.ErrExist)
}
