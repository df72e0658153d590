package valuelog

import (
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// limitedFS has freeCount descriptors for reads.
type limitedFS struct {
	vfs.FS
	freeCount atomic.Int64
}

func (f *limitedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if f.freeCount.Add(-1) < 0 {
		return nil, syscall.EMFILE
	}
	runtime.Gosched() // Readers overlap even on one core.
	file, err := f.FS.Open(name, options...)
	return limitedFile{file, f}, err
}

type limitedFile struct {
	vfs.File
	fs *limitedFS
}

func (f limitedFile) Close() error {
	f.fs.freeCount.Add(1)
	return f.File.Close()
}

func TestConcurrentReadsStayWithinMaxOpenFiles(t *testing.T) {
	const maxOpenFiles, fileCount, readerCount = 10, 40, 32
	f := newFixture(t, 1)
	var lookups []Lookup
	for range fileCount {
		lookups = append(lookups, Lookup{f.GetEnd(), formatKey(f.GetEnd())})
		f.appendRecords(3, 100)
	}
	files := &limitedFS{FS: f.fs}
	files.freeCount.Store(maxOpenFiles)
	log, err := Open(Options{FS: files, Directory: "/", MaxOpenFiles: maxOpenFiles})
	require.NoError(t, err)
	var readers errgroup.Group
	var visitCount atomic.Int64
	for range readerCount {
		readers.Go(func() error {
			return log.ReadRecords(lookups, func(int, []byte) error {
				visitCount.Add(1)
				return nil
			})
		})
	}
	require.NoError(t, readers.Wait())
	require.EqualValues(t, fileCount*readerCount, visitCount.Load())
	require.NoError(t, log.Close())
	require.EqualValues(t, maxOpenFiles, files.freeCount.Load())
}
