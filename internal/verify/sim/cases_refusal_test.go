package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

// This file scripts the refusals of a write whose earlier attempt, through another node, may have taken effect.

// getClientCode waits for c's error, and returns the code that the front end would send.
func (s *scenario) getClientCode(c *call) api.Code {
	s.t.Helper()
	s.requireCondition(c.isCompleted)
	require.NotNil(s.t, c.Response.Error, c.String())
	return c.Response.Error.ExplainToResender(nil).Code
}

func TestLeaderRefusesForAllAttemptsOnlyAfterItsLookup(t *testing.T) {
	s := newScenario(t, threeNodes)
	committed := newIDWrite("", "committed", "majority", newPut("bookings", "k", "1"))
	s.requireSuccess(s.startCall("a2", committed))
	s.killNodes("a3")
	s.runFor(3 * time.Second)
	unreachable := newIDWrite("", "unreachable", "all", newPut("bookings", "k", "2"))
	s.getClientCode(s.startCall("a2", unreachable))
	unreachable.ID = api.HashRequestID([]byte("unreachable again"))
	require.Equal(t, api.CodeRefused, s.getClientCode(s.startCall("a2", unreachable)))

	s.setMinimumRule("bookings", "MAJORITY CLUSTER")
	weak := newIDWrite("", "weak", "async", newPut("bookings", "k", "3"))
	require.Equal(t, api.CodeRefused, s.getClientCode(s.startCall("a2", weak)))
	s.killNodes("a1")
	require.Equal(t, api.CodeUnknown, s.getClientCode(s.startCall("a2", committed)))
}

// From cluster version 4 on, the record of a refusal confirms the epoch too.
func TestDeposedLeaderDeniesNoWriteOfItsSuccessor(t *testing.T) {
	for name, version := range map[string]int{"this version": 0, "version 4": api.ClusterVersion4} {
		t.Run(name, func(t *testing.T) {
			config := newScenarioConfig(threeByThree)
			config.earlierVersion = version
			startScenario(t, config).checkRefusalOfDeposedLeader()
		})
	}
}

func (s *scenario) checkRefusalOfDeposedLeader() {
	s.setMinimumRule("bookings", "MAJORITY CLUSTER")
	s.runFor(200 * time.Millisecond)
	resume := s.freezeNode("a1")
	s.isolateNodes("a1")
	s.waitForLeader(2)
	write := newIDWrite("", "x", "majority", newPut("bookings", "k", "1"))
	s.requireSuccess(s.startCall("b1", write))
	resume()
	write.Scope = []byte("async")
	require.Equal(s.t, api.CodeUnknown, s.getClientCode(s.startCall("a1", write)))
}

func TestFenceDeniesNoMissingWrite(t *testing.T) {
	s := newScenario(t, topology{1, 5, false})
	heal := s.confineLog("a1")
	orphan := newIDWrite("", "x", "async", newIncrement("events", "k"))
	s.requireSuccess(s.startCall("a1", orphan))
	s.killNodes("a1")
	heal()
	leader := s.waitForLeader(2)
	require.Equal(t, api.CodeUnknown, s.getClientCode(s.startCall(leader, orphan)))
	orphan.Scope = []byte("dropped")
	require.Equal(t, api.CodeUnknown, s.getClientCode(s.startCall(leader, orphan)))

	later := newIDWrite("", "y", "async", newIncrement("events", "k"))
	later.Since = s.requireSuccess(s.startCall(leader, api.Request{Kind: api.KindPosition})).Version
	require.Equal(t, api.CodeRefused, s.getClientCode(s.startCall(leader, later)))
}
