package valuelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/storage"
)

// testIndexBytes holds the indexes of some of a test's files.
const testIndexBytes = 256

func TestFilesBeyondTheIndexLimitAreReadByGroup(t *testing.T) {
	f := newFixture(t, 1)
	for _, blockCount := range []int{20, 20, entriesPerGroup - 1, entriesPerGroup, entriesPerGroup + 1, 5 * entriesPerGroup} {
		appender := f.NewAppender()
		for id := f.GetEnd(); id < f.GetEnd()+uint64(blockCount); id++ {
			f.values[id] = make([]byte, pageBytes)
			appender.Append(formatKey(id), f.values[id])
		}
		require.NoError(t, appender.Commit())
	}
	f.appendRecords(5000, 600)
	require.EqualValues(t, 20*entryBytes, f.GetIndexBytes())
	require.NoError(t, f.readAll(false))

	require.NoError(t, f.openLog(FirstID))
	require.Zero(t, f.GetIndexBytes())
	require.NoError(t, f.LoadIndexes(t.Context()))
	require.EqualValues(t, 20*entryBytes, f.GetIndexBytes())
	require.NoError(t, f.readAll(false))

	clear(f.values)
	f.collectGarbage(0)
	require.Zero(t, f.GetIndexBytes(), "removed files return their share")
}

func TestDamageToAGroupAfterItsLoadIsDetected(t *testing.T) {
	f := newFixture(t, 1)
	f.appendRecords(5000, 600)
	name := f.listNames()[0]
	data := f.readFile(name)
	data[len(data)-trailerBytes-entryBytes]++
	f.writeFile(name, data)
	require.ErrorIs(t, f.readAll(true), storage.ErrCorrupt)
}

func TestScanOfAFileAllocatesNothingForEachRecord(t *testing.T) {
	f := newFixture(t, 1)
	f.appendRecords(5000, 600)
	source, recordCount := (*f.files.Load())[0], 0
	allocationCount := testing.AllocsPerRun(1, func() {
		require.NoError(t, scanFile(f.fs, f.getPath(source.formatName()), &source.fileInfo, func(*record) error {
			recordCount++
			return nil
		}))
	})
	require.Equal(t, 2*5000, recordCount, "AllocsPerRun has one more run")
	require.Less(t, allocationCount, 100.0)
}
