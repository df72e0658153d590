package wal

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tervola/quorate/internal/storage/diskio"
)

// A sync of a block that was never written must also record that in the file system's metadata. So a new segment is
// filled with zeros while it is the spare, and is used however far that has come.
//
// The zeros double the log's bytes. Where a journal makes the first sync of a block several times as slow as a later
// one, they are worth it, and keep ahead of the appends. Elsewhere they delay the syncs of a busy log by more than they
// save, so they get only what appends leave of one step per interval. The filler tells the two apart by writing some
// blocks twice. See journal/background-io.md.
const (
	zeroFillInterval = 10 * time.Millisecond
	// maxFillSteps bounds the steps of one interval, during which the spare cannot be taken.
	maxFillSteps = 8
	// fillSyncBytes bounds the dirty pages of a buffered log.
	fillSyncBytes = 8 * diskio.StepBytes
	// The first maxProbeCount blocks are written twice. A first write is slow if it takes slowSyncFactor times as long
	// as a second: ext4 gave 3 to 5.5 with its journal, and 1.5 to 2 without.
	maxProbeCount  = 64
	slowSyncFactor = 2.5
	// fillPressure gives the zeros half of the disk's time.
	fillPressure = 1.0 / 3
)

// zeroFiller fills the spare. It belongs to the allocator's goroutine, except for appendedBytes.
type zeroFiller struct {
	// appendedBytes counts the appends since the last interval.
	appendedBytes atomic.Int64
	task          diskio.Task
	zeros         []byte
	// minWriteTimes holds the fastest first write of the probes, and the fastest second one. Other I/O only adds time.
	minWriteTimes [2]time.Duration
	probeCount    int
	// creditBytes may be written now.
	creditBytes int64
	// The spare's bytes in [offset, end) are allocated, but have never been written.
	offset, end   int64
	unsyncedBytes int64
}

func newZeroFiller(budget *diskio.Budget) *zeroFiller {
	task := diskio.Task{Budget: budget, GetPressure: func() float64 { return fillPressure }}
	return &zeroFiller{task: task, zeros: allocateAligned(diskio.StepBytes)}
}

func (z *zeroFiller) startSpare(offset, end int64) {
	z.offset = offset
	z.end = end
	z.unsyncedBytes = 0
}

func (z *zeroFiller) isDone() bool { return z.offset >= z.end }

func (z *zeroFiller) isFirstSyncSlow() bool {
	return z.minWriteTimes[0].Seconds() > slowSyncFactor*z.minWriteTimes[1].Seconds()
}

// fillInterval is called once per interval until isDone.
func (z *zeroFiller) fillInterval(file vfs.File) error {
	appendedBytes := z.appendedBytes.Swap(0)
	if z.probeCount < maxProbeCount {
		return z.probeBlock(file)
	}
	z.creditBytes += diskio.StepBytes
	if z.isFirstSyncSlow() {
		z.creditBytes = min(z.creditBytes+2*appendedBytes, maxFillSteps*diskio.StepBytes)
	} else {
		z.creditBytes = max(z.creditBytes-appendedBytes, -diskio.StepBytes)
	}
	for ; z.creditBytes >= diskio.StepBytes && !z.isDone(); z.creditBytes -= diskio.StepBytes {
		if err := z.task.RunStep(func() error { return z.writeStep(file) }); err != nil {
			return err
		}
	}
	return nil
}

func (z *zeroFiller) probeBlock(file vfs.File) error {
	for i, minTime := range z.minWriteTimes {
		start := time.Now()
		if err := writeDurably(file, z.zeros[:blockBytes], z.offset); err != nil {
			return err
		}
		duration := time.Since(start)
		if z.probeCount == 0 || duration < minTime {
			z.minWriteTimes[i] = duration
		}
	}
	z.offset += blockBytes
	z.probeCount++
	return nil
}

func (z *zeroFiller) writeStep(file vfs.File) error {
	size := min(diskio.StepBytes, z.end-z.offset)
	if _, err := file.WriteAt(z.zeros[:size], z.offset); err != nil {
		return err
	}
	z.offset += size
	z.unsyncedBytes += size
	if z.unsyncedBytes < fillSyncBytes && !z.isDone() {
		return nil
	}
	z.unsyncedBytes = 0
	return file.SyncData()
}
