package kvstore

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage"
)

var censusSeedCount = flag.Uint64("census-seeds", 1, "number of seeds of TestTablesGainAndLosePointersDuringCollections")

// The span of table 511 ends at a key that is shorter than a table's prefix, and the last one ends with the rows.
var censusTables = []api.TableID{1, 511, math.MaxUint32 - 1, math.MaxUint32}

const censusKeyCount, censusStepCount = 30, 40

type censusSnapshot struct {
	*Snapshot
	rows map[modelKey]string
}

// censusModel has the expected rows of a store, except the first page of each table, which makes a census decide on the rest.
type censusModel struct {
	t         *testing.T
	random    *rand.Rand
	fs        *vfs.MemFS
	store     *Store
	rows      map[modelKey]string
	snapshots []censusSnapshot
}

func (m *censusModel) openStore() {
	options := newTestOptions(emptyBallastFS{m.fs})
	options.RequiresOldFormat = nil
	scannedTable := censusTables[m.random.IntN(len(censusTables))]
	options.ListScannedTables = func() []api.TableID { return []api.TableID{scannedTable} }
	var err error
	m.store, err = Open(testDirectory, options)
	require.NoError(m.t, err)
}

// replaceRows deletes the rows of table if valueBytes is 0.
func (m *censusModel) replaceRows(table api.TableID, valueBytes int) {
	entry := newWriteEntry()
	for number := range uint64(censusKeyCount) {
		write := newPut(table, formatRowKey(number), formatRowValue(m.random.Uint64(), valueBytes))
		if m.rows[modelKey{table, string(write.Key)}] = string(write.Value); valueBytes == 0 {
			write.Delete, write.Value = true, nil
		}
		entry.Writes = append(entry.Writes, write)
	}
	require.NoError(m.t, applyEntries(m.store, 0, entry))
}

// checkRows uses ranges too, because the row cache could hide the loss of a record from point reads.
func (m *censusModel) checkRows() {
	for _, table := range censusTables {
		rows, _, err := m.store.ReadRange(storage.RangeQuery{Table: table, Start: []byte(formatRowKey(0)), Limit: censusKeyCount})
		require.NoError(m.t, err)
		scanned := map[string]string{}
		for _, row := range rows {
			scanned[string(row.Key)] = string(row.Value)
		}
		for number := range uint64(censusKeyCount) {
			key := modelKey{table, formatRowKey(number)}
			value, err := m.store.Get(table, []byte(key.key), storedvalue.ReadOptions{})
			require.NoError(m.t, err)
			require.Equal(m.t, []string{m.rows[key], m.rows[key]}, []string{string(value.Data), scanned[key.key]}, "row %v", key)
		}
	}
}

func (m *censusModel) checkAndCloseSnapshots() {
	for _, snapshot := range m.snapshots {
		maps.DeleteFunc(snapshot.rows, func(_ modelKey, value string) bool { return value == "" })
		rows := map[modelKey]string{}
		for _, table := range censusTables {
			require.NoError(m.t, snapshot.Scan(table, func(key []byte, value storedvalue.Value) error {
				if strings.HasPrefix(string(key), "key-") {
					rows[modelKey{table, string(key)}] = string(value.Data)
				}
				return nil
			}))
		}
		require.Equal(m.t, snapshot.rows, rows)
		require.NoError(m.t, snapshot.Close())
	}
	m.snapshots = nil
}

func (m *censusModel) runStep() {
	buffer, table := m.store.database.(*writeBuffer), censusTables[m.random.IntN(len(censusTables))]
	switch m.random.IntN(8) {
	case 0:
		m.checkAndCloseSnapshots()
		require.NoError(m.t, m.store.Flush())
		m.fs = cloneAfterCrash(m.fs, m.random)
		require.NoError(m.t, m.store.Close())
		m.openStore()
	case 1, 2:
		// Only the snapshot then has pointers of table.
		snapshot, err := m.store.OpenSnapshot()
		require.NoError(m.t, err)
		m.snapshots = append(m.snapshots, censusSnapshot{snapshot, maps.Clone(m.rows)})
		m.replaceRows(table, m.random.IntN(2))
	case 3, 4:
		require.NoError(m.t, m.store.Flush())
		waitForCollection(m.t, m.store)
	default:
		// The drain overlaps a census.
		m.replaceRows(table, 1000)
		buffer.separated.churnBytes.Store(math.MaxInt32)
		sendRequest(buffer.collector.requests)
		require.NoError(m.t, m.store.Flush())
	}
	m.checkRows()
}

func TestTablesGainAndLosePointersDuringCollections(t *testing.T) {
	t.Parallel()
	for seed := range *censusSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := &censusModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), fs: vfs.NewCrashableMem(), rows: map[modelKey]string{}}
			m.openStore()
			for _, table := range censusTables {
				var writes []logentry.Write
				for number := range rowPageKeyCount {
					writes = append(writes, newPut(table, fmt.Sprint(number), "v"))
				}
				require.NoError(t, applyEntries(m.store, 0, newWriteEntry(writes...)))
			}
			m.replaceRows(censusTables[0], 1000) // A census needs a record.
			for range censusStepCount {
				m.runStep()
			}
			m.checkAndCloseSnapshots()
			require.NoError(t, m.store.Close())
		})
	}
}
