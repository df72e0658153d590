package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

const groupRoundTrip = 30 * time.Millisecond

func startDistantScenario(t *testing.T, trustsClocks bool) *scenario {
	config := newScenarioConfig(threeByThree)
	config.control.TrustClocks = trustsClocks
	config.groupDelay = groupRoundTrip / 2
	s := startScenario(t, config)
	s.runFor(time.Second)
	return s
}

// measureMedianLatency commits a second's writes to bookings, one after the other.
func (s *scenario) measureMedianLatency(scopeName string) time.Duration {
	return s.measureLatencyThrough(s.findLeader().name, scopeName)
}

func (s *scenario) measureLatencyThrough(gateway, scopeName string) time.Duration {
	var latencies []time.Duration
	for start := s.now; s.now-start < time.Second; s.runFor(20 * time.Millisecond) {
		sentAt := s.now
		s.requireSuccess(s.startCall(gateway, newWrite(scopeName, newPut("bookings", fmt.Sprint(len(latencies)), "1"))))
		latencies = append(latencies, s.now-sentAt)
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2]
}

func (s *scenario) hasTableGrant() bool {
	return s.hasGrant(func(grant metadata.Grant) bool { return !grant.IsLogGrant() })
}

func forEachWeakScope(t *testing.T, test func(t *testing.T, scopeName string)) {
	for _, scopeName := range []string{"async", "any_two", "group_strict"} {
		t.Run(scopeName, func(t *testing.T) { forEachSeed(t, func(t *testing.T) { test(t, scopeName) }) })
	}
}

// F308: the confirmation of the epoch takes as long as a majority's commit, so a grant would only risk a fence.
func TestWeakScopeBetweenDistantGroupsFencesNothing(t *testing.T) {
	forEachWeakScope(t, func(t *testing.T, scopeName string) {
		s := startDistantScenario(t, false)
		require.Less(t, s.measureMedianLatency(scopeName), groupRoundTrip*3/2)
		require.False(t, s.hasTableGrant())
		s.killNodes("a1,a2,a3")
		s.waitForLeader(s.waitForLaterEpoch(s.state.Epoch))
		require.Empty(t, s.state.Fences)
		s.commitWrite("majority", newPut("bookings", "k", "1"))
	})
}

func TestWeakScopeGetsAGrantWithTrustedClocks(t *testing.T) {
	forEachWeakScope(t, func(t *testing.T, scopeName string) {
		s := startDistantScenario(t, true)
		require.Less(t, s.measureMedianLatency(scopeName), groupRoundTrip/3)
		require.True(t, s.hasTableGrant())
	})
}

func TestWeakScopeGetsAGrantWhileADistantMajorityIsSlow(t *testing.T) {
	const delay = 100 * time.Millisecond
	for name, injectFault := range map[string]func(s *scenario) (heal func()){
		"stalled disks": func(s *scenario) func() {
			setStalled := func(isStalled bool) {
				for _, n := range s.getNodes("b1,b2,b3,c1,c2,c3") {
					n.setStalled(isStalled, host.QueueLog)
				}
			}
			setStalled(true)
			return func() { setStalled(false) }
		},
		"late log": func(s *scenario) func() {
			group := newNodeSet(s.getNodes("a1,a2,a3")...)
			return s.network.addFault(&linkFault{
				matches: matchChannels(matchOneWay(group, ^group), host.ChannelReplication), delay: delay,
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			forEachWeakScope(t, func(t *testing.T, scopeName string) {
				s := startDistantScenario(t, false)
				heal := injectFault(s)
				require.Less(t, s.measureLatencyThrough("a2", scopeName), groupRoundTrip*3/2)
				// The leader's own clients also wait for the mirror in another group.
				require.Less(t, s.measureMedianLatency(scopeName), groupRoundTrip*9/4)
				require.True(t, s.hasTableGrant())

				heal()
				for range 4 {
					s.measureMedianLatency(scopeName)
				}
				require.False(t, s.hasTableGrant(), "the grant outlasts its gain")
			})
		})
	}
}

// waitForLaterEpoch returns the first epoch after previous that has a leader.
func (s *scenario) waitForLaterEpoch(previous uint64) uint64 {
	s.t.Helper()
	s.requireCondition(func() bool { return s.state.Epoch > previous && s.findLeader() != nil })
	return s.state.Epoch
}

// F386: a receipt of the leader's own gateway waits for a mirror, which is as distant as the majority.
func TestWeakScopeTakesNoGrantIfTheMirrorIsDistant(t *testing.T) {
	forEachSeed(t, func(t *testing.T) {
		config := newTrustedClockConfig(topology{3, 1, true})
		config.groupDelay = groupRoundTrip / 2
		s := startScenario(t, config)
		s.findNode("w1").group = "a" // The witness is a near second clock, but no mirror.
		s.runFor(time.Second)
		require.Less(t, s.measureMedianLatency("async"), groupRoundTrip*3/2)
		require.False(t, s.hasTableGrant())

		// Another node's gateway needs no mirror, so it saves one of two round trips.
		s.requireSuccess(s.startCall("b1", newWrite("async", newPut("bookings", "k", "1"))))
		s.requireCondition(s.hasTableGrant)
		s.requireCondition(func() bool { return !s.hasTableGrant() })

		for _, n := range s.getNodes("b1,c1") {
			n.setStalled(true, host.QueueLog)
		}
		require.Less(t, s.measureMedianLatency("async"), groupRoundTrip*3/2)
		require.True(t, s.hasTableGrant())
	})
}
