package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
)

// F771.
func TestUndeletedWriteIsRefusedAfterAPossibleDelete(t *testing.T) {
	setState := func(f *fixture, change func(*metadata.State)) {
		state := *f.sequencer.state
		change(&state)
		f.sequencer.SetState(&state, nil)
	}
	for name, test := range map[string]struct {
		change    func(f *fixture)
		isRefused bool
	}{
		"no change":        {func(*fixture) {}, false},
		"other key":        {func(f *fixture) { f.write(newOperation(api.OpDelete, "other", "")) }, false},
		"unapplied delete": {func(f *fixture) { f.write(newOperation(api.OpDelete, "k", "")) }, true},
		"applied delete":   {func(f *fixture) { f.write(newOperation(api.OpDelete, "k", "")); f.applyAll() }, true},
		"forgotten delete": {func(f *fixture) {
			f.write(newOperation(api.OpDelete, "k", ""))
			other := &pendingWrite{hashes: []uint64{0}, entry: logentry.Entry{Writes: []logentry.Write{{Delete: true}}}}
			other.Index = f.GetLastIndex()
			for range maxRecentDeleteCount {
				f.sequencer.recentDeletes.addEntry(other)
			}
			require.Equal(t, maxRecentDeleteCount, f.sequencer.recentDeletes.deletes.Len())
		}, true},
		"later epoch": {func(f *fixture) { setState(f, func(state *metadata.State) { state.Epoch++ }) }, true},
		"replaced table": {func(f *fixture) {
			setState(f, func(state *metadata.State) {
				state.NextTable = 3
				state.Tables = []metadata.Table{{ID: 2, Name: "t", DefaultScope: "ALL CLUSTER", ReplacesAfter: f.sequencer.getLastPosition()}}
			})
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFinalErrorFixture(t)
			setState(f, func(state *metadata.State) { state.ClusterVersion = api.ClusterVersion6 })
			f.write(newOperation(api.OpDelete, "k", ""))
			put := newOperation(api.OpPut, "k", "imported")
			put.Condition = api.IfAbsent
			request := api.Request{
				ID: testID, Origin: 1, Fingerprint: 1, Since: f.sequencer.getLastPosition(), RequiresNoDelete: true,
				Operations: []api.Operation{put},
			}
			test.change(f)
			if err := f.commitBatch(f.prefetch(request)).Error; test.isRefused {
				require.Equal(t, errDeletedSince.MarkAllAttempts(), err)
				request.ID, request.Since = api.HashRequestID([]byte("retry")), f.sequencer.getLastPosition()
			} else {
				require.Nil(t, err)
				f.write(newOperation(api.OpDelete, "k", "")) // A resend still gets the receipt.
			}
			require.Nil(t, f.commitBatch(f.prefetch(request)).Error)
		})
	}
}
