package diskio

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyAPageCacheMissIsADiskRead(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	var fileSystem unix.Statfs_t
	require.NoError(t, unix.Fstatfs(int(file.Fd()), &fileSystem))
	isOnDisk := fileSystem.Type == unix.EXT4_SUPER_MAGIC || fileSystem.Type == unix.XFS_SUPER_MAGIC
	if !isOnDisk || !hasIOAccounting() {
		t.Skipf("the kernel may count no reads on file system type %#x", fileSystem.Type)
	}
	data := make([]byte, 1<<20)
	_, err = file.Write(data)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	readSlowly := func() {
		time.Sleep(time.Millisecond)
		_, err := file.ReadAt(data, 0)
		require.NoError(t, err)
	}
	require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	require.True(t, DetectDiskRead(readSlowly))
	require.False(t, DetectDiskRead(readSlowly))
}
