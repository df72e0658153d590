package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/metadata"
)

// A handover that waits for a timeout would stop every client's writes for that long.
func TestHandoverOfAHealthyClusterWaitsForNoTimeout(t *testing.T) {
	for _, scope := range []string{
		"strict", "all", "group_strict", "majority", "any_two", "async", "MAJORITY CLUSTER ON visible",
		"ALL CLUSTER ON visible",
	} {
		t.Run(scope, func(t *testing.T) {
			s := newScenario(t, threeByThree)
			var longestGap, receivedAt time.Duration
			var calls []*call
			write := func() {
				calls = append(calls,
					s.submit(s.findNode("b2"), nil, newWrite(scope, newPut("bookings", fmt.Sprint(len(calls)%7), "v")), func(*call) {
						if receivedAt != 0 {
							longestGap = max(longestGap, s.now-receivedAt)
						}
						receivedAt = s.now
					}))
				s.runFor(time.Millisecond)
			}
			for range 50 {
				write()
			}
			leader := s.findLeader()
			leader.process.engineHost.Post(leader.process.engine.BeginShutdown)
			for range 250 {
				write()
			}
			require.NotEqual(t, leader, s.findLeader())
			for _, c := range calls {
				s.requireSuccess(c)
			}
			require.Less(t, longestGap, 30*time.Millisecond)
		})
	}
}

// maxDistantGap allows 40 ms for the election and the first commit, and the 20 ms that strict waits for a slow node.
const maxDistantGap = 60 * time.Millisecond

// handoverTimes holds when each stage of a handover ended, from its start.
type handoverTimes struct{ epochBegun, leaderElected, grantsClosed, longestGap time.Duration }

// shutDownLeaderUnderLoad sends a strict write and, unless otherScope is empty, one under otherScope each millisecond.
func (s *scenario) shutDownLeaderUnderLoad(otherScope string) (times handoverTimes, otherCalls []*call) {
	leader, startedAt := s.findLeader(), s.now+100*time.Millisecond
	var receivedAt time.Duration
	recordReceipt := func(*call) {
		if receivedAt > startedAt {
			times.longestGap = max(times.longestGap, s.now-receivedAt)
		}
		receivedAt = s.now
	}
	recordStage := func(endTime *time.Duration, hasEnded bool) {
		if *endTime == 0 && hasEnded {
			*endTime = s.now - startedAt
		}
	}
	var calls []*call
	for i := range 500 {
		if s.now == startedAt {
			s.beginShutdown(leader.name)
		}
		key := fmt.Sprint(i)
		calls = append(calls, s.submit(s.findNode("b2"), nil, newWrite("strict", newPut("bookings", key, "v")),
			recordReceipt))
		if otherScope != "" {
			otherCalls = append(otherCalls, s.startCall("b2", newWrite(otherScope, newPut("sailings", key, "v"))))
		}
		s.runFor(time.Millisecond)
		recordStage(&times.epochBegun, s.state.Epoch == 2)
		recordStage(&times.leaderElected, s.state.Epoch == 2 && s.state.Leader != api.NoNode)
		recordStage(&times.grantsClosed, !s.hasGrant(func(grant metadata.Grant) bool { return grant.Epoch == 1 }))
	}
	for _, c := range calls {
		s.requireSuccess(c)
	}
	require.NotZero(s.t, times.grantsClosed)
	s.t.Logf("epoch begun %v, leader elected %v, grants closed %v, longest gap %v",
		times.epochBegun, times.leaderElected, times.grantsClosed, times.longestGap)
	return times, otherCalls
}

// newDistantScenario has, on average, round trips of 3 ms and syncs of 1 ms.
func newDistantScenario(t *testing.T) *scenario {
	config := newScenarioConfig(threeByThree)
	config.linkDelay = 2 * time.Millisecond
	config.diskDelay = time.Millisecond
	return startScenario(t, config)
}

func TestSlowScopeDoesNotLengthenAHandoversGap(t *testing.T) {
	for _, scope := range []string{
		"", "all", "ALL CLUSTER ON visible", "ALL CLUSTER DEGRADE ON (timeout=1s) TO MAJORITY CLUSTER", "async",
	} {
		t.Run(scope, func(t *testing.T) {
			s := newDistantScenario(t)
			s.findNode("c3").extraDiskDelay = 30 * time.Millisecond
			times, otherCalls := s.shutDownLeaderUnderLoad(scope)
			for _, c := range otherCalls {
				s.requireSuccess(c)
			}
			require.Less(t, times.longestGap, maxDistantGap)
		})
	}
}

func TestUnreachableFloorDoesNotLengthenAHandoversGap(t *testing.T) {
	s := newDistantScenario(t)
	s.killNodes("c3")
	times, otherCalls := s.shutDownLeaderUnderLoad("all")
	s.requireErrorText(api.CodeAborted, "before the leader handed over", otherCalls[0])
	require.Less(t, times.longestGap, maxDistantGap)
}

func TestHandoverTakesFewRoundTrips(t *testing.T) {
	s := newDistantScenario(t)
	times, _ := s.shutDownLeaderUnderLoad("all")
	require.Less(t, times.longestGap, 45*time.Millisecond)
}

func TestHandoverFailsNoPipelinedCall(t *testing.T) {
	for _, scope := range []string{"all", "strict"} {
		t.Run(scope, func(t *testing.T) {
			s := newDistantScenario(t)
			var calls []*call
			for i := range 100 {
				if i == 30 {
					s.beginShutdown("a1")
				}
				session, key := new(gateway.Session), fmt.Sprint(i)
				for _, request := range []api.Request{
					newWrite(scope, newPut("bookings", key, "1")), newGet("bookings", key), newGet("sailings", key),
					newWrite("majority", newPut("bookings", key, "2")),
				} {
					calls = append(calls, s.submit(s.findNode("b2"), session, request, nil))
				}
				s.runFor(time.Millisecond)
			}
			for _, c := range calls {
				s.requireSuccess(c)
			}
			require.EqualValues(t, 2, s.state.Epoch)
		})
	}
}
