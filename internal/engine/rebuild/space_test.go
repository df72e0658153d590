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
	lackingBytes, needsStoreSpace := c.target.GetShortage()
	require.Zero(t, stagedBytes)
	require.Equal(t, totalBytes-stagingBytes, lackingBytes)
	require.False(t, needsStoreSpace, "the target's store is smaller than the shortage")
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

func TestStoreIsNeededOnlyOnceTheShortageHasStoppedFalling(t *testing.T) {
	c := newClusterWithFiles(t, smallChunks)
	c.target.applyRows(500)
	require.NoError(t, c.target.store.Flush())
	c.target.SetStagingBytes(0)
	result := c.startAttempt(500)
	c.runFor(time.Second)
	_, totalBytes := c.target.GetProgress()
	for lackingBytes := int64(10); lackingBytes > 0; lackingBytes-- {
		c.target.SetStagingBytes(totalBytes - lackingBytes)
		c.runFor(shortageSettleTime / 2)
		_, needsStoreSpace := c.target.GetShortage()
		require.False(t, needsStoreSpace)
	}
	c.runFor(shortageSettleTime)
	_, needsStoreSpace := c.target.GetShortage()
	require.True(t, needsStoreSpace)
	c.target.Cancel()
	require.ErrorIs(t, c.waitForOutcome(result), ErrCanceled)
}
