package valuelog

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/storage"
)

// testIndexBytes holds the indexes of some of a test's files.
const testIndexBytes = 256

func TestFilesBeyondTheIndexLimitAreReadByGroup(t *testing.T) {
	const smallIndexBytes = 12 + 20*3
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
	require.EqualValues(t, 2*smallIndexBytes, f.GetIndexBytes())
	require.NoError(t, f.readAll(false))

	require.NoError(t, f.openLog(FirstID))
	require.Zero(t, f.GetIndexBytes())
	require.NoError(t, f.LoadIndexes(t.Context()))
	require.EqualValues(t, 2*smallIndexBytes, f.GetIndexBytes())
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

func TestPackedEntriesLocateEveryID(t *testing.T) {
	random, info := rand.New(rand.NewPCG(1, 0)), &fileInfo{first: 1000}
	for _, blockCount := range []int{0, 1, entriesPerRun - 1, entriesPerRun, entriesPerRun + 1, 10 * entriesPerRun} {
		index, entry := blockIndex{}, blockEntry{}
		for range blockCount {
			entry.idOffset += 1 + random.Uint32N(1<<random.IntN(22))
			entry.endOffset += 1 + random.Uint32N(1<<random.IntN(22))
			index = append(index, entry)
		}
		packed := packEntries(index)
		var previous blockLocation
		for i := range index {
			expected := info.locateBlock(index, i)
			location, isFound := packed.locateRecord(info, expected.firstID-1)
			require.Equal(t, previous, location)
			require.Equal(t, i > 0, isFound)
			previous, _ = packed.locateRecord(info, expected.firstID)
			require.Equal(t, expected, previous)
		}
		location, _ := packed.locateRecord(info, info.first+maxRangeLength)
		require.Equal(t, previous, location)
	}
}
