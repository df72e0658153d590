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

// F1300: the outdated store is this node's copy of the writes under ALL CLUSTER, however many other nodes are live.
func TestReplicaKeepsItsOutdatedStoreUntilTheCopyFits(t *testing.T) {
	const keyCount = 100
	for name, members := range map[string]topology{"three nodes": threeNodes, "five nodes": {1, 5, false}} {
		t.Run(name, func(t *testing.T) {
			s := newCatchUpScenario(t, members, "a3", keyCount)
			s.runFor(4 * time.Second)
			applied, incarnation := s.replica.process.store.GetApplied(), s.replica.getMember().Incarnation
			require.NotZero(t, applied.Index)
			s.setStagingBytes(keyCount * valueBytes / 2) // The store is twice as large.
			s.startBacklog(13*time.Second, 10)
			s.requireCondition(func() bool { return s.eventCounts["rebuild_lacks_space"] > 0 })
			s.runFor(10 * time.Second)
			require.Equal(t, applied, s.replica.process.store.GetApplied())
			require.Regexp(t, `: 0\.0 of 0\.\d MB; it waits for 0\.\d MB more of free disk space$`, s.getReplicaStatus().Detail)
			require.Empty(t, s.replica.disk.log.frames, "its log has made room")
			s.setStagingBytes(math.MaxInt64)
			require.Less(t, s.measureCatchUp(10*time.Second), 10*time.Second)
			require.Equal(t, 1, s.eventCounts["rebuild_finished"])
			require.Equal(t, incarnation, s.replica.getMember().Incarnation)
		})
	}
}

func TestStatusOfAReplicaBelowItsReserveStatesTheShortage(t *testing.T) {
	s := newCatchUpScenario(t, threeNodes, "a3", 100)
	s.runFor(4 * time.Second)
	s.setStagingBytes(-5e6)
	s.startBacklog(13*time.Second, 10)
	s.requireCondition(func() bool { return s.eventCounts["rebuild_lacks_space"] > 0 })
	p := s.replica.process
	p.engineHost.Post(func() { p.engine.SetDiskSpace(true, 0) })
	s.runFor(time.Second)
	require.Regexp(t, `it waits for 5\.\d MB more of free disk space$`, s.getReplicaStatus().Detail)
	p.engineHost.Post(func() { p.engine.SetDiskSpace(false, math.MaxInt64) })
	s.setStagingBytes(math.MaxInt64)
	require.Less(t, s.measureCatchUp(10*time.Second), 10*time.Second)
}
