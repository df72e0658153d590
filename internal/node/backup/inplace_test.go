package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/datadir"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

func copyDirectories(t *testing.T, paths []string) (copies []string) {
	for _, path := range paths {
		copies = append(copies, t.TempDir())
		require.NoError(t, os.CopyFS(copies[len(copies)-1], os.DirFS(path)))
	}
	return copies
}

// convertInPlace returns the holder's directory.
func convertInPlace(ctx context.Context, t *testing.T, paths ...string) (_ *Recovery, path string, _ error) {
	recovery, err := OpenInPlace(paths, kvstore.Options{})
	require.NoError(t, err)
	err = recovery.ConvertInPlace(ctx, recovery.State.Members)
	require.NoError(t, recovery.Close())
	return recovery, recovery.holder.directory.Path, err
}

// countdownContext is canceled once Err has been called remainingCount times. A recovery calls it for each read of a log.
type countdownContext struct {
	context.Context
	remainingCount int
}

func (c *countdownContext) Err() error {
	if c.remainingCount--; c.remainingCount < 0 {
		return context.Canceled
	}
	return nil
}

// requireSameInPlace recovers copies of paths in place, also after one and two interruptions at each step.
func requireSameInPlace(t *testing.T, paths, expectedRows []string, expectedLosses []metadata.Loss) {
	expected, path, err := convertInPlace(t.Context(), t, copyDirectories(t, paths)...)
	if slices.ContainsFunc(expected.holder.setAside, func(files *setAsideFiles) bool { return files.isUsed }) {
		require.ErrorContains(t, err, "cannot keep its store")
		return
	}
	require.NoError(t, err)
	requireConverted(t, path, expectedRows, expectedLosses)
	for stepCount := 0; ; stepCount++ {
		copies := copyDirectories(t, paths)
		recovery, path, err := convertInPlace(&countdownContext{t.Context(), stepCount}, t, copies...)
		if err == nil {
			return
		}
		requireCreatedCluster(t, copies, expectedRows)
		for _, ctx := range []context.Context{&countdownContext{t.Context(), stepCount % 2}, t.Context()} {
			if err != nil {
				require.ErrorIs(t, err, context.Canceled)
				recovery, path, err = convertInPlace(ctx, t, copies...)
			}
		}
		require.NoError(t, err)
		require.Equal(t, expected.Join.Position, recovery.Join.Position)
		requireConverted(t, path, expectedRows, expectedLosses)
	}
}

// requireCreatedCluster checks that CreateCluster gives expectedRows, and logs all that follows the old log (F1280).
func requireCreatedCluster(t *testing.T, paths, expectedRows []string) {
	recovery, err := OpenRecovery(paths)
	require.NoError(t, err)
	target := &Target{Members: recovery.State.Members, Name: recovery.GetHolderName(), Directory: t.TempDir()}
	require.NoError(t, errors.Join(recovery.CreateCluster(t.Context(), target), recovery.Close()))
	created := &survivor{}
	require.NoError(t, created.openFiles(target.Directory))
	defer func() { require.NoError(t, created.closeFiles()) }()
	require.Equal(t, expectedRows, listRows(t, created.store))
	if applied := created.store.GetApplied(); applied != recovery.Position {
		require.Equal(t, recovery.Position, created.logState.Base)
		require.Equal(t, applied, created.logState.Last)
		require.Equal(t, recovery.Position, created.State.InheritedLog.BeforeCopies.End)
	}
}

// requireConverted checks that the store at path, and one that replays its log as another survivor does, both have what
// CreateCluster has produced.
func requireConverted(t *testing.T, path string, expectedRows []string, expectedLosses []metadata.Loss) {
	holder := &survivor{}
	require.NoError(t, holder.openFiles(path))
	defer func() { require.NoError(t, holder.closeFiles()) }()
	require.Equal(t, "old", holder.State.ReplacedClusterID)
	require.Equal(t, holder.store.GetApplied(), holder.logState.Last)
	require.Equal(t, expectedRows, listRows(t, holder.store))
	require.Equal(t, expectedLosses, listLosses(t, holder.State))

	frames, err := holder.log.Read(1, chunkBytes)
	require.NoError(t, err)
	var skipped []uint64
	for i := range frames {
		require.True(t, holder.State.History.Contains(frames[i].Last()))
		skipped = append(skipped, frames[i].ListSkipped()...)
	}
	slices.Sort(skipped)
	replayed, err := kvstore.Open(t.TempDir(), kvstore.Options{})
	require.NoError(t, err)
	require.NoError(t, replayed.Apply(frames, slices.Compact(skipped)))
	require.Equal(t, expectedRows, listRows(t, replayed))
	require.NoError(t, replayed.Close())
}

// writeSurvivorsOfTwoLengths returns the directories of b1, which has two writes, and of b2, which has the first.
func writeSurvivorsOfTwoLengths(t *testing.T) (longer, shorter string) {
	members := []metadata.Member{{Name: "b1", Group: "b"}, {Name: "b2", Group: "b"}}
	state, err := metadata.NewState("old", members, []metadata.Table{{Name: "t"}}, nil)
	require.NoError(t, err)
	state.History = metadata.History{{Epoch: 1, FirstIndex: 1}}
	frames := []logentry.Frame{newFrame(1, 1, "first"), newFrame(1, 2, "second")}
	return writeSurvivor(t, state, "b1", appendFrames(frames...)), writeSurvivor(t, state, "b2", appendFrames(frames[0]))
}

func joinCluster(t *testing.T, path string, token JoinToken) error {
	recovery, err := OpenInPlace([]string{path}, kvstore.Options{})
	require.NoError(t, err)
	return errors.Join(recovery.JoinCluster(token), recovery.Close())
}

func TestSurvivorThatIsAheadOfTheNewClusterDoesNotJoinIt(t *testing.T) {
	t.Parallel()
	longer, shorter := writeSurvivorsOfTwoLengths(t)
	recovery, _, err := convertInPlace(t.Context(), t, shorter)
	require.NoError(t, err)
	var token JoinToken
	require.NoError(t, token.UnmarshalText([]byte(recovery.Join.String())))
	require.ErrorContains(t, joinCluster(t, longer, token), "holds writes up to 1:2")
	require.ErrorContains(t, joinCluster(t, shorter, token), "already belongs")
	rows, _ := recoverRows(t, longer)
	require.Equal(t, []string{"first@1:1", "second@1:2"}, rows)
	for _, text := range []string{"", "@1:1", "cluster", "cluster@1:1", "new@@1:1", "new@old@1"} {
		require.ErrorContains(t, token.UnmarshalText([]byte(text)), "invalid token")
	}
}

func TestSurvivorOfAnotherClusterDoesNotJoin(t *testing.T) {
	t.Parallel()
	longer, shorter := writeSurvivorsOfTwoLengths(t)
	recovery, _, err := convertInPlace(t.Context(), t, longer)
	require.NoError(t, err)
	token := *recovery.Join
	token.ReplacedClusterID = "other"
	require.ErrorContains(t, joinCluster(t, shorter, token), "belongs to cluster old, but the token continues cluster other")
}

// The token may be mistyped, and the holder may be lost before the new cluster has started.
func TestJoinedSurvivorCanJoinAgainOrBeRecoveredFrom(t *testing.T) {
	t.Parallel()
	longer, shorter := writeSurvivorsOfTwoLengths(t)
	recovery, _, err := convertInPlace(t.Context(), t, shorter, longer)
	require.NoError(t, err)
	mistyped := *recovery.Join
	mistyped.ClusterID = "mistyped"
	require.NoError(t, joinCluster(t, shorter, mistyped))
	require.NoError(t, joinCluster(t, shorter, *recovery.Join))
	recovery, _, err = convertInPlace(t.Context(), t, shorter)
	require.NoError(t, err)
	requireConverted(t, shorter, []string{"first@1:1"}, listLosses(t, recovery.State))
	require.True(t, recovery.State.IsLost(api.Position{Epoch: 1, Index: 2}))
}

// The token may be lost, or the configuration be wrong. Old nodes must still be refused, and so must a longer log.
func TestRepeatedRecoveryInPlaceContinuesTheSameOldLog(t *testing.T) {
	t.Parallel()
	longer, shorter := writeSurvivorsOfTwoLengths(t)
	other := copyDirectories(t, []string{shorter})[0]
	for earlierCount := range 3 {
		recovery, _, err := convertInPlace(t.Context(), t, shorter)
		require.NoError(t, err)
		require.Equal(t, JoinToken{recovery.State.ClusterID, "old", api.Position{Epoch: 1, Index: 1}, nil}, *recovery.Join)
		require.Equal(t, "old", recovery.State.ReplacedClusterID)
		require.Equal(t, earlierCount > 0, strings.Contains(fmt.Sprint(recovery.ListWarnings()), "continues 1:1"))
		require.True(t, recovery.State.IsLost(api.Position{Epoch: 1, Index: 2}))
		require.ErrorContains(t, joinCluster(t, longer, *recovery.Join), "holds writes up to 1:2")
		require.NoError(t, joinCluster(t, other, *recovery.Join))
	}
}

// The command may have been killed after its last change, or have had a wrong configuration.
func TestRecoveryInPlaceOfSeveralDirectoriesCanBeRepeated(t *testing.T) {
	t.Parallel()
	longer, shorter := writeSurvivorsOfTwoLengths(t)
	unconverted := copyDirectories(t, []string{longer, shorter})
	for _, paths := range [][]string{{longer, shorter}, {longer, shorter}, {shorter, longer}} {
		recovery, path, err := convertInPlace(t.Context(), t, paths...)
		require.NoError(t, err)
		require.Equal(t, longer, path)
		require.Equal(t, JoinToken{recovery.State.ClusterID, "old", api.Position{Epoch: 1, Index: 2}, nil}, *recovery.Join)
		requireConverted(t, longer, []string{"first@1:1", "second@1:2"}, listLosses(t, recovery.State))
		directory, err := datadir.Lock(shorter)
		require.NoError(t, err)
		origin, err := directory.ReadOrigin()
		require.NoError(t, errors.Join(err, directory.Close()))
		require.Equal(t, recovery.State.ClusterID, origin.ClusterID)
	}

	// A repetition does not omit a longer log that the first command lacked.
	_, _, err := convertInPlace(t.Context(), t, unconverted[1])
	require.NoError(t, err)
	_, err = OpenRecovery(unconverted)
	require.ErrorContains(t, err, "holds writes up to 1:2")
}

func TestInterruptedRecoveryInPlaceStopsTheNodeAndKeepsItsLosses(t *testing.T) {
	t.Parallel()
	longer, _ := writeSurvivorsOfTwoLengths(t)
	checkMark := func() error {
		directory, err := datadir.Lock(longer)
		require.NoError(t, err)
		return errors.Join(directory.CheckNoRecovery(), directory.Close())
	}
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	_, _, err := convertInPlace(canceled, t, longer)
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorContains(t, checkMark(), "was interrupted")

	recovery, _, err := convertInPlace(t.Context(), t, longer)
	require.NoError(t, err)
	require.NoError(t, checkMark())
	require.Contains(t, recovery.ListWarnings()[0], "interrupted")
	require.True(t, recovery.State.IsLost(api.Position{Epoch: 1, Index: 3}))
	require.False(t, recovery.State.IsLost(api.Position{Epoch: 1, Index: 2}))
}

// The record by which the checkpoint has skipped an entry may follow the survivor's log.
func TestSurvivorWithoutALogAfterItsCheckpointKeepsNoStore(t *testing.T) {
	t.Parallel()
	state, err := metadata.NewState("old", []metadata.Member{{Name: "b1", Group: "b"}}, []metadata.Table{{Name: "t"}}, nil)
	require.NoError(t, err)
	state.History = metadata.History{{Epoch: 1, FirstIndex: 1}}
	frame := newFrame(1, 1, "skipped")
	path := writeSurvivor(t, state, "b1", func(log storage.Log) error { return log.Reset(frame.Last()) })
	data, err := kvstore.Open(datadir.GetStorePath(path), kvstore.Options{})
	require.NoError(t, err)
	require.NoError(t, errors.Join(data.Apply([]logentry.Frame{frame}, []uint64{1}), data.Flush(), data.Close()))
	_, _, err = convertInPlace(t.Context(), t, path)
	require.ErrorContains(t, err, "cannot keep its store")
}

func TestRehearsalOnCopiesLeavesTheSeparateLogsOfTheSurvivors(t *testing.T) {
	t.Parallel()
	longer, shorter := writeSurvivorsOfTwoLengths(t)
	logDirectories := map[string]string{longer: t.TempDir(), shorter: t.TempDir()}
	for path, logDirectory := range logDirectories {
		directory, err := datadir.LockWithLog(path, logDirectory)
		require.NoError(t, err)
		require.NoError(t, errors.Join(directory.RelocateLog(), directory.Close()))
	}
	copies := copyDirectories(t, []string{longer, shorter})
	rehearsal, _, err := convertInPlace(t.Context(), t, copies[0])
	require.NoError(t, err)
	require.NoError(t, joinCluster(t, copies[1], *rehearsal.Join))

	recovery, _, err := convertInPlace(t.Context(), t, longer)
	require.NoError(t, err)
	require.Equal(t, api.Position{Epoch: 1, Index: 2}, recovery.Position)
	require.NoError(t, joinCluster(t, shorter, *recovery.Join))
	for path, logDirectory := range logDirectories {
		directory, err := datadir.LockWithLog(path, logDirectory)
		require.NoError(t, err)
		require.NoError(t, directory.RelocateLog())
		isSeparate, err := directory.HasSeparateLog()
		require.NoError(t, errors.Join(err, directory.Close()))
		require.True(t, isSeparate, "an owner continues with its log directory")
		require.Len(t, directory.ListFormerLogs(), 1, "the recovery has changed a copy")
	}
	requireConverted(t, longer, []string{"first@1:1", "second@1:2"}, listLosses(t, recovery.State))
}

func TestCatalogSequenceDoesNotFallAlongARecoveredLog(t *testing.T) {
	t.Parallel()
	const loggedSequence = 20
	for _, changeCount := range []uint64{loggedSequence - 5, loggedSequence - 1} { // The control state can lag the log.
		state, err := metadata.NewState("old", []metadata.Member{{Name: "b1", Group: "b"}}, nil, nil)
		require.NoError(t, err)
		state.History, state.CatalogChangeCount = metadata.History{{Epoch: 1, FirstIndex: 1}}, changeCount
		header := logentry.Header{Epoch: 1, FirstIndex: 1, CatalogSequence: loggedSequence}
		frame := logentry.EncodeFrame(header, []*logentry.Entry{{Kind: logentry.KindNoop}}, logentry.CompressionNone)
		recovery, _, err := convertInPlace(t.Context(), t, writeSurvivor(t, state, "b1", appendFrames(frame)))
		require.NoError(t, err)
		require.EqualValues(t, loggedSequence+1, recovery.State.GetCatalogSequence())
	}
}

// a1 never learned of the failover, so its fenced write is still in its log.
func TestFormerLeaderWithAnUnmergedWriteDoesNotJoin(t *testing.T) {
	t.Parallel()
	fenced, _ := newFailoverStates(t)
	common := newFrame(1, 1, "common")
	holder := writeSurvivor(t, fenced, "b1", appendFrames(common, newCatalogFrame(2, 2, onlyTable), newCatalogFrame(3, 3, onlyTable)))
	formerLeader := writeSurvivor(t, cutState(fenced, 1), "a1", appendFrames(common, newFrame(1, 2, "fenced")))
	follower := writeSurvivor(t, cutState(fenced, 1), "a1", appendFrames(common))
	for range 2 { // The second command only repeats the token.
		recovery, _, err := convertInPlace(t.Context(), t, holder)
		require.NoError(t, err)
		var token JoinToken
		require.NoError(t, token.UnmarshalText([]byte(recovery.Join.String())))
		require.Equal(t, *recovery.Join, token)
		require.ErrorContains(t, joinCluster(t, formerLeader, token), "holds writes up to 1:2")
		require.NoError(t, joinCluster(t, follower, token))
	}
	_, err := OpenRecovery([]string{holder, formerLeader})
	require.ErrorContains(t, err, "holds writes up to 1:2")
}
