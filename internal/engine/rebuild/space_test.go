package rebuild

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/storage"
)

func TestTargetWaitsUntilTheCheckpointFits(t *testing.T) {
	const stagingBytes = 1000
	c := newClusterWithFiles(t, smallChunks)
	c.target.SetStagingBytes(stagingBytes)
	result := c.startAttempt(0)
	c.runFor(30 * time.Second)
	stagedBytes, totalBytes := c.target.GetProgress()
	require.Zero(t, stagedBytes)
	require.Equal(t, totalBytes-stagingBytes, c.target.GetLackingBytes())
	c.target.SetStagingBytes(totalBytes)
	c.requireInstalled(result)
	require.Equal(t, 1, c.source.eventCounts["rebuild_checkpoint_created"])
}

func TestShortageDuringACopyKeepsTheStagedFiles(t *testing.T) {
	c := newClusterWithFiles(t, smallChunks)
	result := c.startAttempt(0)
	c.runUntil(func() bool {
		source, _ := c.target.store.GetStaged()
		return source == sourceID
	})
	c.target.SetStagingBytes(0)
	require.ErrorIs(t, c.waitForOutcome(result), storage.ErrDiskFull)
	c.runFor(time.Second)
	require.Equal(t, uint64(math.MaxUint64), c.source.GetPinnedIndex())
	require.Equal(t, sourceID, c.target.GetStagedSource())
	c.target.SetStagingBytes(math.MaxInt64)
	c.requireInstalled(c.startAttempt(0))
	require.Equal(t, 1, c.target.eventCounts["rebuild_resumed"])
	require.Equal(t, api.NoNode, c.target.GetStagedSource())
}

// F1301: the target sends no request, so no reply is overdue, and its keep-alives extend the pins.
func TestTargetThatLacksSpaceNoticesASilentSource(t *testing.T) {
	c := newTestCluster(t, 1, openMemoryStore, smallChunks)
	c.addPeers(2)
	c.target.SetStagingBytes(0)
	result := c.startAttempt(0)
	c.runFor(3 * time.Second)
	require.Len(t, c.listHolders(), holderCount)
	c.source.isIsolated = true
	c.runFor(2*time.Minute + 10*time.Second)
	require.Empty(t, c.listHolders())
	require.ErrorIs(t, c.waitForOutcome(result), ErrSourceSilent)
}

// F1302: the shortage includes what the reserve lacks, but only while a part of the copy is missing.
func TestCompleteCopyLacksNoSpaceBelowTheReserve(t *testing.T) {
	const stagingBytes = -1000
	c := newClusterWithFiles(t, smallChunks)
	c.target.SetStagingBytes(stagingBytes)
	result := c.startAttempt(0)
	c.runFor(time.Second)
	_, totalBytes := c.target.GetProgress()
	require.Equal(t, totalBytes-stagingBytes, c.target.GetLackingBytes())
	c.target.SetStagingBytes(math.MaxInt64)
	current := c.target.target.attempt
	c.runUntil(func() bool { return current.window.missingBytes == 0 })
	c.target.SetStagingBytes(stagingBytes)
	c.target.target.updateShortage(current, 0)
	require.Zero(t, c.target.GetLackingBytes())
	c.requireInstalled(result)
}
