package backup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The rest of F958: the former cluster's backup follows the point of the restore, and should go too.
func TestKnownBugPruneKeepsABackupAfterThePointOfARestore(t *testing.T) {
	t.Parallel()
	former := newBranchBackup("one", 0, 20)
	earlier := []*storedBackup{former, newBranchBackup("two", 2000, 30), newBranchBackup("two", 2000, 40)}
	require.Contains(t, selectAnchors(earlier, nil), former)
}

// The rest of F958: the former cluster has ended, and its backup should go too.
func TestKnownBugPruneKeepsABackupBeforeARestoreToOtherAddresses(t *testing.T) {
	t.Parallel()
	former := newBranchBackup("one", 0, 10)
	former.NodeHashes = []string{"x1"}
	earlier := []*storedBackup{former, newBranchBackup("two", 2000, 30), newBranchBackup("two", 2000, 40)}
	require.Contains(t, selectAnchors(earlier, nil), former)
}
