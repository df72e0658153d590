package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// This is the procedure of docs/operations/maintenance.md for a second member that stops before it has the data.
func TestClusterOfOneServesAgainAfterARestartOfItsJoiningMember(t *testing.T) {
	s := newScenario(t, oneNode)
	s.commitWrite("all", newPut("bookings", "k", "1"))
	s.dropMessages(matchChannels(func(*message) bool { return true }, host.ChannelRebuild, host.ChannelReplication))
	s.proposeOn(s.findLeader(), metadata.Command{AddMember: &metadata.Member{Name: "b1", Group: "b"}}, nil)
	s.requireCondition(func() bool { return s.state.GetVoters().Count() == 2 })
	require.True(t, s.state.FindMember("b1").Adding)
	s.killNodes("b1")
	s.network.removeAllFaults()
	s.runFor(5 * time.Second)
	write := s.startCall("a1", newWrite("majority", newPut("bookings", "other", "1")))
	s.requireCondition(write.isCompleted)
	require.NotNil(t, write.Response.Error, "a1 alone is no majority")

	s.startNodes("b1")
	s.requireCondition(func() bool { return !s.state.FindMember("b1").Adding && s.isRecovered() })
	s.requireValue("bookings", "k", "1")
	s.commitWrite("all", newPut("bookings", "k", "2"))
}
