package diskio

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// startWriteback waits for the writeback in progress in [start, end), and starts that of the remaining dirty pages.
func startWriteback(file vfs.File, start, end int64) error {
	return syncRange(file, start, end, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
}

// finishWriteback returns once the device has the bytes in [start, end). That does not make them durable.
func finishWriteback(file vfs.File, start, end int64) error {
	return syncRange(file, start, end, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
}

func syncRange(file vfs.File, start, end int64, flags int) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	err := unix.SyncFileRange(int(file.Fd()), start, end-start, flags)
	if errors.Is(err, unix.ENOSYS) { // Some sandboxes lack the call.
		return nil
	}
	return os.NewSyscallError("sync_file_range", err)
}
