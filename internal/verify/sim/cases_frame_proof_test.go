package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/host"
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
