package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The link to a3 carries less than the cancellations of the refused writes would need (F358). Without any
// cancellation, the writes that were admitted before the first refusal take it up to 16 s.
func TestRefusalsForASlowReplicaLetItCatchUp(t *testing.T) {
	const catchUpTimeout, interval, writesPerInterval = 25 * time.Second, 10 * time.Millisecond, 30
	for name, scopeText := range map[string]string{"default timeout": "all", "brief timeout": briefAllScope} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, threeNodes)
			s.network.limitBandwidth(s.findNode("a3"), 30_000)
			writeCount := 0
			sendWrites := func(duration time.Duration) (calls []*call) {
				for range duration / interval {
					for range writesPerInterval {
						writeCount++
						id := fmt.Sprint(writeCount)
						calls = append(calls, s.startCall("a2", newIDWrite("", id, scopeText, newPut("bookings", id, "1"))))
					}
					s.runFor(interval)
				}
				return calls
			}
			deadline := s.now + catchUpTimeout
			calls := sendWrites(3 * time.Second)
			require.True(t, slices.ContainsFunc(calls, func(c *call) bool { return c.isCompleted() && !c.hasSucceeded() }))
			for !slices.ContainsFunc(sendWrites(time.Second), (*call).hasSucceeded) {
				require.Less(t, s.now, deadline, "no write commits")
			}
		})
	}
}
