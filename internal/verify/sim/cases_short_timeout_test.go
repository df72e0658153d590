package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStatusListsTheTimeoutsBelowTheirRoundTrip(t *testing.T) {
	// The second step expires 35 ms after the write's admission, and the third needs only the leader's group.
	const staged = "ALL CLUSTER DEGRADE ON (timeout=15ms) TO MAJORITY CLUSTER DEGRADE ON (timeout=20ms) TO ANY 3 CLUSTER"
	for roundTrip, expected := range map[time.Duration]map[string][]string{
		10 * time.Millisecond: {},
		30 * time.Millisecond: {"strict": {"ALL CLUSTER 20ms"}, staged: {"ALL CLUSTER 15ms"}},
		80 * time.Millisecond: {"strict": {"ALL CLUSTER 20ms"}, staged: {"ALL CLUSTER 15ms", "MAJORITY CLUSTER 35ms"}},
	} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			config := newScenarioConfig(threeByThree)
			config.groupDelay = roundTrip / 2
			s := startScenario(t, config)
			for _, scopeName := range []string{"strict", "group_strict", "async", staged} {
				s.commitWrite(scopeName, newPut("bookings", "k", "1"))
			}
			s.runFor(time.Second)
			listed := map[string][]string{}
			for _, status := range s.findLeader().process.engine.GetLeaderStatus().Scopes {
				for _, short := range status.ShortTimeouts {
					listed[status.Name] = append(listed[status.Name], fmt.Sprintf("%s %dms", short.Rule, short.TimeoutMicros/1000))
					require.InDelta(t, roundTrip.Microseconds(), short.RoundTripMicros, 2000)
				}
			}
			require.Equal(t, expected, listed)
		})
	}
}

func TestLeaderReportsALeaseBelowTheRoundTripToAMajority(t *testing.T) {
	for _, test := range []struct {
		roundTrip, lease time.Duration
		isTooShort       bool
	}{
		{220 * time.Millisecond, 0, false},
		{250 * time.Millisecond, 0, true},
		{300 * time.Millisecond, 0, true},
		{300 * time.Millisecond, 565 * time.Millisecond, false}, // The message names this lease.
	} {
		config := newScenarioConfig(threeByThree)
		config.groupDelay = test.roundTrip / 2
		config.control.Lease = test.lease
		s := newSimulation(config, newRandomSource(1), nil)
		s.runFor(20 * time.Second)
		require.Equal(t, test.isTooShort, s.eventCounts["lease_below_round_trip"] > 0, "%+v", test)
		if !test.isTooShort {
			require.Equal(t, 1, s.eventCounts["leader_elected"], "%+v", test)
			require.True(t, s.findLeader().process.holdsLease(), "%+v", test)
		}
	}
}
