package txn

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/index"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
)

// addIndexes gives table t the indexes.
func (f *fixture) addIndexes(indexes ...metadata.Index) {
	state := *f.sequencer.state
	state.Tables = slices.Clone(state.Tables)
	for _, definition := range indexes {
		definition.Parent, definition.Name = state.FindTable("t").ID, fmt.Sprint("i", state.NextTable)
		state.Tables = append(state.Tables, metadata.Table{ID: state.NextTable, Name: "$" + definition.Name, Index: &definition})
		state.NextTable++
	}
	f.sequencer.SetState(&state, nil)
}

func TestWriteMaintainsAnIndexThatFollowsItsPrefetch(t *testing.T) {
	f := newDocumentFixture(t)
	f.write(newDocumentPut("k", 1, 0))
	f.applyAll()
	batch := f.prefetch(api.Request{Operations: []api.Operation{newDocumentPut("k", 2, 0)}})
	f.addIndexes(metadata.Index{Fields: []string{"/n"}})
	f.sequencer.Admit(f.host.Time, f.queue, batch, new(1<<30))
	f.finishWrites()

	writes := f.entries[len(f.entries)-1].Writes
	require.Len(t, writes, 3)
	require.True(t, writes[1].IsIndexEntry && writes[1].Delete, "expected the removal of the old row's entry")
	require.True(t, writes[2].IsIndexEntry && !writes[2].Delete, "expected the new row's entry")
}

func TestUniqueValueFollowsTheWritesAfterItsPrefetch(t *testing.T) {
	f := newDocumentFixture(t)
	f.addIndexes(metadata.Index{Fields: []string{"/n"}, IsUnique: true})
	f.write(newDocumentPut("owner", 1, 0))
	f.applyAll()
	f.admitWrites([]api.Operation{newDocumentPut("owner", 2, 0)}, []api.Operation{newDocumentPut("successor", 1, 0)},
		[]api.Operation{newDocumentPut("duplicate", 2, 0)})
	require.Empty(t, f.responses, "the conflict must wait for the write that causes it")
	f.finishWrites()
	responses := slices.SortedFunc(slices.Values(f.responses), func(left, right *api.Response) int {
		return cmp.Compare(left.Tag, right.Tag)
	})
	require.Len(t, responses, 3)
	require.Nil(t, responses[0].Error)
	require.Nil(t, responses[1].Error)
	require.NotNil(t, responses[2].Error)
	require.Equal(t, api.ConflictDuplicate, responses[2].Error.Conflict.Reason)
}

func TestRebuiltUniqueIndexRefusesNewValuesUntilItIsReady(t *testing.T) {
	f := newDocumentFixture(t)
	f.write(newDocumentPut("owner", 1, 0), newDocumentPut("deleted", 2, 0))
	f.applyAll()
	f.addIndexes(metadata.Index{Fields: []string{"/n"}, IsUnique: true, IsRebuilt: true})
	finishAndApply := func() {
		if f.finishWrites(); f.sequencer.appliedIndex < f.GetLastIndex() {
			f.applyAll()
		}
	}
	commit := func(operation api.Operation) *api.Error {
		f.admitWrites([]api.Operation{operation})
		finishAndApply()
		return f.responses[0].Error
	}
	for _, paddingBytes := range []int{0, 100 << 10} {
		refusal := commit(newDocumentPut("duplicate", 1, paddingBytes))
		require.NotNil(t, refusal, "the index lacks the entry of the owner")
		require.Equal(t, []any{api.CodeRefused, api.ErrorIndexNotReady}, []any{refusal.Code, refusal.Reason})
	}
	require.Nil(t, commit(newPatch("owner", `{"padding":null}`)))
	require.Nil(t, commit(newPatch("deleted", `{"n":null}`)))

	builder := NewIndexBuilder(f.sequencer, 100)
	builder.IsBusy = func() bool { return false }
	for roundCount := 0; len(builder.isReady) == 0; roundCount++ {
		require.Less(t, roundCount, 100, "the build does not end")
		f.host.Time += buildPollInterval
		builder.Advance(f.host.Time)
		finishAndApply()
	}
	require.Equal(t, api.ConflictDuplicate, commit(newDocumentPut("duplicate", 1, 0)).Conflict.Reason)
	require.Nil(t, commit(newDocumentPut("successor", 2, 0)))
	require.Len(t, f.entries[len(f.entries)-1].Writes, 2, "expected the row and its entry")
}

// A row that the index rejects stands for any merged entry whose values cannot be added.
func TestMergedRowWithoutEntriesInvalidatesThePredecessors(t *testing.T) {
	f := newDocumentFixture(t)
	parent, predecessor := f.sequencer.state.FindTable("t").ID, f.sequencer.state.NextTable
	f.addIndexes(metadata.Index{Fields: []string{"/other"}, IsUnique: true})
	f.addIndexes(metadata.Index{Fields: []string{"/n"}, IsUnique: true, IsRebuilt: true, Predecessors: []api.TableID{predecessor}})
	merge := func(writes ...logentry.Write) {
		f.sequencer.AppendMerged(&logentry.Entry{
			Kind: logentry.KindMerged, Version: api.Position{Epoch: f.sequencer.state.Epoch, Index: f.GetLastIndex()}, Writes: writes,
		})
		f.applyAll()
	}
	put := func(value int) *api.Error {
		f.admitWrites([]api.Operation{newDocumentPut(fmt.Sprint("k", value), value, 0)})
		f.finishWrites()
		return f.responses[0].Error
	}
	merge(logentry.Write{Table: predecessor, IsIndexEntry: true, Key: index.ProgressKey, Value: (&index.Progress{IsReady: true}).Encode()})
	require.Nil(t, put(1))
	merge(logentry.Write{Table: parent, Key: []byte("rejected"), Value: []byte(`{"n":[]}`)})
	require.Equal(t, api.ErrorIndexNotReady, put(2).Reason)
}

// BenchmarkIndexedWrites changes bookings of 1 KiB in a table with three indexes, and in one with none.
func BenchmarkIndexedWrites(b *testing.B) {
	const batchLength = 64
	formatBooking := func(number int) []byte {
		containers := strings.Repeat(fmt.Sprintf(`,{"number":"TRVU%07d","note":"%0150d"}`, number, 0), 5)
		return fmt.Appendf(nil, `{"reference":"TRV%09d","status":"HELD","customer":"c%d","containers":[%s],"departure":"2027-03-01"}`,
			number, number%1000, containers[1:])
	}
	operations := map[string]func(serial int) api.Operation{
		"insert": func(serial int) api.Operation {
			return api.Operation{Table: []byte("t"), Key: fmt.Append(nil, batchLength+serial), Value: formatBooking(batchLength + serial)}
		},
		"unindexed_field": func(serial int) api.Operation {
			return newPatch(fmt.Sprint(serial%batchLength), fmt.Sprintf(`{"status":"s%d"}`, serial))
		},
		"indexed_field": func(serial int) api.Operation {
			return newPatch(fmt.Sprint(serial%batchLength), fmt.Sprintf(`{"customer":"c%d"}`, serial))
		},
		"hot_row": func(serial int) api.Operation { return newPatch("0", fmt.Sprintf(`{"customer":"c%d"}`, serial)) },
	}
	for _, name := range []string{"insert", "unindexed_field", "indexed_field", "hot_row"} {
		for _, hasIndexes := range []bool{false, true} {
			b.Run(fmt.Sprint(name, "/indexes=", hasIndexes), func(b *testing.B) {
				f := newDocumentFixture(b)
				if hasIndexes {
					f.addIndexes(metadata.Index{Fields: []string{"/customer", "/departure"}},
						metadata.Index{Fields: []string{"/reference"}, IsUnique: true}, metadata.Index{Fields: []string{"/containers/*/number"}})
				}
				for i := range batchLength {
					f.write(api.Operation{Table: []byte("t"), Key: fmt.Append(nil, i), Value: formatBooking(i)})
				}
				var preparation, sequencing time.Duration
				for serial := 0; b.Loop(); serial += batchLength {
					f.applyAll()
					f.responses = nil
					requests := make([]api.Request, batchLength)
					for i := range requests {
						requests[i].Operations = []api.Operation{operations[name](serial + i)}
					}
					f.timeBatch(requests, &preparation, &sequencing)
				}
				b.ReportMetric(float64(preparation)/float64(b.N*batchLength), "preparation-ns/write")
				b.ReportMetric(float64(sequencing)/float64(b.N*batchLength), "sequencer-ns/write")
			})
		}
	}
}

func TestBuildPausesForTheQueueingDelayOnlyBesideClients(t *testing.T) {
	var pace buildPace
	require.Zero(t, pace.recordBatch(1<<16, 2*time.Millisecond, true))
	require.Zero(t, pace.recordBatch(1<<16, 22*time.Millisecond, false))
	require.InDelta(t, 60*time.Millisecond, pace.recordBatch(1<<16, 22*time.Millisecond, true), float64(3*time.Millisecond))
	require.Equal(t, 1, pace.getSliceCount())
	for range 5 * buildBaseWindow { // The path has become longer.
		pace.recordBatch(1<<16, 22*time.Millisecond, true)
	}
	require.Less(t, pace.recordBatch(1<<16, 22*time.Millisecond, true), time.Millisecond)
	require.Zero(t, pace.recordBatch(1<<16, time.Millisecond, true))
	require.Equal(t, maxSliceCount, pace.getSliceCount())
}
