package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/stages"
	"github.com/tervola/quorate/internal/gateway"
)

const (
	slowKey, slowReadDuration = "slow", 1500 * time.Millisecond
	// maxNeighborLatency is a few round trips of a scenario.
	maxNeighborLatency = 20 * time.Millisecond
	// overdueDelay is the time after which a gateway's large calls leave their window.
	overdueDelay = 100 * time.Millisecond
)

// slowReadScenario sends the calls of several connections through a2's gateway.
type slowReadScenario struct {
	*scenario
	slowSession *gateway.Session
	// slowCalls are those of slowSession, and neighborCalls those of the other connections.
	slowCalls, neighborCalls []*call
}

func newSlowReadScenario(t *testing.T, config clusterConfig) *slowReadScenario {
	s := &slowReadScenario{scenario: startScenario(t, config), slowSession: new(gateway.Session)}
	s.findLeader().readDelays = map[string]time.Duration{slowKey: slowReadDuration}
	clear(s.eventCounts)
	return s
}

func (s *slowReadScenario) submitSlow(request api.Request) {
	s.slowCalls = append(s.slowCalls, s.submit(s.findNode("a2"), s.slowSession, request, nil))
}

func (s *slowReadScenario) submitNeighbor(session *gateway.Session, request api.Request) {
	s.neighborCalls = append(s.neighborCalls, s.submit(s.findNode("a2"), session, request, nil))
}

// runLoad calls submitCalls every 5 ms, for as long as the slow read takes.
func (s *slowReadScenario) runLoad(submitCalls func()) {
	for range slowReadDuration / (5 * time.Millisecond) {
		s.runFor(5 * time.Millisecond)
		submitCalls()
	}
}

// requireIsolation checks that every call succeeds, and that only slowSession has waited for the slow read.
func (s *slowReadScenario) requireIsolation() {
	s.t.Helper()
	var maxLatency time.Duration
	for _, c := range s.neighborCalls {
		s.requireSuccess(c)
		maxLatency = max(maxLatency, c.completedAt-c.invokedAt)
	}
	s.t.Logf("the slowest of %d calls of other connections took %v", len(s.neighborCalls), maxLatency)
	require.Less(s.t, maxLatency, maxNeighborLatency)
	for _, c := range s.slowCalls {
		s.requireSuccess(c)
		require.Greater(s.t, c.completedAt-s.slowCalls[0].invokedAt, slowReadDuration, "the order of the session")
	}
	require.Zero(s.t, s.eventCounts["gateway_stream_reset"])
}

// The byte limits of 1,024 reads fill the byte window.
func TestSlowReadLeavesTheByteWindowOpen(t *testing.T) {
	s := newSlowReadScenario(t, newScenarioConfig(threeNodes))
	s.submitSlow(newGet("bookings", slowKey))
	s.runLoad(func() {
		for range 8 {
			s.submitNeighbor(new(gateway.Session), newGet("bookings", "k"))
		}
	})
	s.requireIsolation()
}

// The pipeline fills the byte window before the gateway can know that its first read is slow.
func TestPipelineBehindSlowReadDelaysNoOtherConnection(t *testing.T) {
	s := newSlowReadScenario(t, newScenarioConfig(threeNodes))
	s.submitSlow(newGet("bookings", slowKey))
	for range 1500 {
		s.submitSlow(newGet("bookings", "k"))
	}
	s.runFor(20 * time.Millisecond)
	s.runLoad(func() { s.submitNeighbor(new(gateway.Session), newGet("bookings", "k")) })
	s.requireIsolation()
}

// An interactive client makes the pipeline window apply, and the slow read's pipeline fills it.
func TestSlowReadLeavesThePipelineWindowOpen(t *testing.T) {
	s := newSlowReadScenario(t, newScenarioConfig(threeNodes))
	s.requireSuccess(s.startCall("a2", newGet("bookings", "k")))
	s.runFor(300 * time.Millisecond)
	s.submitSlow(newGet("bookings", slowKey))
	for range 300 {
		s.submitSlow(newGet("bookings", "k"))
	}
	pipeline := new(gateway.Session)
	s.runLoad(func() {
		s.submitNeighbor(new(gateway.Session), newGet("bookings", "k"))
		if len(s.neighborCalls)%50 == 1 {
			for range 40 {
				s.submitNeighbor(pipeline, newGet("bookings", "k"))
			}
		}
	})
	s.requireIsolation()
}

// The slow read's connection is an open loop, which sends more than its user's credit meanwhile.
func TestOpenLoopBehindSlowReadReturnsItsCredit(t *testing.T) {
	s := newSlowReadScenario(t, newScenarioConfig(threeNodes))
	s.submitSlow(newGet("bookings", slowKey))
	s.runLoad(func() {
		for range 20 {
			s.submitSlow(newGet("bookings", "k"))
		}
		s.submitNeighbor(new(gateway.Session), newGet("bookings", "k"))
	})
	s.requireIsolation()
}

// The large writes behind the slow read fill the large window until they are overdue, and must not then fill the others.
func TestLargeWritesBehindSlowReadDelayNoSmallCall(t *testing.T) {
	s := newSlowReadScenario(t, newScenarioConfig(threeNodes))
	s.submitSlow(newGet("bookings", slowKey))
	for i := range 32 {
		s.submitSlow(newWrite("majority", newPut("bookings", fmt.Sprint(i), strings.Repeat("v", 900<<10))))
	}
	s.runFor(overdueDelay) // The writes exceed their user's credit, and pass the admission in several steps.
	s.runLoad(func() {
		if s.now-s.slowCalls[0].invokedAt < slowReadDuration-maxNeighborLatency {
			s.submitNeighbor(new(gateway.Session), newWrite("majority", newPut("bookings", "k", "1")))
		}
	})
	s.requireIsolation()
}

// The cold rows of all connections share a job.
func TestSlowReadDelaysNoOtherRequestOfItsJob(t *testing.T) {
	s := newSlowReadScenario(t, newScenarioConfig(threeNodes))
	s.commitWrite("ALL CLUSTER ON visible", newPut("bookings", "counter", "5"), newPut("bookings", slowKey, "7"))
	s.runFor(100 * time.Millisecond)
	s.submitNeighbor(new(gateway.Session), newGet("bookings", "k"))
	s.submitSlow(newGet("bookings", slowKey))
	s.submitNeighbor(new(gateway.Session), newWrite("majority", newIncrement("bookings", "counter")))
	s.requireIsolation()
	require.Equal(t, 1, s.eventCounts["read_job_split"])
	require.Equal(t, []int64{6}, s.neighborCalls[1].Response.Receipt.Results)
	require.Equal(t, "7", string(s.slowCalls[0].Response.Value))
}

// The writes of one batch have different stages.
func TestOnlyTheSlowRequestHasWaitedInPrefetch(t *testing.T) {
	s := newSlowReadScenario(t, newScenarioConfig(threeNodes))
	s.findLeader().readDelays[slowKey] = 100 * time.Millisecond
	s.config.inMemoryProbability = 1
	s.submitSlow(newWrite("majority", newIncrement("bookings", slowKey)))
	s.submitNeighbor(new(gateway.Session), newWrite("majority", newPut("bookings", "k", "1")))
	slow, neighbor := s.slowCalls[0], s.neighborCalls[0]
	s.requireSuccess(slow)
	s.requireSuccess(neighbor)
	require.Same(t, slow.Trace.Batch, neighbor.Trace.Batch)
	const prefetch, majority = stages.Prefetch - stages.LeaderInbox, stages.Majority - stages.LeaderInbox
	require.GreaterOrEqual(t, slow.Trace.Leader[prefetch], uint32(100_000))
	require.Less(t, neighbor.Trace.Leader[prefetch], uint32(100))
	require.Positive(t, slow.Trace.Leader[majority])
	require.Positive(t, neighbor.Trace.Leader[majority])
}
