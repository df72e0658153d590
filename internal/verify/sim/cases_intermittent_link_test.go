package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/engine/replication"
)

// slowLinksInTurn slows the leader's link to each of names for 200 ms, 1.2 s apart, and returns the writes of that time.
func (s *streamScenario) slowLinksInTurn(names ...string) (calls []*call) {
	for _, name := range names {
		link := matchOneWay(newNodeSet(s.findNode("a1")), newNodeSet(s.findNode(name)))
		s.schedule(200*time.Millisecond, s.network.addFault(&linkFault{matches: link, delay: 60 * time.Millisecond}))
		calls = append(calls, s.measure(1200*time.Millisecond).calls...)
	}
	return calls
}

// F1290: direct fan-out stayed while each link in turn lost its rate for a moment.
func TestIntermittentLinkQueuesEndDirectFanOut(t *testing.T) {
	s := newStreamScenario(t, threeByThree, replication.FanOutAuto, nearRoundTrip)
	s.slowLinksInTurn("b1", "c2")
	require.Equal(t, 1, s.eventCounts["fan_out_changed"])
	s.runFor(15 * time.Second) // An ordinary limit would have been retested by now.
	calls := s.slowLinksInTurn("a2", "b3", "c1")
	require.NotEmpty(t, calls)
	for _, c := range calls {
		require.True(t, c.hasSucceeded())
		require.False(t, c.Response.Receipt.Degraded)
	}
	require.Equal(t, 1, s.eventCounts["fan_out_changed"])
}

func TestQueuesOfOneLinkKeepDirectFanOut(t *testing.T) {
	s := newStreamScenario(t, threeByThree, replication.FanOutAuto, nearRoundTrip)
	s.slowLinksInTurn("b1", "b1", "b1")
	require.Zero(t, s.eventCounts["fan_out_changed"])
}
