package diskio

import (
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// newPacedTask must run in a synctest bubble, where the sync stays recent.
func newPacedTask(pressure float64) Task {
	task := Task{Budget: new(Budget), GetPressure: func() float64 { return pressure }}
	task.Budget.ObserveSync()
	return task
}

func makeRandomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestPacedFilesKeepTheirContents(t *testing.T) {
	expected := makeRandomBytes(2*unpacedStepBytes + 12345)
	for _, pressure := range []float64{0, 1} {
		for _, writeBytes := range []int{4097, StepBytes, 3*StepBytes + 1} {
			path := filepath.Join(t.TempDir(), "file")
			synctest.Test(t, func(t *testing.T) {
				file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				file = PaceWrites(file, newPacedTask(pressure))
				for part := range slices.Chunk(expected, writeBytes) {
					count, err := file.Write(part)
					require.NoError(t, err)
					require.Equal(t, len(part), count)
				}
				require.NoError(t, file.Close())

				file, err = PacedReadFS{FS: vfs.Default, Task: newPacedTask(pressure)}.Open(path)
				require.NoError(t, err)
				buffer := make([]byte, len(expected))
				count, err := file.ReadAt(buffer, 5)
				require.ErrorIs(t, err, io.EOF)
				require.Equal(t, expected[5:], buffer[:count])
				require.NoError(t, file.Close())
			})
		}
	}
}

// prefetchRecorder is an endless file that compares its reads with its readahead.
type prefetchRecorder struct {
	vfs.File
	// maxPendingBytes is the farthest that the readahead has been beyond the end of a read.
	prefetchedOffset, prefetchedBytes, maxPendingBytes, unprefetchedReadCount int64
}

func (r *prefetchRecorder) Prefetch(offset, length int64) error {
	r.prefetchedOffset = offset + length
	r.prefetchedBytes += length
	return nil
}

func (r *prefetchRecorder) ReadAt(buffer []byte, offset int64) (int, error) {
	pendingBytes := r.prefetchedOffset - offset - int64(len(buffer))
	if r.maxPendingBytes = max(r.maxPendingBytes, pendingBytes); pendingBytes < 0 {
		r.unprefetchedReadCount++
	}
	return len(buffer), nil
}

func TestPacedReadsBoundTheirReadahead(t *testing.T) {
	const fileBytes = 16 << 20
	for _, test := range []struct {
		pressure      float64
		isDirect      bool
		maxAheadBytes int64
	}{{0.75, false, StepBytes}, {1, false, unpacedStepBytes}, {0, true, 0}} {
		for _, readBytes := range []int{4097, StepBytes, 3*StepBytes + 1} {
			synctest.Test(t, func(t *testing.T) {
				recorder := new(prefetchRecorder)
				reader := &pacedReader{File: recorder, task: newPacedTask(test.pressure), isDirect: test.isDirect}
				_, err := reader.ReadAt(make([]byte, 100), fileBytes-100) // A file's index is at its end.
				require.NoError(t, err)
				recorder.prefetchedBytes = 0
				buffer, offset := make([]byte, readBytes), int64(0)
				for ; offset < fileBytes; offset += int64(readBytes) {
					_, err := reader.ReadAt(buffer, offset)
					require.NoError(t, err)
				}
				require.LessOrEqual(t, recorder.maxPendingBytes, test.maxAheadBytes)
				if test.isDirect {
					require.Zero(t, recorder.prefetchedBytes)
				} else {
					require.Zero(t, recorder.unprefetchedReadCount)
					require.LessOrEqual(t, recorder.prefetchedBytes, offset+test.maxAheadBytes)
				}
			})
		}
	}
}

func TestRemoveFileFreesOnlyTheLastLink(t *testing.T) {
	directory, expected := t.TempDir(), makeRandomBytes(2*removeStepBytes+1)
	path, link := filepath.Join(directory, "file"), filepath.Join(directory, "link")
	symbolicLink := filepath.Join(directory, "symbolic")
	require.NoError(t, os.WriteFile(path, expected, 0o600))
	require.NoError(t, os.Link(path, link))
	require.NoError(t, os.Symlink(link, symbolicLink))
	synctest.Test(t, func(t *testing.T) {
		task := newPacedTask(0)
		require.NoError(t, RemoveFile(vfs.Default, path, &task))
		require.NoError(t, RemoveFile(vfs.Default, symbolicLink, &task))
		require.ErrorIs(t, RemoveFile(vfs.Default, path, &task), os.ErrNotExist)
		actual, err := os.ReadFile(link)
		require.NoError(t, err)
		require.Equal(t, expected, actual)

		reader, err := os.Open(link)
		require.NoError(t, err)
		require.NoError(t, RemoveFile(vfs.Default, link, &task))
		rest, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, expected[:1], rest)
		require.NoError(t, reader.Close())
	})
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
