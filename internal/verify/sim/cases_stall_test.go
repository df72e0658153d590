package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/host"
)

// The other members commit the grants that such a leader proposes before its own control disk has them.
func TestLeaderWithStalledDisksKeepsCommitting(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.runFor(2 * time.Second)
	s.findNode("a1").setStalled(true, host.QueueLog, host.QueueApply, host.QueueControl)
	lastReceiptAt, longestGap := s.now, time.Duration(0)
	for end := s.now + 4*time.Second; s.now < end; s.runFor(5 * time.Millisecond) {
		s.submit(s.findNode("c3"), nil, newWrite("strict", newPut("bookings", "k", "1")), func(c *call) {
			if c.hasSucceeded() {
				lastReceiptAt, longestGap = s.now, max(longestGap, s.now-lastReceiptAt)
			}
		})
	}
	require.Less(t, max(longestGap, s.now-lastReceiptAt), 250*time.Millisecond)
}
