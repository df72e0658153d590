package kvstore

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage"
)

// transcript performs seeded random operations on a backend and records every result.
type transcript struct {
	t       *testing.T
	random  *rand.Rand
	results []string
}

func (r *transcript) pickKey() []byte {
	return encodeTableKey(prefixRow, api.TableID(r.random.IntN(3)), fmt.Append(nil, r.random.IntN(100)))
}

func (r *transcript) recordPair(key, value []byte) error {
	r.results = append(r.results, fmt.Sprintf("%q %.12s %d", key, value, len(value)))
	return nil
}

func (r *transcript) recordGet(source pointReader) {
	key := r.pickKey()
	require.NoError(r.t, source.get(key, func(value []byte) error { return r.recordPair(key, value) }))
	value, err := readRow(source, key, storedvalue.ReadOptions{VersionOnly: r.random.IntN(2) == 0})
	require.NoError(r.t, err)
	r.results = append(r.results, fmt.Sprint(value.Found, value.Version, len(value.Data), value.OmittedBytes))
}

func (r *transcript) recordReads(source reader) {
	for range 10 {
		r.recordGet(source)
	}
	require.NoError(r.t, source.scan(span{lower: r.pickKey(), upper: r.pickKey()}, r.random.IntN(2) == 0,
		func(key, value []byte) error {
			if r.random.IntN(30) == 0 {
				return errStopScan
			}
			return r.recordPair(key, value)
		}))
}

func (r *transcript) buildBatch(changes batch) error {
	for range r.random.IntN(20) {
		switch choice := r.random.IntN(1000); {
		case choice < 1:
			changes.deleteSpan(newPrefixSpan(r.pickKey()[:tablePrefixBytes+r.random.IntN(2)]...))
		case choice < 100:
			r.recordGet(changes)
		case choice < 300:
			changes.delete(r.pickKey())
		default:
			size := []int{0, 10, 500, maxCachedBytes}[r.random.IntN(31)/10]
			header := appendRowHeader(nil, api.Position{Index: r.random.Uint64()}, 0)
			changes.set(r.pickKey(), header, make([]byte, size))
		}
	}
	return nil
}

func TestWriteBufferMatchesMemoryBackend(t *testing.T) {
	t.Parallel()
	expected := map[uint64][]string{}
	runOnBackends(t, func(t *testing.T, newFixture func() *fixture) {
		for seed := range *seedCount {
			backend, run := newFixture().database, &transcript{t: t, random: rand.New(rand.NewPCG(seed, 0))}
			for range 10 {
				snapshot := backend.newSnapshot()
				for range 60 {
					require.NoError(t, backend.update(run.buildBatch))
					run.recordReads(backend)
				}
				run.recordReads(snapshot)
				require.NoError(t, snapshot.close())
			}
			if expected[seed] == nil {
				expected[seed] = run.results
			}
			require.Equal(t, expected[seed], run.results, "seed %d", seed)
		}
	})
}

// Entry i writes keys "a" and "b" of group i mod groupCount, so rows keep moving from the write buffer
// to Pebble and the row cache while they are read.
func TestConcurrentReadsAreAtomicAndFresh(t *testing.T) {
	const groupCount = 37
	runOnBackends(t, func(t *testing.T, newFixture func() *fixture) {
		s := newFixture()
		formatValue := func(index uint64) string { return strings.Repeat(formatRowKey(index), 600) }
		applyNext := func() {
			index := s.GetApplied().Index + 1
			var writes []logentry.Write
			for _, name := range []string{"a", "b"} {
				writes = append(writes, newPut(1, fmt.Sprint(name, index%groupCount), formatValue(index)))
			}
			assert.NoError(t, applyEntries(s.Store, 0, newWriteEntry(writes...)))
		}
		checkRange := func() {
			minIndex, maxIndex, indexSum := s.GetApplied().Index, uint64(0), uint64(0)
			rows, _, err := s.ReadRange(storage.RangeQuery{Table: 1, Limit: 2 * groupCount})
			assert.NoError(t, err)
			for _, row := range rows {
				maxIndex = max(maxIndex, row.Version.Index)
				indexSum = indexSum + row.Version.Index
			}
			assert.GreaterOrEqual(t, maxIndex, minIndex)
			assert.Equal(t, groupCount*(2*maxIndex-groupCount+1), indexSum, "rows are not those of the last entries")
		}
		checkGroup := func() {
			minIndex := s.GetApplied().Index - rand.Uint64N(groupCount)
			for _, name := range []string{"a", "b", "a"} {
				value, err := s.Get(1, fmt.Append(nil, name, minIndex%groupCount), storedvalue.ReadOptions{})
				assert.NoError(t, err)
				assert.GreaterOrEqual(t, value.Version.Index, minIndex)
				assert.Equal(t, formatValue(value.Version.Index), string(value.Data))
				minIndex = value.Version.Index
			}
		}
		for range groupCount {
			applyNext()
		}
		var readers sync.WaitGroup
		var isDone atomic.Bool
		for _, check := range []func(){checkRange, checkGroup, checkGroup} {
			readers.Go(func() {
				for !isDone.Load() && !t.Failed() {
					check()
					runtime.Gosched()
				}
			})
		}
		for range 1000 {
			applyNext()
		}
		isDone.Store(true)
		readers.Wait()
	})
}

func TestRowsSurviveValueRewriteCrashAndCheckpoint(t *testing.T) {
	const keyCount = 3000
	source, random := newPebbleFixture(t), rand.New(rand.NewPCG(1, 0))
	require.NoError(t, source.Close())
	options := newTestOptions(source.fs)
	options.FlushInterval = 200 * time.Millisecond
	var err error
	source.Store, err = Open(testDirectory, options)
	require.NoError(t, err)

	expected, base := replayModel(nil), source.database.(*writeBuffer).db
	hasRewritten := func() bool {
		log := source.database.(*writeBuffer).separated.log
		return base.Metrics().Compact.BlobFileRewriteCount >= 5 || int64(log.GetEnd()) > 3*log.GetTotals().RecordCount+keyCount
	}
	for deadline := time.Now().Add(2 * testTimeout); !hasRewritten(); {
		require.True(t, time.Now().Before(deadline), "no file of values was rewritten")
		logged := loggedEntry{Entry: newWriteEntry(), position: api.Position{Epoch: 1, Index: source.GetApplied().Index + 1}}
		for _, number := range random.Perm(keyCount)[:200] {
			logged.Writes = append(logged.Writes,
				newPut(1, formatRowKey(uint64(number)), formatRowValue(random.Uint64(), 10+random.IntN(500))))
		}
		expected.applyEntry(logged)
		require.NoError(t, applyEntries(source.Store, 0, logged.Entry))
	}
	manifest, stream := readCheckpoint(t, source.Store, 1)
	target := newPebbleFixture(t)
	require.NoError(t, stageCheckpoint(t, target.Store, manifest, stream).Commit())
	source.crashAndReopen(random)
	query := storage.RangeQuery{Table: 1, Limit: 1000}
	require.Equal(t, expected.listRows(query), source.readAllPages(query))
	require.Equal(t, expected.listRows(query), target.readAllPages(query))
}

// A scan that began before a drain must not lay the drained records over a later batch.
func TestScanAcrossLaterDrainSeesWholeBatches(t *testing.T) {
	buffer := newPebbleFixture(t).database.(*writeBuffer)
	setRows := func(changes batch, value string, keys ...string) error {
		for _, key := range keys {
			changes.set(encodeTableKey(prefixRow, 1, []byte(key)), nil, []byte(value))
		}
		return nil
	}
	require.NoError(t, buffer.update(func(changes batch) error { return setRows(changes, "old", "a") }))

	view := buffer.acquireView()
	defer view.release()
	require.NoError(t, buffer.flush())
	require.NoError(t, buffer.update(func(changes batch) error {
		changes.deleteSpan(newTableSpan(prefixRow, 2))
		return setRows(changes, "new", "a", "b")
	}))
	require.NoError(t, buffer.flush())

	var rows []string
	keys, isCurrent := newTableSpan(prefixRow, 1), func() bool { return buffer.isCurrent(view) }
	runs := view.getState().listRuns(keys)
	err := scanRuns(runs, buffer.pebbleDatabase, isCurrent, keys, ascending, func(_, value []byte) error {
		rows = append(rows, string(value))
		return nil
	})
	require.ErrorIs(t, err, errStaleView, "rows: %v", rows)
}

func TestRequestExpiryKeepsTheRowCache(t *testing.T) {
	s := newPebbleFixture(t)
	buffer, first := s.database.(*writeBuffer), newWriteEntry(newPut(1, "k", "v"))
	first.ID = newRequestID(1)
	require.NoError(t, applyEntries(s.Store, 0, first))
	require.NoError(t, s.Flush())
	_, err := s.Get(1, []byte("k"), storedvalue.ReadOptions{})
	require.NoError(t, err)
	for millis := int64(0); millis <= s.retention.recordMillis+2*s.retention.expiryPeriodMillis; millis += 1000 {
		require.NoError(t, applyEntries(s.Store, millis, &logentry.Entry{}))
	}
	_, err = s.Get(1, []byte("k"), storedvalue.ReadOptions{MemoryOnly: true})
	require.NoError(t, err)
	require.NoError(t, s.Flush())
	require.NoError(t, buffer.scan(newPrefixSpan(prefixRequests), ascending, func(key, _ []byte) error {
		return fmt.Errorf("expired request block %q remains", key)
	}))
}
