package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/host"
)

// The read replica's control state may still have three data nodes, and its feed would then publish the write (F1130).
func TestReadReplicaGetsNoFrameThatCanVanishUnnoticed(t *testing.T) {
	config := newReadReplicaConfig(twoDataNodes, 1)
	config.groupDelay = 0
	s := startScenario(t, config)
	s.killNodes("b1")
	s.runFor(2 * time.Second)
	s.commitWrite("async", newPut("bookings", "granted", "1"))
	s.setPeerStampsStalled(true)
	write := s.oracle.writes[s.commitWrite("async", newPut("bookings", "k", "1")).Position]
	s.runFor(400 * time.Millisecond)
	readReplica := s.findNode("r1")
	require.False(t, write.holders.Contains(readReplica.index))
	s.setPeerStampsStalled(false)
	s.runFor(400 * time.Millisecond)
	require.True(t, write.holders.Contains(readReplica.index))
}

// A single data node still feeds frames that its rollback can destroy. The read replica restarts with one, and must set its
// files aside when the next epoch drops that frame (F860).
func TestReadReplicaThatRestartsWithADestroyedFrameDiverges(t *testing.T) {
	config := newReadReplicaConfig(topology{1, 1, true}, 1)
	config.groupDelay = 0
	s := startScenario(t, config)
	leader, readReplica := s.findNode("a1"), s.findNode("r1")
	s.commitWrite("async", newPut("bookings", "earlier", "1"))
	s.runFor(time.Second)
	leader.setStalled(true, host.QueueControl)
	s.runFor(5 * time.Millisecond)
	image := s.takeImage(leader)
	heal := s.blockChannel("a1", host.ChannelReply)
	for _, key := range []string{"destroyed", "second", "third"} {
		s.startCall("r1", newWrite("async", newPut("bookings", key, "1")))
		s.runFor(10 * time.Millisecond)
	}
	require.NoError(t, readReplica.process.store.Flush())
	readReplica.kill()
	leader.rollBackDisk(image)
	leader.setStalled(false, host.QueueControl)
	heal()
	readReplica.start()
	s.runFor(10 * time.Millisecond)
	leader.start()
	s.waitForLeader(2)
	s.requireCondition(func() bool { return s.eventCounts["history_diverged"] == 1 })
}

// The read replica used to get such a frame, and set its control records aside just as it became a voter (F884).
func TestSeedInWhichAReadReplicaIsPromotedAfterARollback(t *testing.T) {
	t.Parallel()
	result := RunSeed(1010268758, nil)
	require.Nil(t, result.Failure)
	require.Zero(t, result.EventCounts["history_diverged"])
}
