package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

// The other members restart while the leader is frozen, so their controller skips epochs. To the deposed leader, a position
// of its successor then looks like one of another cluster.
func TestDeposedLeaderDoesNotReportAPositionAfterASkipAsForeign(t *testing.T) {
	config := newScenarioConfig(threeByThree)
	config.control.KeepsEpochsConsecutive = false
	s := createScenario(t, config)
	s.runFor(time.Second)
	earlier := s.commitWrite("all", newPut("bookings", "k", "1")).Position
	leader := s.state.GetNodeName(s.state.Leader)
	var others []string
	for _, n := range s.nodes {
		if n.name != leader {
			others = append(others, n.name)
		}
	}
	resume := s.freezeNode(leader)
	s.isolateNodes(leader)
	for _, name := range others {
		s.killNodes(name)
		s.startNodes(name)
	}
	s.runFor(5 * time.Second)
	position := s.requireSuccess(s.startCall(others[0], newWrite("majority", newPut("bookings", "k", "2")))).Receipt.Position
	require.Greater(t, position.Epoch, earlier.Epoch+100_000_000)

	resume()
	read, write := newGet("bookings", "k"), newIDWrite("", "later", "majority", newPut("bookings", "k", "3"))
	read.Consistency, read.Position, write.Since = api.After, position, position
	s.requireNoAnswer(
		s.startCall(leader, api.Request{Kind: api.KindAwait, Position: position}),
		s.startCall(leader, read),
		s.startCall(leader, write),
	)
}
