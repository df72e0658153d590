package wal

import (
	"bytes"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
)

// newRecordSizedFrames returns uncommitted frames of epoch 1 from index 1 on, each of which fills a record.
func newRecordSizedFrames(count int) (frames []logentry.Frame) {
	for index := 1; index <= count; index++ {
		write := logentry.Write{Key: []byte("marker" + strconv.Itoa(index)), Value: make([]byte, 600<<10)}
		entry := &logentry.Entry{Kind: logentry.KindWrite, Writes: []logentry.Write{write}}
		header := logentry.Header{Epoch: 1, FirstIndex: uint64(index)}
		frames = append(frames, logentry.EncodeFrame(header, []*logentry.Entry{entry}, logentry.CompressionNone))
	}
	return frames
}

// damageFrames overwrites the key of the frames at indexes, in the files with extension.
func damageFrames(t *testing.T, fs vfs.FS, extension string, indexes ...int) {
	names, err := fs.List("/log")
	require.NoError(t, err)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, extension) }) {
		changeFile(t, fs, "/log/"+name, func(data []byte) []byte {
			for _, index := range indexes {
				data = bytes.ReplaceAll(data, []byte("marker"+strconv.Itoa(index)), []byte("damaged"))
			}
			return data
		})
	}
}

func TestRepairKeepsTheFramesAfterEachGapAsOrphans(t *testing.T) {
	for _, extension := range []string{segmentExtension, orphanExtension} {
		t.Run(extension, func(t *testing.T) {
			fs, frames := vfs.NewMem(), newRecordSizedFrames(6)
			log := openLog(t, "/log", getTestOptions(fs))
			for offset := range frames {
				require.NoError(t, log.Append(frames[offset:offset+1]))
			}
			if extension == orphanExtension {
				require.NoError(t, log.Truncate(api.Position{}, []uint64{1}))
			}
			require.NoError(t, log.Close())
			damageFrames(t, fs, extension, 1, 4)

			log, plan, _ := repairLog(t, fs, api.Position{})
			require.True(t, plan.StartsIncarnation)
			require.Empty(t, plan.Lineage.Stamps)
			orphans, err := log.ReadOrphans(1, 0, math.MaxInt)
			require.NoError(t, err)
			require.True(t, areSameFrames(slices.Concat(frames[1:3], frames[4:]), orphans), "%d orphans", len(orphans))
			orphans, err = log.ReadOrphans(1, 4, math.MaxInt)
			require.NoError(t, err)
			require.True(t, areSameFrames(frames[4:], orphans))
		})
	}
}
