package node_test

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/node/backup"
)

// backupSet is a directory with backups of one node.
type backupSet struct {
	*testNode
	parent string
}

func startBackupSet(t *testing.T) backupSet {
	return backupSet{startCluster(configureNodes(t, "a1"))[0], t.TempDir()}
}

func (s backupSet) getPath(name string) string { return filepath.Join(s.parent, name) }

// addBackup writes a row first. baseName may be empty.
func (s backupSet) addBackup(name, baseName string) *backup.Manifest {
	s.requireSuccess("PUT", "bookings", name, "v")
	options := &backup.CreateOptions{}
	if baseName != "" {
		options.Base = s.getPath(baseName)
	}
	manifest, err := backup.Create(s.t.Context(), s.connectClient().RunAdminOperation, s.getPath(name), options)
	require.NoError(s.t, err)
	return manifest
}

func (s backupSet) replaceLink(name, target string) {
	require.NoError(s.t, os.RemoveAll(s.getPath(name)))
	require.NoError(s.t, os.Symlink(target, s.getPath(name)))
}

// pruneBackups keeps only the last backup and its bases.
func (s backupSet) pruneBackups(progress backup.ProgressFunc) (*backup.PruneResult, error) {
	options := backup.PruneOptions{Now: time.Now().Add(time.Hour), Progress: progress}
	return backup.Prune(s.t.Context(), s.parent, options)
}

func (s backupSet) requireRowCount(location string, expected int) {
	result, err := backup.Restore(s.t.Context(), location, configureNodes(s.t, "x1")[0].getTarget())
	require.NoError(s.t, err)
	require.EqualValues(s.t, expected, result.RowCount)
}

func TestPruneDeletesNothingThroughALink(t *testing.T) {
	t.Parallel()
	s := startBackupSet(t)
	s.addBackup("yearly", "")
	outside := filepath.Join(t.TempDir(), "yearly")
	require.NoError(t, os.Rename(s.getPath("yearly"), outside))
	s.replaceLink("yearly", outside)
	s.addBackup("monday", "")
	s.addBackup("tuesday", "")
	s.replaceLink("latest", "tuesday")
	s.replaceLink("verified", "tuesday")

	result, err := s.pruneBackups(nil)
	require.NoError(t, err)
	s.requireRowCount(s.getPath("tuesday"), 3)
	s.requireRowCount(outside, 1)
	require.NoDirExists(t, s.getPath("monday"))
	require.Len(t, result.Deleted, 1)
	require.Equal(t, []string{"yearly"}, result.Ignored)
}

func TestIncrementKeepsItsBaseWhenNamesChange(t *testing.T) {
	t.Parallel()
	s := startBackupSet(t)
	s.addBackup("monday", "")
	s.replaceLink("latest", "monday")
	require.Equal(t, "monday", s.addBackup("tuesday", "latest").Base.Name)
	s.replaceLink("latest", "tuesday")
	s.addBackup("wednesday", "latest")
	s.replaceLink("latest", "wednesday")

	// The recorded name is now a link to another backup, as in a chain of release 0.3.0.
	require.NoError(t, os.Rename(s.getPath("monday"), s.getPath("renamed")))
	s.replaceLink("monday", "wednesday")
	result, err := s.pruneBackups(nil)
	require.NoError(t, err)
	require.Empty(t, result.Deleted)
	outside := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(s.getPath("latest"), outside))
	s.requireRowCount(outside, 3)
}

func TestPruneKeepsTheBaseOfABackupThatEndsMeanwhile(t *testing.T) {
	t.Parallel()
	s := startBackupSet(t)
	s.addBackup("monday", "")
	s.addBackup("tuesday", "")
	addIncrement := sync.OnceFunc(func() { s.addBackup("wednesday", "monday") })
	_, err := s.pruneBackups(func(string, int64) io.Writer {
		addIncrement()
		return io.Discard
	})
	s.requireRowCount(s.getPath("wednesday"), 3)
	require.ErrorContains(t, err, "needs it")
}

// steppingContext calls onStep before the file operation with a given index, since each of those calls Err.
type steppingContext struct {
	context.Context    //nolint:containedctx // It is the parent of this context.
	remainingStepCount atomic.Int64
	onStep             func() error
}

func (c *steppingContext) Err() error {
	if c.remainingStepCount.Add(-1) == -1 {
		return c.onStep()
	}
	return nil
}

// runAtEachStep calls test with a new copy of s for each file operation of the command that gets its context.
func (s backupSet) runAtEachStep(test func(copied backupSet, newContext func(onStep func() error) context.Context)) {
	for stepIndex := int64(0); ; stepIndex++ {
		copied, ctx := backupSet{s.testNode, s.t.TempDir()}, &steppingContext{Context: s.t.Context()}
		require.NoError(s.t, os.CopyFS(copied.parent, os.DirFS(s.parent)))
		ctx.remainingStepCount.Store(stepIndex)
		test(copied, func(onStep func() error) context.Context {
			ctx.onStep = onStep
			return ctx
		})
		if ctx.remainingStepCount.Load() >= 0 {
			require.Positive(s.t, stepIndex)
			return
		}
	}
}

func TestIncrementThatSucceedsBesidePruneCanBeRestored(t *testing.T) {
	t.Parallel()
	original := startBackupSet(t)
	original.addBackup("monday", "")
	original.addBackup("tuesday", "")
	original.requireSuccess("PUT", "bookings", "wednesday", "v")
	connected := original.connectClient()
	var snapshotID atomic.Uint64 // A failed backup leaves its snapshot open, and a node serves only two.
	runAdmin := func(_ context.Context, operation string, argument any) ([]byte, error) {
		if request, isChunk := argument.(backup.ChunkRequest); isChunk {
			snapshotID.Store(request.ID)
		}
		return connected.RunAdminOperation(t.Context(), operation, argument)
	}
	for _, order := range []string{"prune within increment", "increment within prune", "interrupted prune"} {
		successCount := 0
		original.runAtEachStep(func(s backupSet, newContext func(func() error) context.Context) {
			isCreated := false
			addIncrement := func(ctx context.Context) {
				options := &backup.CreateOptions{Base: s.getPath("monday")}
				_, err := backup.Create(ctx, runAdmin, s.getPath("wednesday"), options)
				isCreated = err == nil
				_, _ = runAdmin(ctx, api.AdminBackupEnd, backup.ChunkRequest{ID: snapshotID.Load()})
			}
			prune := func(ctx context.Context) {
				_, _ = backup.Prune(ctx, s.parent, backup.PruneOptions{Now: time.Now().Add(time.Hour)})
			}
			switch order {
			case "prune within increment":
				addIncrement(newContext(func() error { prune(t.Context()); return nil }))
			case "increment within prune":
				prune(newContext(func() error { addIncrement(t.Context()); return nil }))
			default:
				prune(newContext(func() error { return context.Canceled }))
				addIncrement(t.Context())
			}
			_, err := s.pruneBackups(nil)
			require.NoError(t, err, order)
			markers, _ := filepath.Glob(s.getPath("*/deleting-*"))
			require.Empty(t, markers, order)
			if isCreated {
				successCount++
				_, err := backup.Verify(t.Context(), s.getPath("wednesday"), "", nil)
				require.NoError(t, err, order)
			}
		})
		require.Positive(t, successCount, order)
	}
}

func TestPruneKeepsANewBackupWithTheNameOfAnObsoleteOne(t *testing.T) {
	t.Parallel()
	s := startBackupSet(t)
	s.addBackup("monday", "")
	s.addBackup("tuesday", "")
	_, err := s.pruneBackups(func(string, int64) io.Writer {
		require.NoError(t, os.RemoveAll(s.getPath("monday")))
		s.addBackup("monday", "")
		return io.Discard
	})
	require.ErrorContains(t, err, "has changed")
	s.addBackup("wednesday", "monday")
	s.requireRowCount(s.getPath("wednesday"), 3)
}

func TestPruneWithAFastClockKeepsRecentBackups(t *testing.T) {
	t.Parallel()
	s, location := startBackupSet(t), t.TempDir()
	s.extendArchive(location)
	s.addBackup("monday", "")
	time.Sleep(500 * time.Millisecond)
	s.addBackup("tuesday", "")
	time.Sleep(500 * time.Millisecond)
	s.extendArchive(location)
	options := backup.PruneOptions{Keep: time.Hour, Now: time.Now().AddDate(1, 0, 0), Archive: location}
	result, err := backup.Prune(t.Context(), s.parent, options)
	require.NoError(t, err)
	require.Empty(t, result.Deleted)
	require.Zero(t, result.ArchiveObjectCount)

	options.Keep = -time.Hour
	_, err = backup.Prune(t.Context(), s.parent, options)
	require.ErrorContains(t, err, "--keep is -1h")

	options.Keep = time.Millisecond // Only the archive shows that this much time has passed since the last backup.
	result, err = backup.Prune(t.Context(), s.parent, options)
	require.NoError(t, err)
	require.Len(t, result.Deleted, 1)
}

// pruneWithoutSpace fails the creation of the second marker, as a full file system does. It calls onRename before each
// file operation while a renamed marker exists.
func (s backupSet) pruneWithoutSpace(onRename func()) error {
	ctx := &steppingContext{Context: s.t.Context()}
	hasFailed, initialCount := false, len(s.listMarkers(""))
	ctx.onStep = func() error {
		defer ctx.remainingStepCount.Store(0)
		if !hasFailed && len(s.listMarkers("")) > initialCount {
			hasFailed = true
			return syscall.ENOSPC
		}
		if len(s.listMarkers(".SHA256SUMS")) > 0 {
			onRename()
		}
		return nil
	}
	_, err := backup.Prune(ctx, s.parent, backup.PruneOptions{Now: time.Now().Add(time.Hour)})
	require.True(s.t, hasFailed)
	return err
}

func (s backupSet) listMarkers(suffix string) []string {
	markers, err := filepath.Glob(s.getPath("*/deleting-*" + suffix))
	require.NoError(s.t, err)
	return markers
}

func TestPruneFreesAFullFileSystem(t *testing.T) {
	t.Parallel()
	s := startBackupSet(t)
	for _, name := range []string{"monday", "tuesday", "wednesday"} {
		s.addBackup(name, "")
	}
	killed := backupSet{s.testNode, t.TempDir()}
	require.NoError(t, s.pruneWithoutSpace(sync.OnceFunc(func() {
		require.NoError(t, os.CopyFS(killed.parent, os.DirFS(s.parent)))
	})))

	require.Len(t, killed.listMarkers(".SHA256SUMS"), 1)
	killed.requireRowCount(killed.getPath("monday"), 1)
	options := &backup.CreateOptions{Base: killed.getPath("monday")}
	_, err := backup.Create(t.Context(), s.connectClient().RunAdminOperation, killed.getPath("thursday"), options)
	require.ErrorContains(t, err, "has begun to delete")
	require.NoError(t, killed.pruneWithoutSpace(func() {}))
	for _, set := range []backupSet{s, killed} {
		remaining, _ := filepath.Glob(set.getPath("*"))
		require.Equal(t, []string{set.getPath("wednesday")}, remaining)
	}
}

// A paused run looks like a killed one, so it must not delete the backup afterwards.
func TestPruneCancelsTheMarkerOfAnotherRunInAKeptBackup(t *testing.T) {
	t.Parallel()
	original := startBackupSet(t)
	original.addBackup("monday", "")
	original.addBackup("tuesday", "")
	cancelCount := 0
	original.runAtEachStep(func(s backupSet, newContext func(func() error) context.Context) {
		isCancelled := false
		_, _ = backup.Prune(newContext(func() error {
			if len(s.listMarkers("")) == 0 {
				return nil
			}
			_, err := backup.Prune(t.Context(), s.parent, backup.PruneOptions{Keep: time.Hour, Now: time.Now()})
			require.NoError(t, err)
			_, err = os.Stat(s.getPath("monday"))
			if isCancelled = err == nil && len(s.listMarkers("")) == 0; isCancelled {
				cancelCount++
				s.addBackup("wednesday", "monday")
			}
			return nil
		}), s.parent, backup.PruneOptions{Now: time.Now().Add(time.Hour)})
		if isCancelled {
			_, err := backup.Verify(t.Context(), s.getPath("wednesday"), "", nil)
			require.NoError(t, err)
		}
	})
	require.Positive(t, cancelCount)
}

func TestIncrementWhoseBaseWasPrunedGivesAdviceThatWorks(t *testing.T) {
	t.Parallel()
	s := startBackupSet(t)
	s.addBackup("monday", "")
	s.addBackup("tuesday", "")
	options := &backup.CreateOptions{Base: s.getPath("monday"), Progress: func(string, int64) io.Writer {
		_, err := s.pruneBackups(nil)
		require.NoError(t, err)
		return io.Discard
	}}
	_, err := backup.Create(t.Context(), s.connectClient().RunAdminOperation, s.getPath("wednesday"), options)
	require.ErrorContains(t, err, "with another --base or none")
	require.NotContains(t, err.Error(), "resume")
	s.addBackup("wednesday", "")
	s.requireRowCount(s.getPath("wednesday"), 3)
}
