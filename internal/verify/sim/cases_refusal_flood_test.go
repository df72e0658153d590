package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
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

// runRefusalFlood kills a3 and limits the link to a2. For duration, it then sends writesPerInterval writes under "all"
// every 10 ms. It returns the writes under "majority" that it has sent beside those.
func (s *scenario) runRefusalFlood(linkRate float64, writesPerInterval int, duration time.Duration) (writes []*call) {
	const interval = 10 * time.Millisecond
	s.killNodes("a3")
	s.runFor(4 * time.Second)
	s.t.Cleanup(s.network.limitBandwidth(s.findNode("a2"), linkRate))
	for step := range int(duration / interval) {
		for i := range writesPerInterval {
			id := fmt.Sprint(step, "-", i)
			s.startCall("a1", newIDWrite("", id, "all", newPut("bookings", id, "1")))
		}
		if step%10 == 0 {
			writes = append(writes, s.startCall("a1", newWrite("majority", newPut("sailings", "k", "1"))))
		}
		s.runFor(interval)
	}
	return writes
}

// The floor of all waits only for a3, which is down. The cancellations of all refusals would need three times the link
// to a2, because their clients do not wait for replies (F405).
func TestRefusalsLeaveTheLinkOfTheLastReplicaToOtherWrites(t *testing.T) {
	s := newScenario(t, threeNodes)
	for _, c := range s.runRefusalFlood(30_000, 30, 6*time.Second) {
		s.requireSuccess(c)
	}
}

func TestThousandsOfSimultaneousRefusalsAreFinal(t *testing.T) {
	s := newScenario(t, threeNodes)
	s.killNodes("a3")
	s.runFor(4 * time.Second)
	for round := range 2 {
		var calls []*call
		for i := range 5000 {
			id := fmt.Sprint(round, "-", i)
			calls = append(calls, s.startCall("a2", newIDWrite("", id, "all", newPut("bookings", id, "1"))))
		}
		for _, c := range calls {
			require.Equal(t, api.CodeRefused, s.getClientCode(c), c)
		}
	}
}
