package diskio

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// readCached clears r.Err if it can fill r.Buffer from the page cache. It does not wait for the disk. Some file systems,
// such as tmpfs and FUSE, do not support that.
func (r *Read) readCached() (isSupported bool) {
	descriptor := r.File.Fd()
	if descriptor == vfs.InvalidFd {
		return false
	}
	count, err := unix.Preadv2(int(descriptor), [][]byte{r.Buffer}, r.Offset, unix.RWF_NOWAIT)
	if err == nil && count == len(r.Buffer) {
		r.Err = nil
	}
	return err == nil || errors.Is(err, unix.EAGAIN)
}
