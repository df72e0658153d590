package rebuild

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

// addPeers adds nodes with IDs from 2 that have applied as much as the source.
func (c *testCluster) addPeers(peerCount int) {
	followers := api.NodeSet(0).With(sourceID)
	for range peerCount {
		peer := c.addNode(openMemoryStore, slowCopy)
		peer.applyRows(int(c.source.store.GetApplied().Index))
		followers = followers.With(peer.id)
	}
	c.target.SetFollowers(followers)
}

func (c *testCluster) listHolders() (ids []api.NodeID) {
	for _, node := range c.nodes {
		if node.GetPinnedIndex() != math.MaxUint64 && !node.isIsolated {
			ids = append(ids, node.id)
		}
	}
	return ids
}

func TestTwoPeersPinTheLogInsteadOfTheSource(t *testing.T) {
	c := newTestCluster(t, 1, openMemoryStore, slowCopy)
	c.addPeers(5)
	c.nodes[2].isIsolated = true
	c.nodes[3].log.BaseIndex = 501
	result := c.startAttempt(0)
	c.runFor(3 * time.Second)
	require.Equal(t, []api.NodeID{4, 5}, c.listHolders())
	require.EqualValues(t, 500, c.nodes[4].GetPinnedIndex())

	c.nodes[4].SetUsableBytes(0)
	c.runFor(5 * time.Second)
	require.Equal(t, []api.NodeID{5, 6}, c.listHolders())

	c.requireInstalled(result)
	c.runFor(time.Second)
	require.Empty(t, c.listHolders())
}

func TestPinFollowsATargetThatRestartsDuringItsCatchUp(t *testing.T) {
	c := newTestCluster(t, 1, openMemoryStore, smallChunks)
	result := c.startAttempt(0)
	c.runUntilHalfStaged()
	c.source.applyRows(200)
	require.NoError(t, c.waitForOutcome(result))
	c.target.Transfer = New(c.target, c.target.store, smallChunks)
	// The target applies nothing for longer than Options.SessionTimeout.
	for index := uint64(501); index < 700; index++ {
		c.target.log.DurableIndex = index
		c.runFor(time.Second)
		require.Equal(t, index, c.source.GetPinnedIndex())
		require.True(t, c.target.IsLogPinned())
	}
}

// F535: the holder waits for the target's next copy, which its own pin prevents.
func TestHolderThatAwaitsAPeerReleasesItsPin(t *testing.T) {
	c := newTestCluster(t, 1, openMemoryStore, smallChunks)
	result := c.startAttempt(0)
	c.runUntilHalfStaged()
	c.source.applyRows(200)
	require.NoError(t, c.waitForOutcome(result))
	c.runFor(time.Second)
	require.True(t, c.target.IsLogPinned())
	c.source.log.AwaitsPeer = true
	c.runFor(time.Second)
	require.False(t, c.target.IsLogPinned())
}

func TestCopyWithoutAPinnedLogContinuesWithANewCheckpoint(t *testing.T) {
	c := newClusterWithFiles(t, slowCopy)
	c.addPeers(2)
	result := c.startAttempt(0)
	c.runUntilHalfStaged()
	_, totalBytes := c.target.GetProgress()
	c.source.applyRows(10)
	c.nodes[2].SetUsableBytes(0)
	c.nodes[3].log.BaseIndex = c.source.store.GetApplied().Index
	c.requireInstalled(result)
	require.Equal(t, 1, c.target.eventCounts["rebuild_installed"])
	require.Less(t, c.sourceSentBytes, totalBytes*3/2)
}

func TestHoldersReleaseTheLogOfASilentTarget(t *testing.T) {
	c := newTestCluster(t, 1, openMemoryStore, slowCopy)
	c.addPeers(2)
	result := c.startAttempt(0)
	c.runFor(3 * time.Second)
	require.Len(t, c.listHolders(), holderCount)
	c.target.isIsolated = true
	c.runFor(time.Minute + time.Second)
	require.Empty(t, c.listHolders())
	require.ErrorIs(t, c.waitForOutcome(result), ErrSourceSilent)
}
