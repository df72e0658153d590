package sim

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// setStagingBytes lasts until the replica's process ends.
func (s *catchUpScenario) setStagingBytes(byteCount int64) {
	p := s.replica.process
	p.engineHost.Post(func() { p.engine.SetStagingBytes(byteCount) })
}

// newShortageScenario returns once the replica waits for half of a checkpoint's size. Its own store is as large as that
// checkpoint. stoppedNames are down.
func newShortageScenario(t *testing.T, members topology, replica, stoppedNames string) *catchUpScenario {
	const keyCount = 100
	s := newCatchUpScenario(t, members, replica, keyCount)
	s.runFor(4 * time.Second)
	if stoppedNames != "" {
		s.killNodes(stoppedNames)
	}
	s.setStagingBytes(keyCount * valueBytes / 2)
	s.startBacklog(13*time.Second, 10)
	s.requireCondition(func() bool { return s.eventCounts["rebuild_lacks_space"] > 0 })
	return s
}

func TestReplicaDeletesItsOutdatedStoreForACopyThatDoesNotFit(t *testing.T) {
	s := newShortageScenario(t, topology{1, 5, false}, "a5", "")
	require.Less(t, s.measureCatchUp(15*time.Second), 15*time.Second)
	require.Equal(t, 1, s.eventCounts["outdated_store_deleted"])
	require.Equal(t, 1, s.eventCounts["rebuild_finished"])
}

func TestReplicaKeepsAnOutdatedStoreThatAFurtherFailureWouldNeed(t *testing.T) {
	for name, test := range map[string]struct {
		members      topology
		stoppedNames string
	}{"three nodes": {threeNodes, ""}, "five nodes, one down": {topology{1, 5, false}, "a5"}} {
		t.Run(name, func(t *testing.T) {
			s := newShortageScenario(t, test.members, "a3", test.stoppedNames)
			s.runFor(10 * time.Second)
			require.Regexp(t, `: 0\.0 of 0\.\d MB; it waits for 0\.\d MB more of free disk space$`, s.getReplicaStatus().Detail)
			require.Empty(t, s.replica.disk.log.frames, "its log has made room")
			s.setStagingBytes(math.MaxInt64)
			require.Less(t, s.measureCatchUp(10*time.Second), 10*time.Second)
			require.Zero(t, s.eventCounts["outdated_store_deleted"])
		})
	}
}
