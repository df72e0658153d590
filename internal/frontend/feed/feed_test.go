package feed_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/frontend/feed"
	"github.com/tervola/quorate/internal/frontend/feed/cursor"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/kvstore"
	"github.com/tervola/quorate/internal/storage/wal"
)

const (
	bookings api.TableID = 1 + iota
	events
	dropped
	created
)

type fixture struct {
	*feed.Feed
	t         testing.TB
	log       *wal.Log
	store     *kvstore.Store
	state     atomic.Pointer[metadata.State]
	last      api.Position
	leaderErr error
	// leaderPosition is the end of the leader's log.
	leaderPosition api.Position
	// readCount counts the feed's reads of the log.
	readCount atomic.Int64
	// readFailures holds the arguments of ReportReadFailure.
	readFailures []error
	// decodeCount counts the values that the feed has decoded.
	decodeCount atomic.Int64
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	return openFixture(t, 256<<10)
}

func openFixture(t testing.TB, segmentBytes int64) *fixture {
	f := &fixture{t: t, last: api.Position{Epoch: 1}}
	var err error
	f.log, err = wal.Open(t.TempDir(), wal.Options{SegmentBytes: segmentBytes})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, f.log.Close()) })
	f.store, err = kvstore.NewMemoryDisk().Open()
	require.NoError(t, err)
	f.state.Store(&metadata.State{
		Tables:  []metadata.Table{{ID: bookings, Name: "bookings"}, {ID: events, Name: "events"}},
		History: metadata.History{{Epoch: 1, FirstIndex: 1}}, NextTable: created,
	})
	f.Feed = feed.New(countingLog{f.log, &f.readCount}, f.store, f)
	return f
}

func (f *fixture) GetState() *metadata.State { return f.state.Load() }

func (f *fixture) FetchState(context.Context) (*metadata.State, error) {
	return f.GetState(), f.leaderErr
}

func (f *fixture) Execute(context.Context, *api.Request) (api.Response, error) {
	return api.Response{Version: f.leaderPosition}, f.leaderErr
}

func (f *fixture) Propose(context.Context, metadata.Command) error { return errors.ErrUnsupported }

func (f *fixture) ReportReadFailure(err error) { f.readFailures = append(f.readFailures, err) }

func (f *fixture) DecodeValue(stored []byte) ([]byte, *api.Error) {
	f.decodeCount.Add(1)
	if string(stored) == "vdamaged" {
		return nil, api.Errorf(api.CodeErr, "cannot be decompressed")
	}
	return stored, nil
}

func (f *fixture) changeState(change func(*metadata.State)) {
	state := *f.state.Load()
	change(&state)
	f.state.Store(&state)
}

func (f *fixture) startEpoch() {
	f.last.Epoch++
	f.changeState(func(state *metadata.State) {
		state.History = append(state.History, metadata.EpochStart{Epoch: f.last.Epoch, FirstIndex: f.last.Index + 1})
	})
}

func (f *fixture) appendFrame(entries ...*logentry.Entry) []logentry.Frame {
	frames := []logentry.Frame{
		logentry.EncodeFrame(logentry.Header{Epoch: f.last.Epoch, FirstIndex: f.last.Index + 1}, entries,
			logentry.CompressionS2),
	}
	require.NoError(f.t, f.log.Append(frames))
	f.last = frames[0].Last()
	return frames
}

func (f *fixture) applyFrame(entries ...*logentry.Entry) {
	require.NoError(f.t, f.store.Apply(f.appendFrame(entries...), nil))
}

// readPage returns each change as "position version operation table key=value".
func (f *fixture) readPage(request api.ChangesRequest) (changes []string, next api.Position) {
	if request.Limit == 0 {
		request.Limit = api.DefaultPageLimit
	}
	page, err := f.ReadChanges(f.t.Context(), request)
	require.NoError(f.t, err)
	for _, c := range page.Changes {
		changes = append(changes, fmt.Sprintf("%v %v %s %s %s=%.8s", c.Position, c.Version, c.GetOperation(), c.Table, c.Key,
			c.Value))
	}
	return changes, page.Next
}

func (f *fixture) requirePage(request api.ChangesRequest, expected ...string) api.Position {
	f.t.Helper()
	changes, next := f.readPage(request)
	require.Equal(f.t, expected, changes)
	return next
}

func (f *fixture) requireError(epoch, index uint64, expected string) {
	f.t.Helper()
	_, err := f.ReadChanges(f.t.Context(), api.ChangesRequest{After: api.Position{Epoch: epoch, Index: index}, Limit: 1})
	require.ErrorContains(f.t, err, expected)
}

func newPut(table api.TableID, keys ...string) *logentry.Entry {
	put := &logentry.Entry{Kind: logentry.KindWrite}
	for _, key := range keys {
		put.Writes = append(put.Writes, logentry.Write{Table: table, Key: []byte(key), Value: []byte("v" + key)})
	}
	return put
}

func TestLimitEndsAPageBetweenTransactions(t *testing.T) {
	f := newFixture(t)
	deletion := &logentry.Entry{
		Kind: logentry.KindWrite, Writes: []logentry.Write{{Table: bookings, Key: []byte("a"), Delete: true}},
	}
	f.applyFrame(newPut(bookings, "a", "b"), newPut(events, "c"), deletion)
	next := f.requirePage(api.ChangesRequest{Limit: 1}, "1:1 1:1 put bookings a=va", "1:1 1:1 put bookings b=vb")
	next = f.requirePage(api.ChangesRequest{Limit: 1, After: next}, "1:2 1:2 put events c=vc")
	next = f.requirePage(api.ChangesRequest{Limit: 1, After: next}, "1:3 1:3 delete bookings a=")
	assert.Equal(t, next, f.requirePage(api.ChangesRequest{After: next}))
	assert.Equal(t, next, f.requirePage(api.ChangesRequest{Table: "events"}, "1:2 1:2 put events c=vc"))
}

func TestLargePagesAreComplete(t *testing.T) {
	f := newFixture(t)
	for range 3 {
		f.applyFrame(slices.Repeat([]*logentry.Entry{newPut(bookings, "a")}, 1000)...)
	}
	for range 10 {
		changes, next := f.readPage(api.ChangesRequest{Limit: 5000})
		require.Len(t, changes, 3000)
		require.Equal(t, f.last, next)
	}
}

func TestPageIsBoundedInBytes(t *testing.T) {
	f := newFixture(t)
	large := newPut(bookings, "a")
	large.Writes[0].Value = make([]byte, api.MaxValueBytes)
	for range 6 {
		f.applyFrame(large)
	}
	first, next := f.readPage(api.ChangesRequest{})
	second, _ := f.readPage(api.ChangesRequest{After: next})
	assert.Len(t, first, 4)
	assert.Len(t, second, 2)
}

func TestAbortedUnappliedAndDroppedWritesAreOmitted(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.store.Apply(f.appendFrame(newPut(bookings, "aborted"), newPut(bookings, "a"),
		newPut(dropped, "b")), []uint64{1}))
	f.appendFrame(newPut(bookings, "unapplied"))
	assert.Equal(t, api.Position{Epoch: 1, Index: 3}, f.requirePage(api.ChangesRequest{}, "1:2 1:2 put bookings a=va"))
}

func TestMergedWriteIsDeliveredOnceUnlessSuperseded(t *testing.T) {
	f := newFixture(t)
	f.applyFrame(&logentry.Entry{})
	f.startEpoch()
	merged := newPut(events, "a", "b")
	merged.Kind = logentry.KindMerged
	merged.Version = api.Position{Epoch: 1, Index: 7}
	f.applyFrame(newPut(events, "a"), merged)
	f.startEpoch()
	f.applyFrame(merged)
	f.requirePage(api.ChangesRequest{}, "2:2 2:2 put events a=va", "2:3 1:7 put events b=vb")
}

func TestInvalidCursorsAreRejected(t *testing.T) {
	f := newFixture(t)
	f.applyFrame(newPut(bookings, "a"), newPut(bookings, "b"))
	require.NoError(t, f.log.Reset(f.last))
	f.startEpoch()
	f.applyFrame(newPut(bookings, "c"))

	f.requireError(1, 1, "no longer retained: this node's log starts after 1:2")
	f.requireError(1, 3, "not in the log's history")
	f.requireError(0, 2, "not in the log's history")
	f.requireError(2, 4, "REFUSED this node is behind position 2:4")
	f.requireError(3, 2, "REFUSED this node is behind position 3:2")
	f.requirePage(api.ChangesRequest{}, "2:3 2:3 put bookings c=vc")
	_, err := f.ReadChanges(t.Context(), api.ChangesRequest{Table: "absent", Limit: 1})
	require.ErrorContains(t, err, `unknown table "absent"`)
}

func TestCursorStopsBeforeATableThatTheNodeCannotName(t *testing.T) {
	f := newFixture(t)
	f.applyFrame(newPut(bookings, "a"), newPut(created, "b"), newPut(bookings, "c"))
	next := f.requirePage(api.ChangesRequest{}, "1:1 1:1 put bookings a=va")
	f.changeState(func(state *metadata.State) {
		state.Tables = append(state.Tables, metadata.Table{ID: created, Name: "created"})
		state.NextTable = created + 1
	})
	f.requirePage(api.ChangesRequest{After: next}, "1:2 1:2 put created b=vb", "1:3 1:3 put bookings c=vc")
}

func TestBlockEndsWithTheNextSelectedWrite(t *testing.T) {
	f := newFixture(t)
	f.applyFrame(newPut(events, "a"))
	f.requirePage(api.ChangesRequest{Table: "bookings", Block: 20 * time.Millisecond})
	frames := f.appendFrame(newPut(bookings, "b"))
	time.AfterFunc(time.Second, func() { assert.NoError(t, f.store.Apply(frames, nil)) })
	f.requirePage(api.ChangesRequest{Table: "bookings", Block: time.Minute}, "1:2 1:2 put bookings b=vb")
}

func TestNodeWithoutALeaderServesItsLogAndThenRefuses(t *testing.T) {
	f := newFixture(t)
	f.applyFrame(newPut(bookings, "a"))
	f.leaderErr = api.Errorf(api.CodeRefused, "no leader")
	f.requirePage(api.ChangesRequest{}, "1:1 1:1 put bookings a=va")
	f.requireError(1, 1, "REFUSED no leader")
}

// failingLog fails its first failureCount reads.
type failingLog struct {
	feed.Log
	failureCount int
}

func (l *failingLog) Read(index uint64, maxBytes int) ([]logentry.Frame, error) {
	if l.failureCount--; l.failureCount >= 0 {
		return nil, fmt.Errorf("%w: /a/path", storage.ErrLogCorrupt)
	}
	return l.Log.Read(index, maxBytes)
}

func TestDamagedLogSendsTheConsumerToAnotherNode(t *testing.T) {
	f := newFixture(t)
	f.applyFrame(newPut(bookings, "a"))
	f.Feed = feed.New(&failingLog{f.log, 3}, f.store, f)
	_, err := f.ReadChanges(t.Context(), api.ChangesRequest{Limit: 1})
	require.True(t, cursor.IsTrimmed(err), err)
	require.NotContains(t, err.Error(), "/a/path")
	f.requirePage(api.ChangesRequest{}, "1:1 1:1 put bookings a=va")
	require.Len(t, f.readFailures, 1, "a failure that does not repeat is no damage")
	require.ErrorIs(t, f.readFailures[0], storage.ErrLogCorrupt)
}

// Release 0.3.0 could store a value that fails to decode.
func TestDamagedValueFailsOnlyItsOwnChange(t *testing.T) {
	f := newFixture(t)
	f.applyFrame(newPut(bookings, "damaged"), newPut(bookings, "z"))
	page, err := f.ReadChanges(t.Context(), api.ChangesRequest{Limit: 10})
	require.NoError(t, err)
	require.Len(t, page.Changes, 2)
	require.Equal(t, "cannot be decompressed", page.Changes[0].Error)
	require.Nil(t, page.Changes[0].Value)
	require.Empty(t, page.Changes[1].Error)
}
