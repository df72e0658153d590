package diskio

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A read that finds only its first pages in the page cache returns a short count without an error.
func TestReadBatchCompletesPartlyCachedReads(t *testing.T) {
	file, contents := createRandomFile(t, vfs.Default, t.TempDir())
	checkRandomBatches(t, file, contents, func(random *rand.Rand) {
		require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		for range 200 {
			_, err := file.ReadAt(make([]byte, 1), random.Int64N(int64(len(contents))))
			require.NoError(t, err)
		}
	})
}
