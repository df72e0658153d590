package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (s *scenario) takeImage(n *node) *disk {
	s.t.Helper()
	image, err := n.disk.clone()
	require.NoError(s.t, err)
	return image
}

// The only disk with the ASYNC write is gone for good, whichever images follow it. So the fence must await the
// operator, and the simulated operator must declare a1 lost when the scenario ends.
func TestRepeatedImagesLeaveTheFenceToTheOperator(t *testing.T) {
	s := newScenario(t, topology{2, 1, true})
	holder := s.findNode("a1")
	firstImage, firstImageCopy := s.takeImage(holder), s.takeImage(holder)
	s.commitWrite("", newPut("bookings", "k", "1"))
	s.runFor(500 * time.Millisecond)
	s.createOrphan(newPut("events", "k", "1"))
	require.True(t, s.restoreImage(holder, firstImageCopy))
	s.requireFenceAfterRejoin()
	secondImage := s.takeImage(holder)
	require.True(t, s.restoreImage(holder, firstImage))
	require.True(t, s.restoreImage(holder, secondImage))
	s.requireFenceAfterRejoin()
	require.EqualValues(t, 2, holder.getMember().Incarnation)
	awaited := s.findLeader().process.engine.GetLeaderStatus().Awaited[1]
	require.Equal(t, "a1", s.state.FormatNodes(awaited))
}
