package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLossesOfARestoreIncludeTheEpochsAfterTheBackup(t *testing.T) {
	t.Parallel()
	original := startCluster(configureNodes(t, "a1"))[0]
	kept := parsePosition(t, original.writeRows(0, 1, "majority"))
	directory, _ := original.createBackup()
	stopNodes(original)
	startNodes(original)
	original.waitForMetric("quorate_ready", 1)
	lost := parsePosition(t, original.writeRows(1, 2, "majority"))
	require.Greater(t, lost.Epoch, kept.Epoch)

	restored := restoreSingleNode(t, directory)
	written := parsePosition(t, restored.writeRows(2, 3, "majority"))
	losses, err := restored.connectClient().ListLosses(t.Context())
	require.NoError(t, err)
	require.Len(t, losses, 1)
	require.Equal(t, kept.Epoch, losses[0].Epoch)
	require.GreaterOrEqual(t, losses[0].AfterIndex, kept.Index)
	require.GreaterOrEqual(t, losses[0].LastEpoch, lost.Epoch)
	require.Less(t, losses[0].LastEpoch, written.Epoch)
}
