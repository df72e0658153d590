package node_test

import (
	"slices"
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

// The restores draw their epochs independently, so the epochs of one of them exceed the last_epoch of the other.
func TestLossesOfARestoreIncludeTheWritesOfAnotherRestore(t *testing.T) {
	t.Parallel()
	original := startCluster(configureNodes(t, "a1"))[0]
	directory, _ := original.createBackup()
	restores := []*testNode{restoreSingleNode(t, directory), restoreSingleNode(t, directory)}
	owners := map[uint64]*testNode{}
	for _, n := range restores {
		owners[parsePosition(t, n.writeRows(0, 1, "majority")).Epoch] = n
		stopNodes(n)
		startNodes(n)
		n.waitForMetric("quorate_ready", 1)
		owners[parsePosition(t, n.writeRows(1, 2, "majority")).Epoch] = n
	}
	for _, n := range restores {
		losses, err := startRouter(n).connectClient().ListLosses(t.Context())
		require.NoError(t, err)
		require.Len(t, losses, 1)
		ranges := append(losses[0].ForeignEpochs, [2]uint64{losses[0].Epoch + 1, losses[0].LastEpoch})
		for epoch, owner := range owners {
			isNamed := slices.ContainsFunc(ranges, func(r [2]uint64) bool { return r[0] <= epoch && epoch <= r[1] })
			require.Equal(t, owner != n, isNamed, "epoch %d, ranges %v", epoch, ranges)
		}
	}
}
