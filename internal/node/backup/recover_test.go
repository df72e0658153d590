package backup

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/control/filedisk"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/datadir"
	"github.com/tervola/quorate/internal/scope"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/kvstore"
	"github.com/tervola/quorate/internal/storage/objectstore"
	"github.com/tervola/quorate/internal/storage/wal"
)

var weakRule = scope.NewRule("ANY 1 (a)", 1, 1)

func newFrame(epoch, index uint64, key string, aborted ...uint64) logentry.Frame {
	write := &logentry.Entry{
		Kind: logentry.KindWrite, Writes: []logentry.Write{{Table: 1, Key: []byte(key)}},
		WeakRules: []uint64{weakRule.Fingerprint()},
	}
	return logentry.EncodeFrame(logentry.Header{Epoch: epoch, FirstIndex: index, Aborted: aborted},
		[]*logentry.Entry{write}, logentry.CompressionNone)
}

func writeSurvivor(t *testing.T, state *metadata.State, name string, fill func(storage.Log) error) string {
	directory, err := datadir.Lock(t.TempDir())
	require.NoError(t, err)
	log, err := wal.Open(datadir.GetLogPath(directory.Path), wal.Options{})
	require.NoError(t, err)
	disk, err := filedisk.Open(datadir.GetControlPath(directory.Path))
	require.NoError(t, err)
	require.NoError(t, errors.Join(fill(log), control.Bootstrap(disk, state, name), log.Close(), disk.Close(),
		directory.Close()))
	return directory.Path
}

// recoverRows returns the new cluster's rows as key@version.
func recoverRows(t *testing.T, paths ...string) (rows []string, losses []metadata.Loss) {
	recovery, err := OpenRecovery(paths)
	require.NoError(t, err)
	target := &Target{Members: recovery.State.Members, Name: "b1", Directory: t.TempDir()}
	require.NoError(t, errors.Join(recovery.CreateCluster(t.Context(), target), recovery.Close()))
	created := &survivor{}
	require.NoError(t, created.openFiles(target.Directory))
	require.NotEqual(t, "old", created.State.ClusterID)
	require.True(t, created.State.History.Contains(created.store.GetApplied()))
	rows, losses = listRows(t, created.store), listLosses(t, created.State)
	require.NoError(t, created.closeFiles())
	requireSameInPlace(t, paths, rows, losses)
	return rows, losses
}

func listRows(t *testing.T, data *kvstore.Store) (rows []string) {
	stored, _, err := data.ReadRange(storage.RangeQuery{Table: 1, Limit: 100})
	require.NoError(t, err)
	for _, row := range stored {
		rows = append(rows, fmt.Sprintf("%s@%s", row.Key, row.Version))
	}
	return rows
}

// listLosses checks LastEpoch and omits it from the result, because the new cluster's epoch is random.
func listLosses(t *testing.T, state *metadata.State) (losses []metadata.Loss) {
	for _, loss := range state.Losses {
		require.Less(t, loss.LastEpoch, state.Epoch)
		loss.LastEpoch = 0
		losses = append(losses, loss)
	}
	return losses
}

func TestRecoveryMergesOrphansAndSkipsAbortedWrites(t *testing.T) {
	t.Parallel()
	state, err := metadata.NewState("old", []metadata.Member{{Name: "a1", Group: "a"}, {Name: "b1", Group: "b"}},
		[]metadata.Table{{Name: "t"}}, nil)
	require.NoError(t, err)
	tables := []api.TableID{1}
	state.Epoch = 2
	state.History = metadata.History{{Epoch: 1, FirstIndex: 1}, {Epoch: 2, FirstIndex: 2, Leader: 1}}
	state.Fences = []metadata.Fence{
		{Epoch: 1, AfterIndex: 1, Grants: []metadata.Grant{{Epoch: 1, Rule: weakRule, Eligible: 1, Tables: tables}}},
	}
	holder := writeSurvivor(t, state, "b1", func(log storage.Log) error {
		return log.Append([]logentry.Frame{
			newFrame(1, 1, "common"), newFrame(2, 2, "aborted"), newFrame(2, 3, "overwritten", 2),
		})
	})
	tailLoss := metadata.Loss{Epoch: 2, AfterIndex: 3, Tables: tables}
	rows, losses := recoverRows(t, holder)
	require.Equal(t, []string{"common@1:1", "overwritten@2:3"}, rows)
	require.Equal(t, []metadata.Loss{{Epoch: 1, AfterIndex: 1, Tables: tables}, tailLoss}, losses)

	// a1 has its orphans still in its log, or has already moved them to an orphan log.
	for _, lastIndex := range []uint64{4, 1} {
		oldLeader := writeSurvivor(t, state, "a1", func(log storage.Log) error {
			frames := []logentry.Frame{
				newFrame(1, 1, "common"), newFrame(1, 2, "overwritten"), newFrame(1, 3, "aborted"), newFrame(1, 4, "orphan", 3),
			}
			return errors.Join(log.Append(frames), log.Truncate(api.Position{Epoch: 1, Index: lastIndex}, []uint64{1}))
		})
		rows, losses = recoverRows(t, oldLeader, holder)
		require.Equal(t, []string{"common@1:1", "orphan@1:4", "overwritten@2:3"}, rows)
		require.Equal(t, []metadata.Loss{tailLoss}, losses)
	}

	// The orphan log of a1 lacks index 3.
	withGap := writeSurvivor(t, state, "a1", func(log storage.Log) error {
		frames := []logentry.Frame{
			newFrame(1, 1, "common"), newFrame(1, 2, "before"), newFrame(1, 3, "gap"), newFrame(1, 4, "after"),
		}
		return errors.Join(log.Append(frames), log.Truncate(frames[2].Last(), []uint64{1}),
			log.Truncate(frames[1].Last(), nil), log.Truncate(frames[0].Last(), []uint64{1}))
	})
	rows, losses = recoverRows(t, withGap, holder)
	require.Equal(t, []string{"before@1:2", "common@1:1", "overwritten@2:3"}, rows)
	require.Equal(t, []metadata.Loss{{Epoch: 1, AfterIndex: 2, Tables: tables}, tailLoss}, losses)

	state.ClusterID = "other"
	_, err = OpenRecovery([]string{holder, writeSurvivor(t, state, "a1", func(storage.Log) error { return nil })})
	require.ErrorContains(t, err, "belongs to cluster other")
	_, err = OpenRecovery([]string{t.TempDir()})
	require.ErrorContains(t, err, "not a data directory")
}

func FuzzDecodeManifest(f *testing.F) {
	f.Add([]byte(`{"format_version": 1, "state": {}, "checkpoint": {"Files": [{"Name": "a", "Size": 1}]}}`))
	store, err := objectstore.Open(f.TempDir())
	require.NoError(f, err)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if m, err := decodeManifest(store, encoded, string(new(Manifest).formatChecksums(encoded))); err == nil {
			require.NotNil(t, m.State)
		}
		_, err := decodeManifest(store, encoded, "")
		require.ErrorIs(t, err, ErrDamaged)
	})
}

// The survivor confirmed a suspended write. Its copy, on which the receipt waited, is on nodes that are lost.
func TestRecoveryCommitsSuspendedWrites(t *testing.T) {
	t.Parallel()
	state, err := metadata.NewState("old", []metadata.Member{{Name: "b1", Group: "b"}}, []metadata.Table{{Name: "t"}}, nil)
	require.NoError(t, err)
	state.History = metadata.History{{Epoch: 1, FirstIndex: 1}}
	suspension := logentry.EncodeFrame(logentry.Header{Epoch: 1, FirstIndex: 4, Suspended: []uint64{1, 2, 3}},
		[]*logentry.Entry{{}}, 0)
	rows, _ := recoverRows(t, writeSurvivor(t, state, "b1", func(log storage.Log) error {
		return log.Append([]logentry.Frame{
			newFrame(1, 1, "undecided"), newFrame(1, 2, "aborted"), newFrame(1, 3, "superseded"), suspension,
			newFrame(1, 5, "superseded", 2),
		})
	}))
	require.Equal(t, []string{"superseded@1:5", "undecided@1:1"}, rows)
}

// The survivor has all of epoch 1 and has learned of the failover, but lacks the entry that drops the intents.
func TestRecoveryLeavesOutSuspendedWriteThatAFailoverAborted(t *testing.T) {
	t.Parallel()
	state, err := metadata.NewState("old", []metadata.Member{{Name: "b1", Group: "b"}}, []metadata.Table{{Name: "t"}}, nil)
	require.NoError(t, err)
	suspension := logentry.EncodeFrame(logentry.Header{Epoch: 1, FirstIndex: 2, Suspended: []uint64{1}},
		[]*logentry.Entry{{}}, 0)
	for fork, expected := range map[uint64][]string{2: nil, 3: {"suspended@1:1"}} {
		state.Epoch = 2
		state.History = metadata.History{{Epoch: 1, FirstIndex: 1}, {Epoch: 2, FirstIndex: fork + 1}}
		rows, _ := recoverRows(t, writeSurvivor(t, state, "b1", func(log storage.Log) error {
			return log.Append([]logentry.Frame{newFrame(1, 1, "suspended"), suspension})
		}))
		require.Equal(t, expected, rows)
	}
}
