package kvstore

import (
	"path"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/valuelog"
)

// largestReadFS records the largest read of the value log.
type largestReadFS struct {
	vfs.FS
	largestBytes *atomic.Int64
}

func (f largestReadFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil || path.Ext(name) != valuelog.Extension {
		return file, err
	}
	return largestReadFile{file, f.largestBytes}, nil
}

type largestReadFile struct {
	vfs.File
	largestBytes *atomic.Int64
}

func (f largestReadFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if size := int64(len(buffer)); size > f.largestBytes.Load() {
		f.largestBytes.Store(size)
	}
	return f.File.ReadAt(buffer, offset)
}

func TestRangeLoadsNoRowAboveItsLimit(t *testing.T) {
	const maxRowBytes = 64 << 10
	files := largestReadFS{emptyBallastFS{vfs.NewMem()}, new(atomic.Int64)}
	s, err := Open(testDirectory, Options{FS: files, RequiresOldFormat: isOldFormatTested})
	require.NoError(t, err)
	defer func() { require.NoError(t, s.Close()) }()
	for _, valueBytes := range []int{1000, 1000, 4 * maxRowBytes, 1000} {
		require.NoError(t, applyRows(s, 1, valueBytes))
	}
	for _, location := range []string{"write buffer", "disk"} {
		query := storage.RangeQuery{Table: 1, Limit: 2, MaxRowBytes: maxRowBytes}
		rows, next, err := s.ReadRange(query)
		require.NoError(t, err, location)
		require.Len(t, rows, 2, location)
		require.Equal(t, formatRowKey(3), string(next), location)

		query.Reverse = true
		_, _, err = s.ReadRange(query)
		require.ErrorIs(t, err, storage.ErrRowLimit, location)

		query.SpareCount, query.StopBytes = 1, maxRowBytes
		rows, _, err = s.ReadRange(query)
		require.NoError(t, err, location)
		require.Len(t, rows, 1, location)
		require.NoError(t, s.Flush())
	}
	require.Less(t, files.largestBytes.Load(), int64(maxRowBytes))
	rows, _, err := s.ReadRange(storage.RangeQuery{Table: 1, Limit: 4})
	require.NoError(t, err)
	require.Len(t, rows, 4)
}
