package kvstore

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
)

func estimateSizes(t *testing.T, s *Store, tables ...api.TableID) []api.TableSize {
	sizes, err := s.EstimateTableSizes(t.Context(), tables)
	require.NoError(t, err)
	return sizes
}

func TestSmallTablesAreCountedExactly(t *testing.T) {
	f := newPebbleFixture(t)
	require.NoError(t, applyRows(f.Store, 100, 1000))
	require.NoError(t, f.Flush())
	// The write buffer replaces a flushed row twice, deletes one, deletes an absent one and adds two.
	require.NoError(t, applyEntries(f.Store, 0,
		newWriteEntry(newPut(1, formatRowKey(1), "first"), newPut(2, "k", "v"), newPut(1, "added", "v")),
		newWriteEntry(newPut(1, formatRowKey(1), "second")),
		newWriteEntry(logentry.Write{Table: 1, Key: []byte(formatRowKey(2)), Delete: true}),
		newWriteEntry(logentry.Write{Table: 1, Key: []byte("absent"), Delete: true})))
	buffered := estimateSizes(t, f.Store, 1, 2, 3)
	assert.EqualValues(t, 100, buffered[0].RowCount)
	assert.InEpsilon(t, 98*1010, buffered[0].ByteCount, 0.01)
	assert.EqualValues(t, 1, buffered[1].RowCount)
	assert.Zero(t, buffered[2])
	require.NoError(t, f.Flush())
	assert.Equal(t, buffered, estimateSizes(t, f.Store, 1, 2, 3))
}

func TestLargeTablesAreEstimatedFromASample(t *testing.T) {
	const rowCount, valueBytes = 60_000, 100
	options := newTestOptions(emptyBallastFS{vfs.NewMem()})
	options.WriteBufferBytes = 2 << 20
	s, err := Open(testDirectory, options)
	require.NoError(t, err)
	defer s.Close()
	random := rand.New(rand.NewPCG(1, 2))
	var writes []logentry.Write
	// Every row is written twice, so Pebble's levels hold replaced keys.
	for _, number := range append(random.Perm(rowCount), random.Perm(rowCount)...) {
		key := fmt.Sprintf("%x", formatRowValue(uint64(number), 16))
		if writes = append(writes, newPut(1, key, formatRowValue(uint64(number), valueBytes))); len(writes) == 1000 {
			require.NoError(t, applyEntries(s, 0, newWriteEntry(writes...)))
			writes = nil
		}
	}
	// So many tables leave each one a single range.
	tables := make([]api.TableID, totalRangeCount)
	for i := range tables {
		tables[i] = api.TableID(i + 1)
	}
	for _, tableCount := range []int{1, totalRangeCount / 2, totalRangeCount} {
		size := estimateSizes(t, s, tables[:tableCount]...)[0]
		// The shape of the levels depends on timing. A count of every version, or of the sample alone, is far outside.
		assert.InEpsilon(t, rowCount, size.RowCount, 0.4)
		assert.InEpsilon(t, rowCount*(32+valueBytes), size.ByteCount, 0.4)
	}
}

func TestRowsThatAwaitTheirFlushAreNotExtrapolated(t *testing.T) {
	const flushedRowCount, unflushedRowCount = 60_000, 15_000
	var flushGate sync.RWMutex
	options := newTestOptions(errorfs.Wrap(emptyBallastFS{vfs.NewMem()}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") {
			flushGate.RLock()
			defer flushGate.RUnlock()
		}
		return nil
	})))
	options.WriteBufferBytes = 16 << 20
	s, err := Open(testDirectory, options)
	require.NoError(t, err)
	defer s.Close()
	buffer := s.database.(*writeBuffer)
	addRows := func(first, end int) {
		require.NoError(t, buffer.pebbleDatabase.update(func(changes batch) error {
			for number := first; number < end; number++ {
				key := fmt.Appendf(newTableSpan(prefixRow, 1).lower, "%08d", number)
				changes.set(key, nil, []byte(formatRowValue(uint64(number), 16)))
			}
			return nil
		}))
	}
	addRows(0, flushedRowCount)
	require.NoError(t, buffer.db.Flush())
	flushGate.Lock()
	defer flushGate.Unlock()
	addRows(flushedRowCount, flushedRowCount+unflushedRowCount)
	tables := append([]api.TableID{1}, make([]api.TableID, totalRangeCount)...) // The others leave it a single range.
	assert.InEpsilon(t, flushedRowCount+unflushedRowCount, estimateSizes(t, s, tables...)[0].RowCount, 0.05)
}
