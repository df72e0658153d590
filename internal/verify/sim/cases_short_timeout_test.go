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
