package txn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
)

// applyAt applies the log in a frame of that time.
func (f *fixture) applyAt(unixMillis int64) {
	applied := f.store.GetApplied().Index
	header := logentry.Header{Epoch: 1, FirstIndex: applied + 1, UnixMillis: unixMillis}
	frame := logentry.EncodeFrame(header, f.entries[applied:], logentry.CompressionNone)
	require.NoError(f.t, f.store.Apply([]logentry.Frame{frame}, nil))
}

// requestSnapshot calls beforeEntry between the request's admission and its entry.
func (f *fixture) requestSnapshot(id api.SnapshotID, beforeEntry func()) *api.Response {
	f.responses = nil
	f.sequence(f.prefetch(api.Request{Kind: api.KindSnapshot, Snapshot: &api.SnapshotRequest{ID: id, TTL: time.Second}}))
	if len(f.responses) == 0 {
		beforeEntry()
		f.host.Time += snapshotInterval
		f.sequencer.AdvanceSnapshots(f.host.Time)
		f.applyAt(max(f.sequencer.PassedMillis, f.store.GetAppliedMillis()))
		f.sequencer.AdvanceSnapshots(f.host.Time)
	}
	require.Len(f.t, f.responses, 1)
	return f.responses[0]
}

func TestRenewalFailsIfTheSnapshotExpiresBeforeItsEntry(t *testing.T) {
	f := newFixture(t)
	id := f.requestSnapshot(api.SnapshotID{}, func() {}).GetSnapshotID()
	f.sequencer.UnixMillis, f.sequencer.PassedMillis = 999, 999
	response := f.requestSnapshot(id, func() {
		f.Append(&logentry.Entry{})
		f.applyAt(1000)
	})
	require.NotNil(t, response.Error)
	require.Equal(t, api.CodeLost, response.Error.Code)
}

func TestSnapshotEndsByTheLowerBoundOfTheTime(t *testing.T) {
	f := newFixture(t)
	id := f.requestSnapshot(api.SnapshotID{}, func() {}).GetSnapshotID()
	f.sequencer.UnixMillis, f.sequencer.PassedMillis = 48*time.Hour.Milliseconds(), 500
	read := api.Request{
		Kind: api.KindGet, Table: []byte("t"), Key: []byte("k"), Consistency: api.AtSnapshot,
		Snapshot: &api.SnapshotRequest{ID: id},
	}
	require.Nil(t, f.commitBatch(f.prefetch(read)).Error)
	require.Nil(t, f.requestSnapshot(id, func() {}).Error)
}

func TestLongLeasesOfAFastClockCountOnlyForTheirTTL(t *testing.T) {
	f := newFixture(t)
	const ttl = 2 * api.DefaultSnapshotTTL
	isAdmitted := func() bool {
		f.responses = nil
		f.sequence(f.prefetch(api.Request{Kind: api.KindSnapshot, Snapshot: &api.SnapshotRequest{TTL: ttl}}))
		f.sequencer.snapshots.logSnapshots(1, f.sequencer.UnixMillis, f.sequencer.PassedMillis, nil)
		return len(f.responses) == 0
	}
	f.sequencer.UnixMillis = time.Hour.Milliseconds()
	for range maxLongLeases / 2 {
		require.True(t, isAdmitted())
	}
	require.False(t, isAdmitted())
	f.host.Time += ttl
	f.sequencer.UnixMillis = ttl.Milliseconds()
	require.True(t, isAdmitted())
}
