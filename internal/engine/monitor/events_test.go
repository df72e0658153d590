package monitor

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tervola/quorate/internal/api"
)

func (tr *trace) formatEvents() (texts []string) {
	for _, event := range tr.events {
		texts = append(texts, fmt.Sprintf("%d to %d by %v, node %d", event.FromStep, event.ToStep, event.Reason, event.Node))
	}
	return texts
}

func TestEventsFollowTheCurrentCause(t *testing.T) {
	tr := newHealthyTrace(t, strictText)
	first := tr.pauseNodes(1<<4, 4*time.Second)
	tr.advanceTime(2*time.Second, first)
	second := tr.pauseNodes(1<<2, 6*time.Second)
	tr.advanceTime(10*time.Second, func(node api.NodeID, elapsed time.Duration) time.Duration {
		return max(first(node, elapsed), second(node, elapsed))
	})
	expected := []string{"0 to 1 by monitor, node 4", "1 to 1 by monitor, node 2", "1 to 0 by monitor, node 2"}
	assert.Equal(t, expected, tr.formatEvents())
	assert.Equal(t, uint64(2), tr.state.TransitionCount)
	// The second pause began 2 s before the first ended.
	assert.InDelta(t, 2, tr.events[1].Age.Seconds(), 0.3)
}

func TestOperatorStepIsListedAndHidesTheMonitor(t *testing.T) {
	tr := newHealthyTrace(t, strictText)
	tr.state.OperatorStep = 1
	tr.advanceTime(5*time.Second, tr.pauseNodes(1<<faultyNode, 2*time.Second))
	assert.Equal(t, []string{"0 to 1 by operator, node 255"}, tr.formatEvents())

	tr.events = nil
	pause := tr.pauseNodes(1<<2, 2*time.Second)
	tr.advanceTime(time.Second, pause)
	tr.state.OperatorStep = 0
	tr.advanceTime(4*time.Second, pause)
	assert.Equal(t, []string{"1 to 1 by monitor, node 2", "1 to 0 by monitor, node 2"}, tr.formatEvents())
}

func TestNewLeaderWaitsForReplicasThatSubscribeLate(t *testing.T) {
	tr := newTrace(t, strictText)
	tr.appendInterval = 50 * ms
	tr.advanceTime(2*time.Second, tr.pauseNodes(0b11000, 150*ms))
	assert.Zero(t, tr.degradedTime)
}

func TestNewLeaderSkipsInheritedReplicaUntilItIsInTime(t *testing.T) {
	predecessor := newHealthyTrace(t, strictText)
	predecessor.advanceTime(time.Second, setFaultyLatency(50*ms))
	assert.Equal(t, api.NodeSet(1<<faultyNode), predecessor.monitor.replicas.GetHeld())

	for latency, expectedStep := range map[time.Duration]int{healthyLatency: 0, 50 * ms: 1, time.Hour: 1} {
		tr := newTrace(t, strictText)
		tr.monitor.replicas.SetSuspects(predecessor.monitor.replicas.GetHeld())
		tr.advanceTime(10*ms, setFaultyLatency(latency))
		assert.Equal(t, expectedStep, tr.state.Step, latency)
		tr.advanceTime(2*time.Second, setFaultyLatency(latency))
		assert.Equal(t, expectedStep, tr.state.Step, latency)
		assert.Zero(t, tr.timeoutTime, latency)
	}
}
