package kvstore

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage"
)

var seedCount = flag.Uint64("seeds", 5, "number of seeds of the randomized tests")

const (
	tableCount   = 4
	requestCount = 60
	maxExpiry    = 100_000
)

var testKeys = []string{"\x00", "a", "a\x00", "ab", "b", "c", "d", "e\xff", "\xff", "\xff\xff"}

// randomRun drives a store through a random log and compares every kind of read with the model.
type randomRun struct {
	*fixture
	random  *rand.Rand
	frames  []logentry.Frame
	entries []loggedEntry
	aborted []uint64
	spilled []loggedEntry
}

func TestStoreMatchesModel(t *testing.T) {
	t.Parallel()
	runOnBackends(t, func(t *testing.T, newFixture func() *fixture) {
		for seed := range *seedCount {
			t.Log("seed", seed)
			run := &randomRun{fixture: newFixture(), random: rand.New(rand.NewPCG(seed, 0))}
			run.generateLog()
			for run.applyFrames() {
				run.performRandomAction(newFixture)
				run.compareWithModel()
			}
			require.NoError(t, run.Close())
		}
	})
}

func (r *randomRun) pickKey() modelKey {
	return modelKey{api.TableID(1 + r.random.IntN(tableCount)), testKeys[r.random.IntN(len(testKeys))]}
}

func (r *randomRun) generateLog() {
	header := logentry.Header{Epoch: 2}
	current := logentry.Catalog{NextTable: 1}
	for range 200 {
		header.Epoch += uint64(r.random.IntN(40) / 39)
		header.FirstIndex = uint64(len(r.entries) + 1)
		header.UnixMillis = header.UnixMillis + r.random.Int64N(1000)
		var entries []*logentry.Entry
		for range 1 + r.random.IntN(5) {
			logged := loggedEntry{
				Entry: &logentry.Entry{}, position: api.Position{Epoch: header.Epoch, Index: uint64(len(r.entries) + 1)},
			}
			switch choice := r.random.IntN(100); {
			case choice < 4:
				current = r.generateCatalog(current)
				logged.Kind = logentry.KindCatalog
				logged.Catalog = new(current)
			case choice < 20:
				logged.Entry = r.generateTransaction()
				logged.Kind = logentry.KindMerged
				logged.Version = api.Position{Epoch: 1 + r.random.Uint64N(header.Epoch-1), Index: 20 + 20*r.random.Uint64N(30)}
			case choice < 97:
				logged.Entry = r.generateTransaction()
				logged.isAborted = choice < 30
			}
			if logged.isAborted {
				r.aborted = append(r.aborted, logged.position.Index)
			}
			r.entries = append(r.entries, logged)
			entries = append(entries, logged.Entry)
		}
		r.frames = append(r.frames, logentry.EncodeFrame(header, entries, logentry.Compression(r.random.IntN(2))))
	}
}

func (r *randomRun) generateCatalog(previous logentry.Catalog) logentry.Catalog {
	next := logentry.Catalog{NextTable: min(previous.NextTable+api.TableID(r.random.IntN(3)), tableCount+1)}
	for table := next.NextTable - 1; table > 0; table-- {
		if (table >= previous.NextTable || slices.Contains(previous.Live, table)) && r.random.IntN(50) > 0 {
			next.Live = append(next.Live, table)
			if r.random.IntN(3) > 0 {
				next.Fenced = append(next.Fenced, table)
			}
		}
	}
	return next
}

func (r *randomRun) generateTransaction() *logentry.Entry {
	transaction := newWriteEntry()
	if r.random.IntN(3) == 0 {
		transaction.ID = newRequestID(r.random.IntN(requestCount))
	}
	for range r.random.IntN(3) {
		transaction.Results = append(transaction.Results, r.random.Int64N(200)-100)
		if index := len(transaction.Results) - 1; transaction.Results[index]%2 == 0 {
			transaction.ZeroBases = transaction.ZeroBases.AppendBase(index, api.ZeroBaseStored)
		}
	}
	isWritten := map[modelKey]bool{}
	for range r.random.IntN(4) {
		key := r.pickKey()
		write := logentry.Write{Table: key.table, Key: []byte(key.key), Delete: r.random.IntN(4) == 0}
		if !write.Delete {
			write.Value = bytes.Repeat(fmt.Append(nil, r.random.Uint32()), []int{0, 1, 100, 500}[r.random.IntN(4)])
			write.ExpiresAt = max(r.random.Int64N(2*maxExpiry)-maxExpiry, 0)
		}
		if !isWritten[key] {
			transaction.Writes = append(transaction.Writes, write)
			isWritten[key] = true
		}
	}
	return transaction
}

// applyFrames returns false at the end of the log.
func (r *randomRun) applyFrames() bool {
	first := slices.IndexFunc(r.frames, func(frame logentry.Frame) bool { return frame.LastIndex > r.GetApplied().Index })
	if first < 0 {
		return false
	}
	frames := r.frames[first:min(first+1+r.random.IntN(6), len(r.frames))]
	require.NoError(r.t, r.Apply(frames, r.aborted))
	require.Equal(r.t, frames[len(frames)-1].Last(), r.GetApplied())
	return true
}

func (r *randomRun) performRandomAction(newFixture func() *fixture) {
	switch choice := r.random.IntN(30); {
	case choice < 6:
		require.NoError(r.t, r.Flush())
		flushedIndex, err := r.GetFlushedIndex()
		require.NoError(r.t, err)
		require.Equal(r.t, r.GetApplied().Index, flushedIndex)
	case choice < 8:
		flushedIndex, err := r.GetFlushedIndex()
		require.NoError(r.t, err)
		r.crashAndReopen(r.random)
		require.GreaterOrEqual(r.t, r.GetApplied().Index, flushedIndex)
		r.spilled = nil
	case choice < 9:
		manifest, stream := readCheckpoint(r.t, r.Store, r.random.Uint64())
		require.Equal(r.t, r.GetApplied(), manifest.Applied)
		require.NoError(r.t, r.Close())
		r.fixture = newFixture()
		r.spilled = nil
		require.NoError(r.t, applyEntries(r.Store, 0, r.generateTransaction()))
		require.NoError(r.t, stageCheckpoint(r.t, r.Store, manifest, stream).Commit())
		require.Equal(r.t, manifest.Applied, r.GetApplied())
	case choice < 10:
		require.NoError(r.t, r.DropSpill())
		r.spilled = nil
	case choice < 20:
		r.spillEntries()
	}
}

func (r *randomRun) spillEntries() {
	pending := r.entries[r.GetApplied().Index:]
	var entries []storage.SpilledEntry
	for _, logged := range pending[:min(len(pending), r.random.IntN(50))] {
		if logged.Kind == logentry.KindWrite && !logged.isAborted && !slices.Contains(r.spilled, logged) &&
			r.random.IntN(3) > 0 {
			r.spilled = append(r.spilled, logged)
			entries = append(entries, storage.SpilledEntry{Position: logged.position, Entry: logged.Entry})
		}
	}
	slices.SortFunc(r.spilled, func(a, b loggedEntry) int { return cmp.Compare(a.position.Index, b.position.Index) })
	require.NoError(r.t, r.Spill(entries))
}

func (r *randomRun) compareWithModel() {
	appliedIndex := r.GetApplied().Index
	expected := replayModel(r.entries[:appliedIndex])
	r.compareRows(expected, false)
	r.compareMarkers(expected)
	expected.catalog = logentry.Catalog{} // The spill does not know of dropped tables.
	for _, logged := range r.spilled {
		if logged.position.Index > appliedIndex {
			isSpilled := func(record storage.RequestRecord) bool { return record.Index > appliedIndex }
			expected.requests[logged.ID] = slices.DeleteFunc(expected.requests[logged.ID], isSpilled)
			expected.applyEntry(logged)
		}
	}
	r.compareRows(expected, true)
	for number := range requestCount {
		record, err := r.GetRequest(storage.RequestQuery{Key: newRequestID(number)})
		require.NoError(r.t, err)
		r.compareGrantNeeds(&record, appliedIndex)
		require.Equal(r.t, findExpectedRecord(expected.requests[newRequestID(number)]), record)
	}
}

// findExpectedRecord models the lookup among the writes of one ID, without the production code. A write is forgotten
// once a leader that had it in its log has sequenced another. The newest of the others decides, and else the newest
// abort.
func findExpectedRecord(records []storage.RequestRecord) storage.RequestRecord {
	newestFirst := slices.Clone(records)
	slices.SortStableFunc(newestFirst, func(a, b storage.RequestRecord) int {
		return cmp.Or(cmp.Compare(b.Version.Epoch, a.Version.Epoch), cmp.Compare(b.Version.Index, a.Version.Index))
	})
	isCopy := func(record storage.RequestRecord) bool { return record.Index != record.Version.Index }
	for offset, record := range newestFirst {
		isForgotten := slices.ContainsFunc(newestFirst[:offset], func(newer storage.RequestRecord) bool {
			return newer.Version != record.Version && newer.Index > record.Index && (!isCopy(newer) || !isCopy(record))
		})
		if !record.Aborted && !isForgotten {
			return record
		}
	}
	for _, record := range newestFirst {
		if record.Aborted {
			return record
		}
	}
	return storage.RequestRecord{}
}

func (r *randomRun) compareRows(expected *model, includeSpilled bool) {
	for range 20 {
		key, versionOnly := r.pickKey(), r.random.IntN(2) == 0
		value, err := r.Get(key.table, []byte(key.key), storedvalue.ReadOptions{
			Spilled: includeSpilled, VersionOnly: versionOnly,
		})
		require.NoError(r.t, err)
		if versionOnly {
			require.Len(r.t, expected.getValue(key).Data, value.OmittedBytes)
			value.Data = expected.getValue(key).Data
			value.OmittedBytes = 0
		}
		require.Equal(r.t, expected.getValue(key), value, key)
	}
	query := storage.RangeQuery{
		Table: r.pickKey().table, Limit: 1 + r.random.IntN(4), Reverse: r.random.IntN(2) == 0, Spilled: includeSpilled,
	}
	for _, bound := range []*[]byte{&query.Start, &query.End} {
		if r.random.IntN(3) == 0 {
			*bound = []byte(r.pickKey().key)
		}
	}
	require.Equal(r.t, expected.listRows(query), r.readAllPages(query), query)
}

func (f *fixture) readAllPages(query storage.RangeQuery) (allRows []api.Row) {
	for {
		rows, next, err := f.ReadRange(query)
		require.NoError(f.t, err)
		require.LessOrEqual(f.t, len(rows), query.Limit)
		switch allRows = append(allRows, rows...); {
		case len(next) == 0:
			return allRows
		case query.Reverse:
			query.End = next
		default:
			query.Start = next
		}
	}
}

func (r *randomRun) compareMarkers(expected *model) {
	table, unixMillis := r.pickKey().table, r.random.Int64N(maxExpiry)
	require.Equal(r.t, slices.Contains(expected.catalog.Fenced, table), r.IsFenced(table))
	var expired []storage.ExpiredKey
	for cursor, hasMore := []byte(nil), true; hasMore; {
		page, next, err := r.ScanExpired(table, cursor, unixMillis, 2)
		require.NoError(r.t, err)
		expired = append(expired, page...)
		cursor = next
		hasMore = len(page) == 2
	}
	require.ElementsMatch(r.t, expected.listExpired(table, unixMillis), expired)

	aborted, err := r.ListAborted(0, math.MaxUint64)
	require.NoError(r.t, err)
	require.Equal(r.t, expected.aborted, aborted)

	epoch, expectedLast := 1+r.random.Uint64N(4), uint64(0)
	for _, logged := range r.entries {
		if logged.Version.Epoch != epoch {
			continue
		}
		index, err := r.GetMergedIndex(logged.Version)
		require.NoError(r.t, err)
		require.Equal(r.t, expected.merged[logged.Version], index)
		superseded, err := r.ListSuperseded(logged.position.Index)
		require.NoError(r.t, err)
		require.Equal(r.t, expected.superseded[logged.position.Index], superseded)
		if index > 0 {
			expectedLast = max(expectedLast, logged.Version.Index)
		}
	}
	lastMerged, err := r.GetLastMerged(epoch)
	require.NoError(r.t, err)
	require.Equal(r.t, expectedLast, lastMerged)
}

// compareGrantNeeds checks and clears the fields that only the record of a spilled write has.
func (r *randomRun) compareGrantNeeds(record *storage.RequestRecord, appliedIndex uint64) {
	var weakRules []uint64
	var tables []api.TableID
	for _, logged := range r.spilled {
		if logged.position.Index == record.Index && record.Index > appliedIndex {
			weakRules = logged.WeakRules
			for _, write := range logged.Writes {
				tables = append(tables, write.Table)
			}
		}
	}
	slices.Sort(tables)
	require.Equal(r.t, []any{weakRules, slices.Compact(tables)}, []any{record.WeakRules, record.Tables})
	record.WeakRules, record.Tables = nil, nil
}
