package kvstore

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage"
)

func (f *fixture) getNextPosition() api.Position {
	return api.Position{Epoch: 1, Index: f.GetApplied().Index + 1}
}

func (f *fixture) applyLease(id api.SnapshotID, unixMillis, expiresAt int64) {
	logged := &logentry.Snapshots{Leases: []logentry.SnapshotLease{{ID: id, ExpiresAt: expiresAt}}}
	require.NoError(f.t, applyEntries(f.Store, unixMillis, &logentry.Entry{
		Kind: logentry.KindSnapshot, Snapshots: logged,
	}))
}

func (f *fixture) takeSnapshot(unixMillis, expiresAt int64) api.SnapshotID {
	id := api.SnapshotID{Position: f.getNextPosition(), UnixMillis: unixMillis}
	f.applyLease(id, unixMillis, expiresAt)
	return id
}

func TestFullDiskReleasesOnlyTheSnapshotsThatHoldGarbage(t *testing.T) {
	runOnBackends(t, func(t *testing.T, newFixture func() *fixture) {
		f := newFixture()
		applyCatalog := func(live ...api.TableID) {
			logged := &logentry.Catalog{NextTable: 3, Live: live}
			require.NoError(t, applyEntries(f.Store, 0, &logentry.Entry{Kind: logentry.KindCatalog, Catalog: logged}))
		}
		applyCatalog(1, 2)
		overwritten := f.takeSnapshot(0, 1000)
		require.NoError(t, applyEntries(f.Store, 0, newWriteEntry(newPut(1, "k", "v"))))
		current := f.takeSnapshot(0, 1000)
		require.Equal(t, 1, f.ReleaseOutdatedSnapshots())
		f.applyLease(overwritten, 0, 2000)
		require.Nil(t, f.FindSnapshot(overwritten, 0))
		require.NotNil(t, f.FindSnapshot(current, 0))

		applyCatalog(1)
		require.Equal(t, 1, f.ReleaseOutdatedSnapshots())
		require.Zero(t, f.CountSnapshots())
	})
}

// readPages returns "key=value@version" for each row of table 1, in ascending order.
func readPages(source storage.RowReader, limit int, isReverse bool) (texts []string, err error) {
	for query := (storage.RangeQuery{Table: 1, Limit: limit, Reverse: isReverse}); ; {
		rows, next, err := source.ReadRange(query)
		for _, row := range rows {
			texts = append(texts, fmt.Sprintf("%s=%s@%v", row.Key, row.Value, row.Version))
		}
		switch {
		case len(next) == 0 && isReverse:
			slices.Reverse(texts)
			return texts, err
		case len(next) == 0:
			return texts, err
		case isReverse:
			query.End = next
		default:
			query.Start = next
		}
	}
}

type loggedWrite struct {
	entry     *logentry.Entry
	version   api.Position
	isAborted bool
}

func (f *fixture) applySuspended(write *loggedWrite) {
	header := logentry.Header{Epoch: 1, FirstIndex: write.version.Index, Suspended: []uint64{write.version.Index}}
	frame := logentry.EncodeFrame(header, []*logentry.Entry{write.entry}, logentry.CompressionNone)
	require.NoError(f.t, f.Apply([]logentry.Frame{frame}, header.Suspended))
}

func (f *fixture) applyOutcome(write *loggedWrite) {
	header := logentry.Header{Epoch: 1, FirstIndex: f.getNextPosition().Index}
	outcome := logentry.NewCopy(logentry.KindResumed, write.entry, write.version)
	if write.isAborted {
		header.Aborted = []uint64{write.version.Index}
		outcome = logentry.Entry{}
	}
	frame := logentry.EncodeFrame(header, []*logentry.Entry{&outcome}, logentry.CompressionNone)
	require.NoError(f.t, f.Apply([]logentry.Frame{frame}, nil))
}

// applyRandomHistory suspends some writes and, as the leader does, every later write to one of their keys.
func (f *fixture) applyRandomHistory(random *rand.Rand) (writes []*loggedWrite, ids []api.SnapshotID) {
	var suspended []*loggedWrite
	for step := range 300 {
		write := &loggedWrite{entry: newWriteEntry(), version: f.getNextPosition()}
		isSuspended := random.IntN(5) == 0
		for _, number := range random.Perm(12)[:1+random.IntN(3)] {
			change := newPut(1, fmt.Sprint(number), fmt.Sprint(step, strings.Repeat(".", random.IntN(1500))))
			if random.IntN(3) == 0 {
				change.Delete = true
				change.Value = nil
			}
			write.entry.Writes = append(write.entry.Writes, change)
			hasKey := func(other logentry.Write) bool { return slices.Equal(other.Key, change.Key) }
			for _, earlier := range suspended {
				isSuspended = isSuspended || slices.ContainsFunc(earlier.entry.Writes, hasKey)
			}
		}
		writes = append(writes, write)
		if isSuspended {
			write.isAborted = random.IntN(3) == 0
			suspended = append(suspended, write)
			f.applySuspended(write)
		} else {
			require.NoError(f.t, applyEntries(f.Store, 0, write.entry))
		}
		if random.IntN(4) == 0 {
			ids = append(ids, f.takeSnapshot(0, 1))
		}
		for ; len(suspended) > 0 && random.IntN(2) == 0; suspended = suspended[1:] {
			f.applyOutcome(suspended[0])
		}
	}
	for _, write := range suspended {
		f.applyOutcome(write)
	}
	return writes, ids
}

func TestSnapshotHoldsTheCommittedWritesBeforeItsPosition(t *testing.T) {
	runOnBackends(t, func(t *testing.T, newFixture func() *fixture) {
		for seed := range uint64(4) {
			f, random := newFixture(), rand.New(rand.NewPCG(seed, 0))
			writes, ids := f.applyRandomHistory(random)
			model := map[string]string{}
			for _, id := range ids {
				for ; len(writes) > 0 && writes[0].version.Less(id.Position); writes = writes[1:] {
					for _, change := range writes[0].entry.Writes {
						switch {
						case writes[0].isAborted:
						case change.Delete:
							delete(model, string(change.Key))
						default:
							model[string(change.Key)] = fmt.Sprintf("%s=%s@%v", change.Key, change.Value, writes[0].version)
						}
					}
				}
				requireRows(t, f.FindSnapshot(id, 0), model, 1+random.IntN(12))
			}
		}
	})
}

func requireRows(t *testing.T, snapshot storage.Snapshot, model map[string]string, limit int) {
	var expected []string
	for _, key := range slices.Sorted(maps.Keys(model)) {
		expected = append(expected, model[key])
	}
	for _, isReverse := range []bool{false, true} {
		rows, err := readPages(snapshot, limit, isReverse)
		require.NoError(t, err)
		require.Equal(t, expected, rows)
	}
	for number := range 12 {
		key := fmt.Sprint(number)
		value, err := snapshot.Get(1, []byte(key), storedvalue.ReadOptions{})
		require.NoError(t, err)
		require.Equal(t, model[key] != "", value.Found)
		if value.Found {
			require.Equal(t, model[key], fmt.Sprintf("%s=%s@%v", key, value.Data, value.Version))
		}
	}
}

func TestSnapshotRefusesOnlyTheKeysOfAnUndecidedWrite(t *testing.T) {
	f := newPebbleFixture(t)
	require.NoError(t, applyEntries(f.Store, 0, newWriteEntry(newPut(1, "a", "old"), newPut(1, "b", "old"))))
	write := &loggedWrite{entry: newWriteEntry(newPut(1, "b", "new")), version: f.getNextPosition()}
	f.applySuspended(write)
	snapshot := f.FindSnapshot(f.takeSnapshot(0, 1), 0)

	rows, _, err := snapshot.ReadRange(storage.RangeQuery{Table: 1, End: []byte("b"), Limit: 10})
	require.NoError(t, err)
	require.Len(t, rows, 1)
	_, err = snapshot.Get(1, []byte("b"), storedvalue.ReadOptions{})
	require.Equal(t, &storage.UndecidedError{Version: write.version}, err)
	_, err = readPages(snapshot, 10, false)
	require.ErrorAs(t, err, new(*storage.UndecidedError))
}

func TestSnapshotLastsUntilItsLatestLeaseEnds(t *testing.T) {
	f := openFixture(&fixture{t: t, memoryDisk: NewMemoryDisk()})
	id := f.takeSnapshot(100, 200)
	snapshot := f.FindSnapshot(id, 199)
	require.NotNil(t, snapshot)
	require.Nil(t, f.FindSnapshot(id, 200))
	require.Nil(t, f.FindSnapshot(api.SnapshotID{Position: id.Position, UnixMillis: 99}, 100))
	f.applyLease(id, 150, 400)
	f.applyLease(id, 250, 300)
	require.NotNil(t, f.FindSnapshot(id, 399))

	require.NoError(t, applyEntries(f.Store, 400, new(logentry.Entry)))
	f.applyLease(id, 400, 500)
	require.Zero(t, f.CountSnapshots())
	_, err := readPages(snapshot, 1, false)
	require.ErrorIs(t, err, storage.ErrSnapshotClosed)
}

func TestSnapshotCountIsBounded(t *testing.T) {
	f := openFixture(&fixture{t: t, memoryDisk: NewMemoryDisk()})
	longest := f.takeSnapshot(0, 2)
	for range maxLeasedSnapshots {
		f.takeSnapshot(0, 1)
	}
	require.Equal(t, maxLeasedSnapshots, f.CountSnapshots())
	require.NotNil(t, f.FindSnapshot(longest, 0))
}

func TestSnapshotsOfAFastClockAreEvictedBeforeLiveOnes(t *testing.T) {
	const ttlMillis, leadMillis = 60_000, 3_600_000
	f := openFixture(&fixture{t: t, memoryDisk: NewMemoryDisk()})
	live := []api.SnapshotID{f.takeSnapshot(0, 10*ttlMillis)}
	var fastIDs []api.SnapshotID
	for range maxLeasedSnapshots - 1 {
		id := api.SnapshotID{Position: f.getNextPosition(), UnixMillis: leadMillis}
		f.applyLease(id, 0, leadMillis+ttlMillis)
		fastIDs = append(fastIDs, id)
	}
	f.applyLease(fastIDs[0], ttlMillis, 2*ttlMillis)
	live = append(live, fastIDs[0], f.takeSnapshot(ttlMillis, 2*ttlMillis), f.takeSnapshot(ttlMillis, ttlMillis+1000))
	require.Equal(t, maxLeasedSnapshots, f.CountSnapshots())
	for _, id := range live {
		require.NotNil(t, f.FindSnapshot(id, ttlMillis), id)
	}
}

func TestRebuildClosesSnapshots(t *testing.T) {
	runOnBackends(t, func(t *testing.T, newFixture func() *fixture) {
		source, target := newFixture(), newFixture()
		require.NoError(t, applyRows(source.Store, 5, 10))
		id := target.takeSnapshot(0, 1)
		snapshot := target.FindSnapshot(id, 0)
		manifest, stream := readCheckpoint(t, source.Store, 1)
		require.NoError(t, stageCheckpoint(t, target.Store, manifest, stream).Commit())
		require.Nil(t, target.FindSnapshot(id, 0))
		_, err := readPages(snapshot, 1, false)
		require.ErrorIs(t, err, storage.ErrSnapshotClosed)
	})
}
