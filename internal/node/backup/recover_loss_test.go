package backup

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/datadir"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/wal"
)

var onlyTable = []api.TableID{1}

// newFailoverStates returns a state in which epoch 1 is fenced after index 1, and a later one without the fence.
func newFailoverStates(t *testing.T) (fenced, lifted *metadata.State) {
	members := []metadata.Member{{Name: "a1", Group: "a"}, {Name: "b1", Group: "b"}}
	lifted, err := metadata.NewState("old", members, []metadata.Table{{Name: "t"}}, nil)
	require.NoError(t, err)
	lifted.Epoch = 3
	lifted.History = metadata.History{{Epoch: 1, FirstIndex: 1}, {Epoch: 2, FirstIndex: 2}, {Epoch: 3, FirstIndex: 3}}
	fenced = new(*lifted)
	grant := metadata.Grant{Epoch: 1, Rule: weakRule, Eligible: 1, Tables: onlyTable}
	fenced.Fences = []metadata.Fence{{Epoch: 1, AfterIndex: 1, Grants: []metadata.Grant{grant}}}
	lifted.Version++
	return fenced, lifted
}

func newCatalogFrame(epoch, index uint64, fenced []api.TableID) logentry.Frame {
	catalog := &logentry.Catalog{NextTable: 2, Live: onlyTable, Fenced: fenced}
	return logentry.EncodeFrame(logentry.Header{Epoch: epoch, FirstIndex: index},
		[]*logentry.Entry{{Kind: logentry.KindCatalog, Catalog: catalog}}, logentry.CompressionNone)
}

func appendFrames(frames ...logentry.Frame) func(storage.Log) error {
	return func(log storage.Log) error {
		if len(frames) == 0 {
			return nil
		}
		return log.Append(frames)
	}
}

// The write at 1:2 was acknowledged behind the fence, and merged after the end of every surviving log.
func TestRecoveryReportsAFenceThatLiftedAfterTheSurvivingLog(t *testing.T) {
	t.Parallel()
	fenced, lifted := newFailoverStates(t)
	frames := []logentry.Frame{
		newFrame(1, 1, "common"), newCatalogFrame(2, 2, onlyTable), newCatalogFrame(3, 3, onlyTable),
		newCatalogFrame(3, 4, nil),
	}
	for frameCount := 1; frameCount <= len(frames); frameCount++ {
		for _, holderState := range []*metadata.State{fenced, lifted} {
			_, losses := recoverRows(t, writeSurvivor(t, holderState, "b1", appendFrames(frames[:frameCount]...)),
				writeSurvivor(t, lifted, "a1", appendFrames()))
			isLost := (&metadata.State{Losses: losses}).IsLost(api.Position{Epoch: 1, Index: 2})
			require.Equal(t, frameCount < len(frames), isLost, "%d frames, losses %v", frameCount, losses)
		}
	}

	rows, _ := recoverRows(t, writeSurvivor(t, lifted, "b1", appendFrames(frames[:3]...)),
		writeSurvivor(t, fenced, "a1", appendFrames(frames[0], newFrame(1, 2, "orphan"))))
	require.Equal(t, []string{"common@1:1", "orphan@1:2"}, rows)
}

// The fence of epoch 1 still stands, and that of epoch 2 has lifted after the surviving log.
func TestRecoveryReportsASecondFenceOfOneTable(t *testing.T) {
	t.Parallel()
	fenced, _ := newFailoverStates(t)
	_, losses := recoverRows(t, writeSurvivor(t, fenced, "b1",
		appendFrames(newFrame(1, 1, "common"), newCatalogFrame(2, 2, onlyTable), newCatalogFrame(3, 3, onlyTable))))
	require.Contains(t, losses, metadata.Loss{Epoch: 2, AfterIndex: 2, Tables: onlyTable})

	_, lifted := newFailoverStates(t)
	_, losses = recoverRows(t, writeSurvivor(t, lifted, "b1",
		appendFrames(newFrame(1, 1, "common"), newCatalogFrame(2, 2, nil), newCatalogFrame(3, 3, onlyTable))))
	require.Equal(t, []metadata.Loss{
		{Epoch: 2, AfterIndex: 2, Tables: onlyTable}, {Epoch: 3, AfterIndex: 3, Tables: onlyTable},
	}, losses)
}

func TestRestoreAtAForkReportsTheRestOfItsEpoch(t *testing.T) {
	t.Parallel()
	_, lifted := newFailoverStates(t)
	require.Contains(t, listTailLosses(lifted, api.Position{Epoch: 1, Index: 1}),
		metadata.Loss{Epoch: 1, AfterIndex: 1, Tables: onlyTable})
}

func TestRecoveryRefusesToOmitSetAsideWrites(t *testing.T) {
	t.Parallel()
	fenced, lifted := newFailoverStates(t)
	frames := []logentry.Frame{newFrame(1, 1, "first"), newFrame(2, 2, "second"), newFrame(3, 3, "third")}
	orphans := []logentry.Frame{frames[0], newFrame(1, 2, "orphan")}
	for name, test := range map[string]struct {
		state             *metadata.State
		current, setAside []logentry.Frame
		expectedEnd       string
	}{
		"empty log":          {lifted, nil, frames, "3:3"},
		"shorter log":        {lifted, frames[:2], frames, "3:3"},
		"orphan of a fence":  {fenced, frames, orphans, "1:2"},
		"equal log":          {lifted, frames, frames, ""},
		"outside of history": {lifted, frames, orphans, ""},
	} {
		path := writeSurvivor(t, test.state, "b1", appendFrames(test.current...))
		rejected := datadir.Rejected{Path: filepath.Join(path, "rejected-20270109T120000.000000Z")}
		require.NoError(t, os.Mkdir(rejected.Path, 0o700))
		log, err := wal.Open(filepath.Join(rejected.Path, "log"), wal.Options{})
		require.NoError(t, err)
		require.NoError(t, errors.Join(log.Append(test.setAside), log.Close()))

		recovery, err := OpenRecovery([]string{path})
		if test.expectedEnd != "" {
			require.ErrorContains(t, err, rejected.Path+" hold writes up to "+test.expectedEnd, name)
			require.NoError(t, rejected.Remove())
			recovery, err = OpenRecovery([]string{path})
		}
		require.NoError(t, err, name)
		require.NoError(t, recovery.Close())
	}
}

func TestRecoveryKeepsTheTimeOfTheLog(t *testing.T) {
	t.Parallel()
	fenced, _ := newFailoverStates(t)
	recovery, err := OpenRecovery([]string{
		writeSurvivor(t, fenced, "a1", appendFrames(newFrame(1, 1, "common"), newFrame(1, 2, "orphan"))),
	})
	require.NoError(t, err)
	target := &Target{Members: fenced.Members, Name: "a1", Directory: t.TempDir()}
	require.NoError(t, errors.Join(recovery.CreateCluster(t.Context(), target), recovery.Close()))
	require.EqualValues(t, 1, recovery.MergedCount)
	created := &survivor{}
	require.NoError(t, created.openFiles(target.Directory))
	require.Zero(t, created.store.GetAppliedMillis())
	require.NoError(t, created.closeFiles())
}

// The survivor's control state lacks the drop of table 1 and the creation of table 2.
func TestRecoveryKeepsATableThatOnlyTheLogKnows(t *testing.T) {
	t.Parallel()
	_, state := newFailoverStates(t)
	state.Users = []metadata.User{{Name: "reader", Rights: map[string]string{"t": "read", "recovered-2": "read"}}}
	frame := logentry.EncodeFrame(logentry.Header{Epoch: 1, FirstIndex: 1}, []*logentry.Entry{
		{Kind: logentry.KindCatalog, Catalog: &logentry.Catalog{NextTable: 3, Live: []api.TableID{2}}},
		{Kind: logentry.KindWrite, Writes: []logentry.Write{{Table: 2, Key: []byte("jane")}}},
	}, logentry.CompressionNone)
	state.History = state.History[:1]
	recovery, err := OpenRecovery([]string{writeSurvivor(t, state, "b1", appendFrames(frame))})
	require.NoError(t, err)
	target := &Target{Members: state.Members, Name: "b1", Directory: t.TempDir()}
	require.NoError(t, errors.Join(recovery.CreateCluster(t.Context(), target), recovery.Close()))
	require.EqualValues(t, 1, recovery.RowCount)
	require.EqualValues(t, 3, recovery.State.NextTable)
	require.Equal(t, []string{"recovered-2_"}, recovery.State.GetTableNames(listTableIDs(recovery.State)))
	require.NotContains(t, recovery.State.Users[0].Rights, "t")
}

func TestRecoveryUsesOrNamesADamagedSetAsideLog(t *testing.T) {
	t.Parallel()
	_, state := newFailoverStates(t)
	state.History = state.History[:1]
	for _, damagedText := range []string{"second", ""} { // The empty text is found in the file's header.
		earlier := writeSurvivor(t, state, "b1", func(log storage.Log) error {
			return errors.Join(log.Append([]logentry.Frame{newFrame(1, 1, "first")}),
				log.Append([]logentry.Frame{newFrame(1, 2, "second")}), log.Append([]logentry.Frame{newFrame(1, 3, "third")}))
		})
		path := writeSurvivor(t, state, "b1", appendFrames())
		rejected := filepath.Join(path, "rejected-20270109T120000.000000Z")
		require.NoError(t, os.Rename(filepath.Dir(datadir.GetLogPath(earlier)), rejected))
		segments, _ := filepath.Glob(filepath.Join(rejected, "log", "*.log"))
		data, err := os.ReadFile(segments[0])
		require.NoError(t, err)
		copy(data[bytes.Index(data, []byte(damagedText)):], "xxxxxx")
		require.NoError(t, os.WriteFile(segments[0], data, 0o600))

		s := &survivor{}
		require.NoError(t, s.openFiles(path))
		s.setAside[0].control.Extent.Last = api.Position{Epoch: 1, Index: 3} // A running node stamps that.
		recovery := &Recovery{Result: Result{State: state}, survivors: []*survivor{s}}
		recovery.Position = s.findUnapplied(state.History).last
		err = errors.Join(recovery.checkSetAside(), recovery.Close())
		if damagedText == "" {
			require.ErrorContains(t, err, rejected+" hold writes up to 1:3")
			continue
		}
		require.NoError(t, err)
		require.Contains(t, recovery.ListWarnings()[0], rejected)
		rows, _ := recoverRows(t, path)
		require.Equal(t, []string{"first@1:1"}, rows)
	}
}

// The failover may have lost safe entries, so the write at 1:2, which has no table grant, may have been acknowledged.
func TestRecoveryReportsThePendingLossOfAFence(t *testing.T) {
	t.Parallel()
	majorityWrite := logentry.EncodeFrame(logentry.Header{Epoch: 1, FirstIndex: 2},
		[]*logentry.Entry{{Kind: logentry.KindWrite, Writes: []logentry.Write{{Table: 1, Key: []byte("majority")}}}}, 0)
	for _, source := range []string{"none", "fence", "state"} {
		state, _ := newFailoverStates(t)
		state.Fences[0].HasPendingLoss = source == "fence"
		if source == "state" {
			state.PendingLosses = []metadata.PendingLoss{{Epoch: 1, AfterIndex: 1}}
		}
		common := newFrame(1, 1, "common")
		rows, losses := recoverRows(t, writeSurvivor(t, state, "b1", appendFrames(common, newCatalogFrame(2, 2, onlyTable))),
			writeSurvivor(t, state, "a1", appendFrames(common, majorityWrite, newFrame(1, 3, "weak"))))
		require.Equal(t, []string{"common@1:1", "weak@1:3"}, rows)
		for index, isLost := range []bool{false, source != "none", false, source != "none"} {
			position := api.Position{Epoch: 1, Index: uint64(index + 1)}
			require.Equal(t, isLost, (&metadata.State{Losses: losses}).IsLost(position), "%s, %v: %+v", source, position, losses)
		}
	}
}

// The write at 1:1 lacks its decision, which the failover may have lost.
func TestRecoveryKeepsOrReportsAWriteBelowAPendingLoss(t *testing.T) {
	t.Parallel()
	_, state := newFailoverStates(t)
	state.PendingLosses = []metadata.PendingLoss{{Epoch: 1, AfterIndex: 1, DroppedWrites: metadata.IndexRuns{LastIndex: 1}}}
	undecided := logentry.EncodeFrame(logentry.Header{Epoch: 1, FirstIndex: 1}, []*logentry.Entry{{
		Kind: logentry.KindWrite, NeedsDecision: true, Writes: []logentry.Write{{Table: 1, Key: []byte("k")}},
	}}, 0)
	abort := logentry.EncodeFrame(logentry.Header{Epoch: 2, FirstIndex: 2, Aborted: []uint64{1}}, []*logentry.Entry{{}}, 0)
	frames := []logentry.Frame{undecided, abort}
	for frameCount := 1; frameCount <= len(frames); frameCount++ {
		rows, losses := recoverRows(t, writeSurvivor(t, state, "b1", appendFrames(frames[:frameCount]...)))
		recovered := &metadata.State{Losses: losses}
		require.Equal(t, frameCount == 2, len(rows) == 0)
		require.Equal(t, frameCount == 2, recovered.IsLost(api.Position{Epoch: 1, Index: 1}))
		require.True(t, recovered.IsLost(api.Position{Epoch: 1, Index: 2}))
	}
}
