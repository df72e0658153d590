package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

// reportLowSpace puts the named nodes below their reserve of free space.
func (s *scenario) reportLowSpace(names string) {
	setDiskFull := func(isFull bool) {
		for _, n := range s.getNodes(names) {
			if p := n.process; p != nil {
				p.engineHost.Post(func() { p.engine.SetDiskSpace(isFull, 0) })
			}
		}
	}
	setDiskFull(true)
	s.t.Cleanup(func() { setDiskFull(false) })
	s.runFor(200 * time.Millisecond)
}

func (s *scenario) beginShutdown(name string) {
	p := s.findNode(name).process
	p.engineHost.Post(p.engine.BeginShutdown)
	s.t.Cleanup(func() { s.killNodes(name) })
}

func TestStoppingLeaderHandsOverOnceToFullDisks(t *testing.T) {
	s := newScenario(t, threeNodes)
	s.reportLowSpace("a2,a3")
	s.beginShutdown("a1")
	s.runFor(1400 * time.Millisecond)
	require.EqualValues(t, 2, s.state.Epoch)
	require.NotEqual(t, "a1", s.findLeader().name)
}

func TestLeaderThatWasElectedWithAFullDiskHandsOverOnceOthersHaveSpace(t *testing.T) {
	s := newScenario(t, threeNodes)
	s.reportLowSpace("a1,a2,a3")
	s.runFor(5 * time.Second)
	require.EqualValues(t, 1, s.state.Epoch, "a handover to a full disk")
	s.requireSuccess(s.startCall("a1", api.Request{Kind: api.KindSwitchover, Key: []byte("a2")}))
	full := s.waitForLeader(2)
	for _, n := range s.listMembers(func(n *node) bool { return n.name != full }) {
		n.setDiskFull(false)
	}
	require.NotEqual(t, full, s.waitForLeader(3))
	s.commitWrite("majority", newPut("bookings", "k", "1"))
}

func TestLeaderBelowItsReserveHandsOverWithinABareMajority(t *testing.T) {
	s := newScenario(t, threeNodes)
	s.killNodes("a3")
	s.reportLowSpace("a1")
	require.Equal(t, "a2", s.waitForLeader(2))
	s.commitWrite("majority", newPut("bookings", "k", "1"))
}

func TestRowsExpireWhileAllDisksAreBelowTheirReserve(t *testing.T) {
	s := newScenario(t, threeNodes)
	put := newPut("bookings", "k", "1")
	put.TTLSeconds = 1
	s.commitWrite("majority", put)
	s.reportLowSpace("a1,a2,a3")
	s.runFor(2 * time.Second)
	s.requireValue("bookings", "k", "")
}

// Replicas stop following the log below half of their reserve, and then could not start a successor's epoch.
func TestWritesStopOnceAMajorityIsBelowItsReserve(t *testing.T) {
	s := newScenario(t, threeNodes)
	s.reportLowSpace("a2")
	s.commitWrite("majority", newPut("bookings", "k", "1"))
	s.reportLowSpace("a3")
	for _, scope := range []string{"majority", "async"} {
		write := s.startCall("a2", newWrite(scope, newPut("bookings", "k", "2")))
		s.requireErrorText(api.CodeRefused, "the disk is full on a2,a3", write)
	}
	s.killNodes("a1")
	s.waitForLeader(2)
	s.requireValue("bookings", "k", "1")
}

// No other log is as long as that of a1, and a1 needs a2 for a majority.
func TestStoppingLeaderThatIsElectedAgainBacksOff(t *testing.T) {
	s := newScenario(t, threeNodes)
	s.killNodes("a3")
	s.findNode("a2").isDiskFull = true
	s.runFor(300 * time.Millisecond)
	s.beginShutdown("a1")
	s.runFor(1400 * time.Millisecond)
	require.LessOrEqual(t, s.state.Epoch, uint64(3))
}

func TestGatewayNoticesThatOnlyItsLinkToTheLeaderIsCut(t *testing.T) {
	s := newScenario(t, threeNodes)
	gateway := s.findNode("a3").process.gateway
	heal := s.dropMessages(matchBothWays(newNodeSet(s.findNode("a1")), newNodeSet(s.findNode("a3"))))
	s.runFor(1500 * time.Millisecond)
	require.True(t, gateway.GetStats().Leader.IsSilent)
	require.False(t, s.findNode("a2").process.gateway.GetStats().Leader.IsSilent)
	heal()
	s.runFor(500 * time.Millisecond)
	require.False(t, gateway.GetStats().Leader.IsSilent)
}
