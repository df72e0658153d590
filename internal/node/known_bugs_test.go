package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/node/backup"
)

// Each test here is an expected failure: it asserts the wrong behaviour of an open bug in journal/bug-fN-*.md.

// Correct: Prune keeps the base, so the increment can be restored.
func TestKnownBugF106PruneDeletesTheBaseOfAnIncrementThatIsEnding(t *testing.T) {
	t.Parallel()
	s := startBackupSet(t)
	s.addBackup("monday", "")
	s.addBackup("tuesday", "")
	s.addBackup("wednesday", "monday")
	// The increment has checked its base, and writes its last file only after Prune has listed the directory.
	lastFile, pendingFile := filepath.Join(s.getPath("wednesday"), "SHA256SUMS"), filepath.Join(t.TempDir(), "pending")
	require.NoError(t, os.Rename(lastFile, pendingFile))
	_, err := s.pruneBackups(nil)
	require.NoError(t, err)
	require.NoError(t, os.Rename(pendingFile, lastFile))
	_, err = backup.Restore(t.Context(), s.getPath("wednesday"), configureNodes(t, "x1")[0].getTarget())
	require.ErrorContains(t, err, "monday")
}

// Correct: LOSSES includes only the two suspended writes.
func TestKnownBugF130LossRecordOfARestoreIncludesACommittedWrite(t *testing.T) {
	t.Parallel()
	c := startSuspendingCluster(configureNodes(t, "a1", "b1", "c1"))
	c.suspendWrite("first", waitingScope, "PUT", "bookings", "first", "v")
	committed := c.waitForApply()
	c.suspendWrite("second", waitingScope, "PUT", "bookings", "second", "v")
	directory, _ := c.replica.createBackup()
	for _, id := range []string{"first", "second"} {
		c.leader.requireSuccess("CANCEL", id)
	}
	stopNodes(c.leader, c.replica)
	n := restoreSingleNode(t, directory)
	n.requireSurviving(committed)
	require.True(t, n.isListedAsLost(committed))
}

// Correct: the restore has the scope that was created before its position.
func TestKnownBugF5RestoreLacksACatalogThatNoArchiverCopiedBeforeARestart(t *testing.T) {
	t.Parallel()
	n, location := startCluster(configureNodes(t, "a1"))[0], t.TempDir()
	directory, _ := n.createBackup()
	n.extendArchive(location)
	position := n.createScope("added1")
	n.createScope("added2")
	stopNodes(n)
	startNodes(n)
	n.waitForMetric("quorate_ready", 1)
	n.extendArchive(location)
	require.Empty(t, listAddedScopes(restorePosition(t, directory, location, position).State))
}
