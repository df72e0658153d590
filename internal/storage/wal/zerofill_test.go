package wal

import (
	"math"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/storage/diskio"
)

const filledSegmentBytes = 8 * diskio.StepBytes

func getFilledOptions(fs vfs.FS) Options {
	return Options{FS: fs, FirstSegmentBytes: filledSegmentBytes, SegmentBytes: filledSegmentBytes}
}

// timedFile takes 1 ms to write a block again, and firstWriteTime otherwise.
type timedFile struct {
	vfs.File
	firstWriteTime time.Duration
	lastOffset     int64
}

func (*timedFile) Fd() uintptr     { return vfs.InvalidFd }
func (*timedFile) SyncData() error { return nil }

func (f *timedFile) WriteAt(data []byte, offset int64) (int, error) {
	if offset == f.lastOffset {
		time.Sleep(time.Millisecond)
	} else {
		time.Sleep(f.firstWriteTime)
	}
	f.lastOffset = offset
	return len(data), nil
}

func TestZerosKeepAheadOnlyIfAFirstSyncIsSlow(t *testing.T) {
	const fast, slow, intervalCount = 1500 * time.Microsecond, 3 * time.Millisecond, 8
	for _, test := range []struct {
		firstWriteTime                   time.Duration
		appendedBytes, expectedStepCount int64
	}{
		{fast, 0, 8}, {fast, diskio.StepBytes / 2, 4}, {fast, diskio.StepBytes, 0},
		{slow, 0, 8}, {slow, diskio.StepBytes, 24}, {slow, 1 << 30, intervalCount * maxFillSteps},
	} {
		synctest.Test(t, func(t *testing.T) {
			file, filler := &timedFile{firstWriteTime: test.firstWriteTime}, newZeroFiller(nil)
			filler.startSpare(blockBytes, math.MaxInt64)
			for range maxProbeCount + intervalCount {
				filler.appendedBytes.Add(test.appendedBytes)
				require.NoError(t, filler.fillInterval(file))
			}
			require.Equal(t, test.expectedStepCount, (filler.offset-maxProbeCount*blockBytes)/diskio.StepBytes, "%+v", test)
		})
	}
}

// The pauses leave each spare filled to another extent.
func TestPartlyFilledSegmentsSurviveAPowerLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, random := vfs.NewCrashableMem(), newRandom(1)
		log := openLog(t, "/log", getFilledOptions(memory))
		time.Sleep((maxProbeCount - 4) * zeroFillInterval)
		var expected []logentry.Frame
		for range 30 {
			frames := makeFrames(random, api.Position{Epoch: 1, Index: log.getTail().last.Index}, 2, diskio.StepBytes)
			require.NoError(t, log.Append(frames))
			expected = append(expected, frames...)
			time.Sleep(time.Duration(random.IntN(4)) * zeroFillInterval)
			synctest.Wait()
			image := memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
			recovered := openLog(t, "/log", getFilledOptions(image))
			require.True(t, areSameFrames(expected, readAllFrames(t, recovered)), "frames differ")
			require.Zero(t, recovered.tornEpoch)
			require.NoError(t, recovered.Close())
		}
		require.Greater(t, len(log.segments), 2)
	})
}

func TestSpareIsReplacedAfterItsFillRunsOutOfSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := newHookedFS(vfs.NewMem())
		log := openLog(t, "/log", getFilledOptions(files))
		synctest.Wait()
		files.failOperations(syscall.ENOSPC, errorfs.OpFileWriteAt)
		time.Sleep(2 * zeroFillInterval)
		files.setHook(nil)
		expected := appendFrames(t, log, 3, 100)
		require.True(t, areSameFrames(expected, readAllFrames(t, log)), "frames differ")
	})
}
