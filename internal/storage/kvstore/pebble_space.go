package kvstore

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A compaction frees its input only when it ends, and may write gigabytes until then. A rewrite of a blob file needs
// the space of one file and frees more. So on a nearly full disk the store keeps less garbage, and a compaction that
// runs out of space fails instead of waiting, which deletes its output. See journal/store-at-scale.md.

const (
	compactionCategory, rewriteCategory = "pebble-compaction", "pebble-blob-file-rewrite"
	// Space is scarce below the lower of these, which is twice a node's default reserve.
	maxScarceBytes, scarceDiskDivisor = 2 << 30, 5
	// scarceGarbageRatio replaces targetGarbageRatio while it is.
	scarceGarbageRatio    = 0.05
	unknownAvailableBytes = 1 << 60
)

// spaceGauge tells whether a database's disk is nearly full.
type spaceGauge struct {
	directory string
	isScarce  atomic.Bool
	// availableBytes includes a node's reserve.
	availableBytes atomic.Uint64
	// lacksCompactionSpace is set when a compaction runs out of space, and cleared once the disk has room for a copy of L0.
	lacksCompactionSpace atomic.Bool
}

// measureSpace returns the result of computeUsableBytes.
func (g *spaceGauge) measureSpace(fileSystem vfs.FS) (usableBytes uint64) {
	usage, err := fileSystem.GetDiskUsage(g.directory)
	if err != nil {
		usage.AvailBytes = unknownAvailableBytes // A write reports a failed disk.
	}
	g.availableBytes.Store(usage.AvailBytes)
	g.isScarce.Store(usage.AvailBytes < computeScarceBytes(usage))
	return computeUsableBytes(usage)
}

func computeScarceBytes(usage vfs.DiskUsage) uint64 {
	return min(usage.TotalBytes/scarceDiskDivisor, maxScarceBytes)
}

// computeUsableBytes returns the free space above a node's default reserve.
func computeUsableBytes(usage vfs.DiskUsage) uint64 {
	return usage.AvailBytes - min(usage.AvailBytes, computeScarceBytes(usage)/2)
}

func (g *spaceGauge) getGarbageRatio() float64 {
	if g.isScarce.Load() {
		return scarceGarbageRatio
	}
	return targetGarbageRatio
}
