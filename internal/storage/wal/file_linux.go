package wal

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// enableDirectIO bypasses the page cache for file, unless its file system does not support that.
func enableDirectIO(file vfs.File) error {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	if errors.Is(err, unix.EINVAL) {
		return nil
	}
	return os.NewSyscallError("fcntl", err)
}

// dropCleanPages makes the next reads of file come from the disk, except for pages that await a write.
func dropCleanPages(file vfs.File) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	return os.NewSyscallError("fadvise", unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}

// writeDurably writes and syncs data in one system call. With direct I/O on a device that supports
// forced unit access, the kernel then needs no cache flush.
func writeDurably(file vfs.File, data []byte, offset int64) error {
	if file.Fd() == vfs.InvalidFd {
		return writeThenSync(file, data, offset)
	}
	for len(data) > 0 {
		written, err := unix.Pwritev2(int(file.Fd()), [][]byte{data}, offset, unix.RWF_DSYNC)
		if errors.Is(err, unix.EINTR) {
			continue
		}
		if err != nil {
			return os.NewSyscallError("pwritev2", err)
		}
		data = data[written:]
		offset = offset + int64(written)
	}
	return nil
}
