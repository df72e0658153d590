package kvstore

import (
	"errors"
	"path"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// countingFS counts the tables that are open for reading.
type countingFS struct {
	vfs.FS
	openCount *atomic.Int64
}

func (f countingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil || path.Ext(name) != tableExtension {
		return file, err
	}
	f.openCount.Add(1)
	return keptFile{file, func() { f.openCount.Add(-1) }}, nil
}

func TestScansHoldNoMoreTablesOpenThanTheirShare(t *testing.T) {
	const descriptorCount, scanCount = 4, 16
	files := countingFS{emptyBallastFS{vfs.NewMem()}, new(atomic.Int64)}
	options := newTestOptions(files)
	options.tableDescriptors = newTableDescriptors(descriptorCount)
	s, err := Open(testDirectory, options)
	require.NoError(t, err)
	for range 2 * descriptorCount {
		require.NoError(t, errors.Join(applyChurn(s, 1), s.Flush()))
	}
	var begun, scans sync.WaitGroup
	begun.Add(scanCount)
	for range scanCount {
		scans.Go(func() {
			assert.NoError(t, s.database.scan(newTableSpan(prefixRow, 1), ascending, func(_, _ []byte) error {
				begun.Done()
				begun.Wait()
				assert.LessOrEqual(t, files.openCount.Load(), int64(descriptorCount))
				return errStopScan
			}))
		})
	}
	scans.Wait()
	requireChurnRows(t, s)
	require.NoError(t, s.Close())
	require.Zero(t, files.openCount.Load())
}
