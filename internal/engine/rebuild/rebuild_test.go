package rebuild

import (
	"io/fs"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

var (
	smallChunks = Options{ChunkBytes: 500, WindowChunks: 8}
	slowCopy    = Options{ChunkBytes: 500, BytesPerSecond: 1000}
)

func TestTransferOverFaultyLink(t *testing.T) {
	for name, openStore := range map[string]func(*testing.T) (*kvstore.Store, error){
		"memory": openMemoryStore, "pebble": openPebbleStore,
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(8) {
				c := newTestCluster(t, seed, openStore, smallChunks)
				c.faultRate = 0.04 * float64(seed)
				result := c.startAttempt(0)
				for c.waitForOutcome(result) != nil {
					require.ErrorIs(t, result.err, ErrSourceSilent)
					result = c.startAttempt(0)
				}
				c.requireInstalled(result)
				require.Equal(t, 1, c.source.eventCounts["rebuild_checkpoint_created"])
			}
		})
	}
}

func TestInstallWaitsForDictionaries(t *testing.T) {
	c := newTestCluster(t, 1, openMemoryStore, smallChunks)
	c.source.SetLastDictionary(1)
	result := c.startAttempt(0)
	c.runFor(time.Second)
	require.Zero(t, c.target.store.GetApplied())
	c.target.SetLastDictionary(1)
	c.requireInstalled(result)
}

func TestInstallWaitsForRevocations(t *testing.T) {
	c := newTestCluster(t, 1, openMemoryStore, smallChunks)
	c.source.SetVersions(9, 7)
	c.target.SetVersions(6, 0)
	result := c.startAttempt(0)
	c.runFor(time.Second)
	require.Zero(t, c.target.store.GetApplied())
	c.target.SetVersions(7, 7)
	c.requireInstalled(result)
}

func TestRateLimit(t *testing.T) {
	const bytesPerSecond = 10_000
	c := newTestCluster(t, 1, openMemoryStore, Options{ChunkBytes: 500, BytesPerSecond: bytesPerSecond})
	startTime := c.now
	c.requireInstalled(c.startAttempt(0))
	require.InEpsilon(t, bytesPerSecond, float64(c.sourceSentBytes)/(c.now-startTime).Seconds(), 0.1)
}

func TestResumeAfterPartition(t *testing.T) {
	c := newTestCluster(t, 1, openMemoryStore, smallChunks)
	result := c.startAttempt(0)
	c.runUntilHalfStaged()
	_, totalBytes := c.target.GetProgress()
	c.faultRate = 1
	partitionTime := c.now
	require.ErrorIs(t, c.waitForOutcome(result), ErrSourceSilent)
	require.InDelta(t, 2, (c.now - partitionTime).Seconds(), 0.1)
	c.faultRate = 0
	c.sourceSentBytes = 0
	c.requireInstalled(c.startAttempt(0))
	require.Less(t, c.sourceSentBytes, totalBytes*6/10)
}

func (c *testCluster) restartSource(options Options) {
	c.source.Transfer = New(c.source, c.source.store, options)
	c.source.applyRows(10)
}

func TestSourceRestartsEndAttemptThatGainsNothing(t *testing.T) {
	c := newTestCluster(t, 1, openMemoryStore, smallChunks)
	result := c.startAttempt(0)
	for checkpointCount := 1; checkpointCount <= 2; checkpointCount++ {
		c.runUntil(func() bool { return c.source.eventCounts["rebuild_checkpoint_created"] == checkpointCount })
		c.runUntilHalfStaged()
		c.restartSource(smallChunks)
	}
	require.ErrorContains(t, c.waitForOutcome(result), "no longer has the checkpoint")
	c.requireInstalled(c.startAttempt(0))
}

// newClusterWithFiles returns a cluster whose source has several immutable files of similar sizes.
func newClusterWithFiles(t *testing.T, options Options) *testCluster {
	c := newTestCluster(t, 1, openPebbleStore, options)
	for range 4 {
		require.NoError(t, c.source.store.Flush())
		c.source.applyRows(100)
	}
	return c
}

func TestRebootOfSourceKeepsStagedFiles(t *testing.T) {
	options := Options{ChunkBytes: 500, BytesPerSecond: 1000}
	c := newClusterWithFiles(t, options)
	result := c.startAttempt(0)
	var totalBytes int64
	c.runUntil(func() bool {
		var stagedBytes int64
		stagedBytes, totalBytes = c.target.GetProgress()
		return stagedBytes > totalBytes*3/4
	})
	c.faultRate = 1
	c.runFor(10 * time.Second)
	c.restartSource(options)
	c.faultRate = 0
	c.sourceSentBytes = 0
	c.requireInstalled(result)
	require.Equal(t, 2, c.source.eventCounts["rebuild_checkpoint_created"])
	require.Less(t, c.sourceSentBytes, totalBytes*2/3)
	require.Len(t, c.usedConnections, host.RebuildConnectionCount)
}

func TestSourceReleasesCheckpointBeforeItsDiskFills(t *testing.T) {
	c := newClusterWithFiles(t, smallChunks)
	c.source.SetUsableBytes(1000)
	result := c.startAttempt(0)
	c.runUntilHalfStaged()
	c.source.SetUsableBytes(250)
	c.source.Advance(LogRange{})
	require.Equal(t, c.source.store.GetApplied().Index, c.source.GetPinnedIndex())
	c.source.SetUsableBytes(249)
	c.source.Advance(LogRange{})
	require.Equal(t, uint64(math.MaxUint64), c.source.GetPinnedIndex())
	c.requireInstalled(result)
}

func TestSourceReleasesCheckpointOfStalledTarget(t *testing.T) {
	c := newTestCluster(t, 1, openMemoryStore, smallChunks)
	result := c.startAttempt(0)
	c.runUntilHalfStaged()
	c.runUntil(func() bool { return !c.target.target.isStagingBusy })
	c.target.target.isStagingBusy = true // The target's disk does not return, but it still sends messages.
	c.runFor(time.Minute + time.Second)
	require.Equal(t, 1, c.target.eventCounts["rebuild_renewed"])
	c.runFor(time.Minute + time.Second)
	require.Equal(t, uint64(math.MaxUint64), c.source.GetPinnedIndex())
	require.Error(t, c.waitForOutcome(result))
}

func TestSourceDeletesTheFilesThatTheTargetHasStaged(t *testing.T) {
	c := newClusterWithFiles(t, slowCopy)
	result := c.startAttempt(0)
	c.runUntilHalfStaged()
	c.runFor(time.Second)
	served := c.source.source.sessions[0]
	_, err := served.checkpoint.ReadAt(make([]byte, 1), 0)
	require.ErrorIs(t, err, fs.ErrNotExist)
	c.requireInstalled(result)
	c.runFor(time.Second)
	require.Empty(t, c.source.source.sessions)
}

func TestTargetThatLostItsStagedFilesGetsANewCheckpoint(t *testing.T) {
	c := newClusterWithFiles(t, slowCopy)
	canceled := c.startAttempt(0)
	c.runUntilHalfStaged()
	c.runFor(time.Second)
	c.target.Cancel()
	require.ErrorIs(t, c.waitForOutcome(canceled), ErrCanceled)
	c.target.store = c.addNode(openPebbleStore, slowCopy).store
	c.target.Transfer = New(c.target, c.target.store, slowCopy)
	c.requireInstalled(c.startAttempt(0))
	require.Equal(t, 2, c.source.eventCounts["rebuild_checkpoint_created"])
}

func TestCancel(t *testing.T) {
	c := newTestCluster(t, 1, openMemoryStore, smallChunks)
	canceled := c.startAttempt(0)
	require.ErrorIs(t, c.waitForOutcome(c.startAttempt(0)), ErrInProgress)
	c.runUntilHalfStaged()
	c.runUntil(func() bool { return c.target.target.isStagingBusy })
	c.target.Cancel()
	result := c.startAttempt(0)
	require.ErrorIs(t, c.waitForOutcome(canceled), ErrCanceled)
	require.Zero(t, c.target.store.GetApplied())

	c.runUntil(func() bool { return c.target.target.attempt.isInstalling })
	c.target.Cancel()
	c.requireInstalled(result)
}

func TestCheckpointExceedsMinIndex(t *testing.T) {
	c := newTestCluster(t, 1, openMemoryStore, smallChunks)
	c.startAttempt(0)
	c.runUntilHalfStaged()
	c.target.Cancel()
	minIndex := c.source.store.GetApplied().Index
	require.ErrorIs(t, c.waitForOutcome(c.startAttempt(minIndex)), ErrSourceSilent)
	c.source.applyRows(1)
	c.requireInstalled(c.startAttempt(minIndex))
}

func TestPinFollowsTargetWhileItGains(t *testing.T) {
	options := smallChunks
	options.SessionTimeout = 5 * time.Second
	c := newTestCluster(t, 1, openMemoryStore, options)
	require.Equal(t, uint64(math.MaxUint64), c.source.GetPinnedIndex())
	result := c.startAttempt(0)
	c.runUntilHalfStaged()
	c.source.applyRows(100)
	require.NoError(t, c.waitForOutcome(result))
	for range 20 {
		c.runFor(time.Second)
		require.Equal(t, c.target.store.GetApplied().Index, c.source.GetPinnedIndex())
		c.target.applyRows(1)
	}
	c.runFor(2 * options.SessionTimeout)
	require.Equal(t, uint64(math.MaxUint64), c.source.GetPinnedIndex())
	require.False(t, c.target.IsLogPinned())
}

func FuzzDecode(f *testing.F) {
	f.Add((&message{kind: kindChunk, id: 1, offset: 2, data: []byte("data")}).encode())
	f.Add(encodeManifest(storage.Manifest{ID: 1, Files: []storage.CheckpointFile{{Name: "000001.sst", Size: 7}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if manifest, err := decodeManifest(data); err == nil {
			decoded, err := decodeManifest(encodeManifest(manifest))
			require.NoError(t, err)
			require.Equal(t, manifest, decoded)
		}
		payload := append(make([]byte, 4), data[min(len(data), 4):]...)
		if m, err := decodeMessage(setChecksum(payload)); err == nil {
			decoded, err := decodeMessage(m.encode())
			require.NoError(t, err)
			require.Equal(t, m, decoded)
		}
	})
}
