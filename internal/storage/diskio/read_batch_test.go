package diskio

import (
	"io"
	"math/rand/v2"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func createRandomFile(t *testing.T, fileSystem vfs.FS, directory string) (file vfs.File, contents []byte) {
	contents = make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(contents)
	path := filepath.Join(directory, "blocks")
	writer, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = writer.Write(append([]byte(nil), contents...))
	require.NoError(t, err)
	require.NoError(t, writer.Sync())
	require.NoError(t, writer.Close())
	file, err = fileSystem.Open(path, vfs.RandomReadsOption)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	return file, contents
}

// checkRandomBatches calls prepare before each batch. Some of the reads cross the end of file.
func checkRandomBatches(t *testing.T, file vfs.File, contents []byte, prepare func(*rand.Rand)) {
	random := rand.New(rand.NewPCG(1, 2))
	for batchSize := range 40 {
		reads := make([]Read, batchSize)
		for i := range reads {
			reads[i] = Read{
				File: file, Offset: random.Int64N(int64(len(contents))), Buffer: make([]byte, random.IntN(40_000)),
				Err: io.ErrClosedPipe, // An earlier batch may have left an error.
			}
		}
		prepare(random)
		ReadBatch(reads)
		for _, read := range reads {
			if rest := contents[read.Offset:]; len(rest) < len(read.Buffer) {
				require.ErrorIs(t, read.Err, io.ErrUnexpectedEOF)
			} else {
				require.NoError(t, read.Err)
				require.Equal(t, rest[:len(read.Buffer)], read.Buffer)
			}
		}
	}
}

func TestReadBatchFillsEachBufferOrReportsTheEndOfFile(t *testing.T) {
	for directory, fileSystem := range map[string]vfs.FS{t.TempDir(): vfs.Default, "/": vfs.NewMem()} {
		file, contents := createRandomFile(t, fileSystem, directory)
		checkRandomBatches(t, file, contents, func(*rand.Rand) {})
	}
}

// observedFile lists the offsets of its calls, and fails each read at failingOffset.
type observedFile struct {
	vfs.File
	failingOffset                int64
	prefetchOffsets, readOffsets []int64
}

func (f *observedFile) Prefetch(offset, _ int64) error {
	f.prefetchOffsets = append(f.prefetchOffsets, offset)
	return syscall.EINVAL
}

func (f *observedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.readOffsets = append(f.readOffsets, offset)
	if offset == f.failingOffset {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func TestReadBatchStartsAllReadsAndIsolatesAFailure(t *testing.T) {
	inner, _ := createRandomFile(t, vfs.NewMem(), "/")
	file := &observedFile{File: inner, failingOffset: 1}
	reads := make([]Read, 3)
	for i := range reads {
		reads[i] = Read{File: file, Offset: int64(i), Buffer: make([]byte, 10)}
	}
	ReadBatch(reads)
	require.Equal(t, []error{nil, syscall.EIO, nil}, []error{reads[0].Err, reads[1].Err, reads[2].Err})
	require.Equal(t, []int64{0, 1}, file.prefetchOffsets)
	require.Equal(t, []int64{2, 1, 0}, file.readOffsets)
}
