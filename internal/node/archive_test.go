package node_test

import (
	"context"
	"crypto/sha3"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/node/backup"
	"github.com/tervola/quorate/internal/storage/archive"
)

// archiveLog returns the location of an archive of the node's whole log.
func (n *testNode) archiveLog(recipients ...age.Recipient) string {
	output, err := archive.Open(n.t.TempDir())
	require.NoError(n.t, err)
	output.Recipients = recipients
	connected := n.connectClient()
	require.NoError(n.t, connected.Connect(n.t.Context()))
	nodes := []archive.Node{{RunAdmin: connected.RunAdminOperation}}
	ctx, cancel := context.WithCancel(n.t.Context())
	archiver, err := archive.NewArchiver(ctx, output, connected.GetClusterID(), nodes, n.options.Logger)
	cancel()
	require.NoError(n.t, err)
	require.NoError(n.t, archiver.Run(ctx))
	return output.String()
}

// restoreNode returns a node that has not started.
func restoreNode(t *testing.T, directory string, point backup.Point, identities ...age.Identity) *testNode {
	n := configureNodes(t, "x1")[0]
	target := n.getTarget()
	target.Point, target.Identities = point, identities
	_, err := backup.Restore(t.Context(), directory, target)
	require.NoError(t, err)
	return n
}

func restoreToPoint(t *testing.T, directory string, point backup.Point, identities ...age.Identity) *testNode {
	n := restoreNode(t, directory, point, identities...)
	startNodes(n)
	n.waitForMetric("quorate_ready", 1)
	return n
}

func TestArchiveDecidesSuspendedWrites(t *testing.T) {
	t.Parallel()
	c := startSuspendingCluster(configureNodes(t, "a1", "b1", "c1"))
	inBackup, firstReplies := c.suspendWrite("in-backup", waitingScope, "PUT", "bookings", "first", "v")
	aborted, _ := c.suspendWrite("aborted", waitingScope, "PUT", "bookings", "aborted", "v")
	directory, _ := c.replica.createBackup()
	inArchive, secondReplies := c.suspendWrite("in-archive", waitingScope, "ADD", "bookings", "k", "1")
	position := parsePosition(t, c.waitForApply())
	undecidedArchive := c.replica.archiveLog()
	c.leader.requireSuccess("CANCEL", "aborted")
	startNodes(c.stopped)
	requireReceipt(t, inBackup, firstReplies)
	requireReceipt(t, inArchive, secondReplies)
	expected := c.leader.requireSuccess("RANGE", "bookings", "", "")
	fullArchive := c.replica.archiveLog()

	undecided := restoreToPoint(t, directory, backup.Point{Archive: undecidedArchive, Position: &position})
	for _, lost := range []string{inBackup, inArchive} {
		undecided.requireLost(lost)
		require.True(t, undecided.isListedAsLost(lost))
	}
	for _, point := range []backup.Point{{Archive: fullArchive}, {Archive: fullArchive, Position: &position}} {
		restored := restoreToPoint(t, directory, point)
		require.Equal(t, expected, restored.requireSuccess("RANGE", "bookings", "", ""))
		restored.requireSurviving(inBackup, inArchive)
		require.Equal(t, "committed", restored.getOutcomeState("in-archive"))
		require.Regexp(t, "^ABORTED", restored.runCommand("AWAIT", aborted).GetText())
		require.Len(t, restored.requireSuccess("LOSSES").Elements, 1)
		if point.Position != nil { // F1210.
			require.ElementsMatch(t, []string{"first", "k"}, restored.listChangedKeys(position.String(), "TABLE", "bookings"))
		}
	}

	increment := filepath.Join(filepath.Dir(directory), "increment")
	_, err := backup.Create(t.Context(), c.replica.connectClient().RunAdminOperation, increment,
		&backup.CreateOptions{Base: directory})
	require.NoError(t, err)
	require.Equal(t, expected, restoreSingleNode(t, increment).requireSuccess("RANGE", "bookings", "", ""))
}

func TestInterruptedBackupResumesOrStartsAgain(t *testing.T) {
	t.Parallel()
	const pageCount = 80
	n := startCluster(configureNodes(t, "a1"))[0]
	for index := range pageCount {
		n.requireSuccess("PUT", "bookings", fmt.Sprint(index), string(sha3.SumSHAKE128([]byte{byte(index)}, 256<<10)))
	}
	// createBackup loses its connection at the first read after it has stored maxPartCount parts.
	createBackup := func(directory string, maxPartCount int) (*backup.Manifest, error) {
		connected := n.connectClient()
		return backup.Create(t.Context(), func(ctx context.Context, operation string, argument any) ([]byte, error) {
			if parts, _ := os.ReadDir(filepath.Join(directory, "data")); operation == api.AdminBackupRead &&
				len(parts) >= maxPartCount {
				return nil, errors.New("connection lost")
			}
			return connected.RunAdminOperation(ctx, operation, argument)
		}, directory, nil)
	}
	for _, isRestarted := range []bool{false, true} {
		directory := t.TempDir()
		_, err := createBackup(directory, 1)
		require.ErrorContains(t, err, "to resume the backup")
		earlier, err := filepath.Glob(filepath.Join(directory, "data", "*"))
		require.NoError(t, err)
		_, err = backup.Verify(t.Context(), directory, "", nil)
		require.ErrorIs(t, err, backup.ErrDamaged)
		if isRestarted {
			stopNodes(n)
			startNodes(n)
			n.waitForMetric("quorate_ready", 1)
		}
		manifest, err := createBackup(directory, pageCount)
		require.NoError(t, err)
		parts, err := filepath.Glob(filepath.Join(directory, "data", "*"))
		require.NoError(t, err)
		require.Len(t, parts, len(manifest.Checkpoint.Files))
		require.Equal(t, !isRestarted, slices.Contains(parts, earlier[0]))
		result, err := backup.Restore(t.Context(), directory, configureNodes(t, "x1")[0].getTarget())
		require.NoError(t, err)
		require.EqualValues(t, pageCount, result.RowCount)
	}
}
