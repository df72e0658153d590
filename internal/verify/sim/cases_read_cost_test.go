package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

// countLeaderMessages sends requests to a1 at random times, and returns the messages from and to a1 for each.
func (s *scenario) countLeaderMessages(requestsPerSecond int, request api.Request) float64 {
	const duration = 200 * time.Millisecond
	messageCount, requestCount := 0, int(duration.Seconds()*float64(requestsPerSecond))
	heal := s.dropMessages(func(m *message) bool {
		if (m.sender.node.name == "a1") != (m.receiver.name == "a1") {
			messageCount++
		}
		return false
	})
	defer heal()
	for range requestCount {
		s.schedule(s.random.drawDuration(0, duration), func() { s.submit(s.findNode("a1"), nil, request, nil) })
	}
	s.runFor(duration + 20*time.Millisecond)
	return float64(messageCount) / float64(requestCount)
}

// F316: on a fast network, nearly every read had a query of its own.
func TestReadCostsTheLeaderFewerMessagesThanAWrite(t *testing.T) {
	for _, members := range []topology{threeByThree, {3, 10, true}} {
		for _, rate := range []int{3000, 10_000} {
			t.Run(fmt.Sprint(members, rate), func(t *testing.T) {
				config := newScenarioConfig(members)
				config.linkDelay = 50 * time.Microsecond
				s := startScenario(t, config)
				readCount := s.countLeaderMessages(rate, newGet("bookings", "k"))
				writeCount := s.countLeaderMessages(rate, newWrite("strict", newPut("bookings", "k", "1")))
				t.Logf("%.1f messages for a read, and %.1f for a write", readCount, writeCount)
				require.Less(t, readCount, 0.75*writeCount)
			})
		}
	}
}

func TestReadOfABusyLeaderWaitsForOneSyncLessThanAWrite(t *testing.T) {
	const duration, writeCount, readCount = 200 * time.Millisecond, 2000, 200
	config := newScenarioConfig(threeByThree)
	config.linkDelay, config.diskDelay = 50*time.Microsecond, time.Millisecond
	s := startScenario(t, config)
	scheduleCalls := func(count int, request api.Request) (getMeanLatency func() time.Duration) {
		var calls []*call
		for range count {
			s.schedule(s.random.drawDuration(0, duration), func() { calls = append(calls, s.startCall("a1", request)) })
		}
		return func() (total time.Duration) {
			for _, c := range calls {
				s.requireSuccess(c)
				total += c.completedAt - c.invokedAt
			}
			return total / time.Duration(count)
		}
	}
	getWriteLatency := scheduleCalls(writeCount, newWrite("majority", newPut("bookings", "other", "1")))
	getReadLatency := scheduleCalls(readCount, newGet("bookings", "k"))
	s.runFor(duration)
	readLatency, writeLatency := getReadLatency(), getWriteLatency()
	t.Logf("a read takes %v, and a write %v", readLatency, writeLatency)
	// A sync takes diskDelay on average.
	require.Less(t, readLatency, writeLatency-config.diskDelay/2)
}
