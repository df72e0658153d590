package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

func TestConfirmedFrameReleasesARead(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.commitWrite("all", newPut("bookings", "k", "1"))
	s.blockChannel("a1", host.ChannelControl)
	s.runFor(10 * time.Millisecond)
	read := s.startCall("a1", newGet("bookings", "k"))
	s.runFor(5 * time.Millisecond)
	require.False(t, read.isCompleted(), "no frame has followed the read")
	write := s.startCall("a1", newWrite("all", newPut("bookings", "other", "1")))
	require.Equal(t, "1", string(s.requireSuccess(read).Value))
	s.requireSuccess(write)
	require.LessOrEqual(t, read.completedAt, write.completedAt)
}

// Half of the data nodes still confirm the old leader's frames, but three of them are read replicas.
func TestDeposedLeaderWithStoppedClocksAnswersNoReadThatItsFollowersConfirm(t *testing.T) {
	config := newReadReplicaConfig(topology{1, 5, false}, 5)
	config.groupDelay = 0
	s := startScenario(t, config)
	s.commitWrite("all", newPut("bookings", "k", "old"))
	resume := s.freezeNode("a1")
	s.isolateNodes("a1,a2,r1,r2,r3")
	s.waitForLeader(2)
	s.changeRole("r4", metadata.RoleReplica)
	s.commitWrite("majority", newPut("bookings", "k", "new"))
	resume()
	require.True(t, s.findNode("a1").process.holdsLease())
	s.requireNoAnswer(s.startCall("a1", newGet("bookings", "k")), s.startCall("r1", newGet("bookings", "k")),
		s.startCall("a1", newWrite("majority", newPut("bookings", "other", "1"))))
}
