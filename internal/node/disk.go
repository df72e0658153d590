package node

import (
	"cmp"
	"math"
	"time"

	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/node/datadir"
)

const (
	diskPollInterval = 250 * time.Millisecond
	// maxDiskReserveBytes leaves room for the memtables, a log segment and the compactions in progress.
	maxDiskReserveBytes = 1 << 30
)

// watchDisk tracks free space.
func (i *instance) watchDisk() {
	for isDue := i.data != nil; isDue; isDue = sleep.For(i.ctx, diskPollInterval) {
		i.data.checkFreeSpace()
	}
}

// diskSpace describes the file system that holds path.
type diskSpace struct {
	path                         string
	availableBytes, reserveBytes uint64
}

func (n *node) measureSpace(path string) diskSpace {
	availableBytes, totalBytes, err := datadir.GetSpace(path)
	if err != nil {
		return diskSpace{path, math.MaxInt64, 0} // The log reports a full or failed disk by itself.
	}
	return diskSpace{path, availableBytes, cmp.Or(n.options.DiskReserveBytes, min(totalBytes/10, maxDiskReserveBytes))}
}

// getUsableBytes returns the free space above the level at which a full disk accepts writes again.
func (s diskSpace) getUsableBytes() int64 { return max(s.getSurplusBytes(), 0) }

// getSurplusBytes is getUsableBytes, but negative below that level.
func (s diskSpace) getSurplusBytes() int64 {
	return int64(s.availableBytes) - int64(min(s.reserveBytes+s.reserveBytes/4, math.MaxInt64/2))
}

func (s diskSpace) isFull(wasFull bool) bool {
	return s.availableBytes < s.reserveBytes || (wasFull && s.getUsableBytes() == 0)
}

// getLogDiskPath returns a path on the log's file system, once the log exists.
func (n *node) getLogDiskPath() string { return datadir.GetLogPath(n.directory.Path) }

// measureFullerDisk returns the log's file system if that is full, and otherwise the data directory's.
func (n *node) measureFullerDisk(wasFull bool) diskSpace {
	if space := n.measureSpace(n.getLogDiskPath()); space.isFull(wasFull) {
		return space
	}
	return n.measureSpace(n.directory.Path)
}

func (d *dataPlane) checkFreeSpace() {
	n := d.instance.node
	wasFull := d.isDiskFull.Load()
	space := n.measureFullerDisk(wasFull)
	isFull := space.isFull(wasFull)
	dataSpace, logSpace := n.measureSpace(n.directory.Path), n.measureSpace(n.getLogDiskPath())
	d.reservedLog.observeSpace(dataSpace, logSpace)
	usableBytes := min(dataSpace.getUsableBytes(), logSpace.getUsableBytes())
	d.isDiskFull.Store(isFull)
	d.lacksRebuildSpace.Store(d.engine.LacksRebuildSpace())
	if dataSpace.isFull(wasFull) {
		if count := d.store.ReleaseOutdatedSnapshots(); count > 0 {
			n.logger.Warn("released snapshots to free disk space", "snapshot_count", count)
		}
	}
	d.engineLoop.Post(func() {
		d.engine.SetDiskSpace(isFull, usableBytes)
		d.engine.SetStagingBytes(dataSpace.getSurplusBytes())
		d.engine.SetSpareLogBytes(logSpace.getSpareBytes())
	})
	if isFull == wasFull {
		return
	}
	n.logger.Warn("free disk space crossed the reserve", "full", isFull, "path", space.path,
		"available_bytes", space.availableBytes, "reserve_bytes", space.reserveBytes)
}

func (w sampleWriter) writeFreeSpace(n *node) {
	writeSpace := func(name, help, path string) {
		if availableBytes, _, err := datadir.GetSpace(path); err == nil {
			w.writeGauge(name, help, float64(availableBytes))
		}
	}
	writeSpace("quorate_disk_available_bytes", "Free space of the data directory's file system.", n.directory.Path)
	writeSpace("quorate_log_disk_available_bytes", "Free space of the log's file system.", n.getLogDiskPath())
}

// relocateLog moves the log into or out of Options.LogDirectory.
func (n *node) relocateLog() error {
	for _, path := range n.directory.ListFormerLogs() {
		n.logger.Warn("keeping a log that a move has copied; delete it unless this data directory is a copy or a snapshot",
			"path", path)
	}
	if n.directory.IsLogMisplaced() {
		n.logger.Info("moving the log", "destination", cmp.Or(n.options.LogDirectory, n.directory.Path))
	}
	return n.directory.RelocateLog()
}

// runWork runs and measures a state machine's blocking work.
func (n *node) runWork(queue host.Queue, work func()) {
	start := time.Now()
	if queue == host.QueueControl || queue == host.QueueLog || queue == host.QueueApply {
		n.injectDiskDelay(start)
	}
	work()
	n.metrics.workSeconds[queue].Observe(time.Since(start).Seconds())
}
