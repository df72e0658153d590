package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine"
	"github.com/tervola/quorate/internal/flow/overload"
	"github.com/tervola/quorate/internal/gateway"
)

// These cases have the clients of the benchmark, at 1/225 of its rate. Each sends regardless of its replies, and reads those
// in order. After clientTimeout without one, it closes its connection, and resends all that is unanswered on a new one.
const (
	timeoutClientCount    = 250
	timeoutClientInterval = 2500 * time.Microsecond
	timeoutValueBytes     = 500
)

type timeoutScenario struct {
	*scenario
	clientTimeout time.Duration
	clients       [timeoutClientCount]timeoutClient
	operations    []*clientOperation
	// reconnectTimes ascends.
	reconnectTimes []time.Duration
	isStopped      bool
}

type timeoutClient struct {
	session *gateway.Session
	pending []*clientOperation
	// waitStart is the time of the last reply, or of the first send after it.
	waitStart time.Duration
}

type clientOperation struct {
	request api.Request
	// attempt is the last one.
	attempt               *call
	startedAt, answeredAt time.Duration
}

// startTimeoutScenario sends all requests to a3, whose link to the leader carries about 1.5 times the load.
func startTimeoutScenario(t *testing.T, clientTimeout time.Duration) *timeoutScenario {
	s := &timeoutScenario{clientTimeout: clientTimeout, scenario: newScenario(t, threeNodes, func(options *engine.Options) {
		options.SpareRate = overload.DefaultSpareRate / 225
	})}
	s.output = nil // The values would take most of the time and memory.
	s.network.limitUplink(s.findNode("a3"), 1.5*(timeoutValueBytes+150)/timeoutClientInterval.Seconds())
	t.Cleanup(func() { s.isStopped = true })
	s.startOperation()
	s.runFor(2 * time.Second)
	return s
}

func (s *timeoutScenario) startOperation() {
	if s.isStopped {
		return
	}
	number := len(s.operations) + 1
	request := newWrite("majority", newPut("bookings", fmt.Sprint(number), strings.Repeat("v", timeoutValueBytes)))
	request.ID = api.RequestID{1, byte(number), byte(number >> 8)}
	operation, client := &clientOperation{request: request, startedAt: s.now}, &s.clients[s.random.IntN(len(s.clients))]
	s.operations = append(s.operations, operation)
	if len(client.pending) == 0 {
		client.waitStart = s.now
	}
	client.pending = append(client.pending, operation)
	s.sendOperation(client, operation)
	for i := range s.clients {
		if other := &s.clients[i]; len(other.pending) > 0 && s.now-other.waitStart >= s.clientTimeout {
			s.reconnectClient(other)
		}
	}
	s.schedule(timeoutClientInterval, s.startOperation)
}

func (s *timeoutScenario) sendOperation(client *timeoutClient, operation *clientOperation) {
	n := s.findNode("a3")
	if client.session == nil {
		client.session = n.process.admission.openConnection()
	}
	operation.attempt = s.submit(n, client.session, operation.request, func(*call) {
		for len(client.pending) > 0 && client.pending[0].attempt.isCompleted() {
			client.pending[0].answeredAt, client.waitStart = s.now, s.now
			client.pending = client.pending[1:]
		}
	})
}

func (s *timeoutScenario) reconnectClient(client *timeoutClient) {
	p, closed := s.findNode("a3").process, client.session
	p.gatewayHost.Post(func() { p.admission.endInput(closed) })
	s.reconnectTimes = append(s.reconnectTimes, s.now)
	client.session, client.waitStart = nil, s.now
	for _, operation := range client.pending {
		s.sendOperation(client, operation)
	}
}

func (s *timeoutScenario) countReconnectionsSince(start time.Duration) int {
	index, _ := slices.BinarySearch(s.reconnectTimes, start)
	return len(s.reconnectTimes) - index
}

// requireRecovery checks that 95% of the operations of each second succeed, from delay after now on.
func (s *timeoutScenario) requireRecovery(delay time.Duration) {
	const secondCount = 3
	start := s.now + delay
	s.runFor(delay + secondCount*time.Second + s.clientTimeout)
	var failureCounts [secondCount]int
	for _, operation := range s.operations {
		second := (operation.startedAt - start) / time.Second
		if operation.startedAt >= start && second < secondCount && (operation.answeredAt == 0 || !operation.attempt.hasSucceeded()) {
			failureCounts[second]++
		}
	}
	require.LessOrEqual(s.t, slices.Max(failureCounts[:]), int(time.Second/timeoutClientInterval)/20, failureCounts)
}

// F961: the clients timed out and resent throughout an outage, and the leader returned to that load.
func TestClientsStopTimingOutDuringAnOutage(t *testing.T) {
	for _, clientTimeout := range []time.Duration{500 * time.Millisecond, 2500 * time.Millisecond} {
		t.Run(clientTimeout.String(), func(t *testing.T) {
			s := startTimeoutScenario(t, clientTimeout)
			s.killNodes("a1,a2")
			s.runFor(8 * time.Second)
			require.NotZero(t, s.eventCounts["client_abandons_calls"])
			settledAt := s.now
			s.runFor(7 * time.Second)
			// The few requests in the window still wait, so their connections time out.
			timeoutCount := float64(s.now-settledAt) / float64(clientTimeout)
			require.Less(t, float64(s.countReconnectionsSince(settledAt)), timeoutCount*timeoutClientCount/5)
			s.startNodes("a1,a2")
			s.requireCondition(func() bool { return s.findLeader() != nil })
			s.requireRecovery(2 * time.Second)
		})
	}
}

func TestLoadRecoversFromAnOutageThatEndsWhileClientsResend(t *testing.T) {
	forEachSeed(t, func(t *testing.T) {
		s := startTimeoutScenario(t, 2500*time.Millisecond)
		s.killNodes("a1,a2")
		s.runFor(s.random.drawDuration(2500*time.Millisecond, 5*time.Second))
		s.startNodes("a1,a2")
		s.requireCondition(func() bool { return s.findLeader() != nil })
		s.requireRecovery(5 * time.Second)
	})
}

// F69: the gateway reads nothing for longer than the clients' timeout.
func TestLoadRecoversFromAStallOfItsGateway(t *testing.T) {
	forEachSeed(t, func(t *testing.T) {
		s := startTimeoutScenario(t, time.Second)
		gatewayHost := s.findNode("a3").process.gatewayHost
		gatewayHost.setPaused(true)
		s.runFor(s.random.drawDuration(time.Second, 3*time.Second))
		gatewayHost.setPaused(false)
		s.requireRecovery(5 * time.Second)
	})
}
