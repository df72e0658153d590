package node

import (
	"errors"
	"slices"

	"github.com/tervola/quorate/internal/node/datadir"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/diskio"
	"github.com/tervola/quorate/internal/storage/kvstore"
	"github.com/tervola/quorate/internal/storage/wal"
)

// isOnlyDiskFull reports whether closeErr, which may join several errors, has no cause but a lack of space. The stop
// has then lost nothing: the log holds every entry that the store has not flushed.
func isOnlyDiskFull(closeErr error) bool {
	switch wrapper := closeErr.(type) { //nolint:errorlint // This walks the tree that errors.Is would search.
	case interface{ Unwrap() []error }:
		return !slices.ContainsFunc(wrapper.Unwrap(), func(cause error) bool { return !isOnlyDiskFull(cause) })
	case interface{ Unwrap() error }:
		return isOnlyDiskFull(wrapper.Unwrap())
	}
	// ErrStillOpen is always joined with its cause.
	return diskio.IsOutOfSpace(closeErr) || errors.Is(closeErr, storage.ErrDiskFull) ||
		errors.Is(closeErr, kvstore.ErrStillOpen)
}

// getLogOptions makes the log yield space to the store. A store without its ballast file opens in the space of the spare
// segment, which the log takes back once storeOpened is closed. While a rebuild lacks space, the log keeps no trimmed
// segment for reuse.
func (d *dataPlane) getLogOptions(storeOpened <-chan struct{}) wal.Options {
	n := d.instance.node
	options := n.getLogOptions()
	getUsableBytes := options.GetUsableBytes
	options.GetUsableBytes = func() int64 {
		if d.lacksRebuildSpace.Load() {
			return 0
		}
		return getUsableBytes()
	}
	if !kvstore.HasBallast(n.options.Store.FS, datadir.GetStorePath(n.directory.Path)) {
		options.AllocateAfter = storeOpened
	}
	return options
}
