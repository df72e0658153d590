package wal

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/storage/diskio"
)

func TestPacedLogRemovesSurplusFilesBeforeItCloses(t *testing.T) {
	options := getTestOptions(nil)
	options.Budget = new(diskio.Budget)
	log := openLog(t, t.TempDir(), options)
	for len(log.segments) < 2*maxFreeFiles {
		appendFrames(t, log, 1, testSegmentBytes)
	}
	require.NoError(t, log.Scrub(func(int) error { return nil }))
	_, err := log.Trim(math.MaxUint64, 0)
	require.NoError(t, err)
	require.NoError(t, log.Close())
	files, err := log.directory.listFiles()
	require.NoError(t, err)
	require.LessOrEqual(t, len(files[freeExtension]), maxFreeFiles)
	require.LessOrEqual(t, len(files[segmentExtension]), 2) // The tail and the spare.
}
