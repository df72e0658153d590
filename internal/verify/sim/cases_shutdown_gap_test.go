package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A handover that waits for a timeout would stop every client's writes for that long.
func TestHandoverOfAHealthyClusterWaitsForNoTimeout(t *testing.T) {
	for _, scope := range []string{
		"strict", "all", "group_strict", "majority", "any_two", "async", "MAJORITY CLUSTER ON visible", "ALL CLUSTER ON visible",
	} {
		t.Run(scope, func(t *testing.T) {
			s := newScenario(t, threeByThree)
			var longestGap, receivedAt time.Duration
			var calls []*call
			write := func() {
				calls = append(calls, s.submit(s.findNode("b2"), nil, newWrite(scope, newPut("bookings", fmt.Sprint(len(calls)%7), "v")), func(*call) {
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
			leader.process.engineHost.post(leader.process.engine.BeginShutdown)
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
