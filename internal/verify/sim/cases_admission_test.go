package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/engine"
	"github.com/tervola/quorate/internal/flow/overload"
	"github.com/tervola/quorate/internal/host"
)

// offerWrites sends writeCount writes per millisecond to each of the named nodes.
func (s *scenario) offerWrites(names, scope string, writeCount int, duration time.Duration) (calls []*call) {
	for end := s.now + duration; s.now < end; s.runFor(time.Millisecond) {
		for _, n := range s.getNodes(names) {
			for range writeCount {
				write := newWrite(scope, newPut("bookings", fmt.Sprint(len(s.oracle.calls)), "v"))
				calls = append(calls, s.submit(n, nil, write, nil))
			}
		}
	}
	return calls
}

// The spare rate is scaled down with the load, from 90,000 writes per second.
func scaleSpareRate(options *engine.Options) { options.SpareRate = overload.DefaultSpareRate / 45 }

func TestBacklogOfALeaderChangeWaitsForCreditAndIsNotShed(t *testing.T) {
	s := newScenario(t, threeNodes, scaleSpareRate)
	calls := s.offerWrites("a2,a3", "majority", 1, 500*time.Millisecond)
	s.stallControlDisks(true)
	s.killNodes("a1")
	calls = append(calls, s.offerWrites("a2,a3", "majority", 1, 1500*time.Millisecond)...)
	require.False(t, calls[len(calls)-100].isSubmitted)
	s.stallControlDisks(false)
	calls = append(calls, s.offerWrites("a2,a3", "majority", 1, time.Second)...)
	for _, c := range calls {
		s.requireSuccess(c)
	}
}

func TestUnappliedWritesLowerTheCredits(t *testing.T) {
	s := newScenario(t, threeNodes, func(options *engine.Options) { options.MaxOverlayBytes = 64 << 10 })
	getServiceTime := func() time.Duration { return s.findNode("a2").process.gateway.GetStats().Credits.ServiceTime }
	require.Equal(t, overload.MaxServiceTime, getServiceTime())
	s.findNode("a1").setStalled(true, host.QueueApply)
	s.offerWrites("a2", "majority", 1, 800*time.Millisecond)
	require.Less(t, getServiceTime(), overload.MaxServiceTime/10)
	s.findNode("a1").setStalled(false, host.QueueApply)
	s.requireCondition(func() bool { return getServiceTime() > overload.MaxServiceTime/2 })
}

func TestWritesThatWaitForTheirScopeUseNoCredit(t *testing.T) {
	s := newScenario(t, threeNodes, scaleSpareRate)
	s.findNode("a3").process.setAllPaused(true)
	calls := s.offerWrites("a2", "ALL CLUSTER ABORT ON (timeout=60s)", 1, 800*time.Millisecond)
	require.False(t, calls[0].isCompleted())
	require.True(t, calls[len(calls)/2].isSubmitted)
	s.findNode("a3").process.setAllPaused(false)
	s.requireSuccess(calls[len(calls)-1])
}
