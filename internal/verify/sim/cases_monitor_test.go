package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

// switchOverAndWrite returns the first strict write of the successor, which learns of its election after the replicas.
func (s *scenario) switchOverAndWrite(successor string) *call {
	s.findNode(successor).extraDiskDelay = 4 * time.Millisecond
	s.requireSuccess(s.startCall("a1", api.Request{Kind: api.KindSwitchover, Key: []byte(successor)}))
	require.Equal(s.t, successor, s.waitForElection(2))
	write := s.startCall(successor, newWrite("strict", newPut("bookings", "k", "1")))
	s.requireSuccess(write)
	return write
}

func TestFirstWriteAfterSwitchoverIsStrict(t *testing.T) {
	s := newScenario(t, threeByThree)
	start := s.now
	require.Equal(t, "ALL CLUSTER", s.switchOverAndWrite("b2").Response.Receipt.Rule)
	require.Less(t, s.now-start, 70*time.Millisecond, "a replica has waited for its heartbeat to subscribe")
}

func TestSuccessorDoesNotWaitForFailedReplica(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.killNodes("c3")
	s.runFor(2 * time.Second)
	require.Equal(t, api.ReasonMonitor, s.switchOverAndWrite("b2").Response.Receipt.Reason)
}

func TestSuccessorInheritsTheRestOfAHold(t *testing.T) {
	s := newScenario(t, threeByThree)
	replica := newNodeSet(s.findNode("c3"))
	for range 2 {
		s.runFor(2 * time.Second)
		heal := s.network.addFault(&linkFault{matches: matchOneWay(replica, ^replica), delay: 100 * time.Millisecond})
		s.runWrites("a1", "strict", 1500*time.Millisecond)
		heal()
	}
	s.runFor(3 * time.Second)
	s.switchOverAndWrite("b2")
	// A receipt can be strict during a hold, if the replica is among the first to confirm.
	getReason := func() string {
		scopes := s.getLeaderStatus().Scopes
		return scopes[slices.IndexFunc(scopes, func(scope api.ScopeStatus) bool { return scope.Name == "strict" })].Reason
	}
	s.runFor(9 * time.Second)
	require.Equal(t, "monitor", getReason())
	s.runFor(1500 * time.Millisecond)
	require.Equal(t, "none", getReason())
}

func TestNewLeaderDoesNotWaitForItsFailedGroup(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.killNodes("a1,a2,a3")
	write := s.startCall("b1", newWrite("strict", newPut("bookings", "k", "1")))
	require.Equal(t, api.ReasonMonitor, s.requireSuccess(write).Receipt.Reason)
}

func TestLeaderWithSlowLinkHandsOverWithoutAnError(t *testing.T) {
	config := newScenarioConfig(threeByThree)
	config.control.HandsOverWhenSlow = true
	s := startScenario(t, config)
	s.killNodes("a2")
	s.runFor(time.Second)
	s.network.addFault(&linkFault{
		matches: func(m *message) bool { return m.sender.node.name == "a1" }, delay: 50 * time.Millisecond,
	})
	var writes []*call
	for start := s.now; s.now-start < 5*time.Second; s.runFor(10 * time.Millisecond) {
		writes = append(writes, s.startCall("b1", newWrite("strict", newPut("bookings", fmt.Sprint(len(writes)), "1"))))
	}
	require.Equal(t, "a3", s.findLeader().name)
	require.EqualValues(t, 2, s.state.Epoch)
	for _, write := range writes {
		s.requireSuccess(write)
	}
}
