package monitor

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/gammazero/deque"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/transitions"
	"github.com/tervola/quorate/internal/engine/replicastate"
	"github.com/tervola/quorate/internal/scope"
)

const (
	ms             = time.Millisecond
	nodeCount      = 5
	faultyNode     = api.NodeID(nodeCount - 1)
	healthyLatency = 3 * ms
	strictTimeout  = 20 * ms
	// clockOrigin is the monitor's clock at the start of a trace.
	clockOrigin = time.Hour
	strictText  = "ALL CLUSTER DEGRADE ON (timeout=20ms) TO MAJORITY CLUSTER"
)

// latencyModel returns how long node takes to confirm an entry that is appended at a time of the trace.
type latencyModel func(node api.NodeID, elapsed time.Duration) time.Duration

// delayFaultyNode returns the model in which only faultyNode deviates from healthyLatency.
func delayFaultyNode(getLatency func(elapsed time.Duration) time.Duration) latencyModel {
	return func(node api.NodeID, elapsed time.Duration) time.Duration {
		if node == faultyNode {
			return max(getLatency(elapsed), healthyLatency)
		}
		return healthyLatency
	}
}

func setFaultyLatency(latency time.Duration) latencyModel {
	return delayFaultyNode(func(time.Duration) time.Duration { return latency })
}

type confirmation struct {
	time  time.Duration
	index uint64
}

// trace drives a Monitor with one scope in steps of 1 ms of simulated time.
type trace struct {
	monitor        *Monitor
	state          *ScopeState
	random         *rand.Rand
	appendInterval time.Duration
	appendBytes    int
	elapsed        time.Duration
	inFlight       [nodeCount]deque.Deque[confirmation]

	events     []Event
	eventTimes []time.Duration
	// degradedTime is the time spent degraded. timeoutTime is the time spent at the first step while
	// faultyNode's lag exceeded strictTimeout.
	degradedTime, timeoutTime time.Duration
}

func newTrace(t testing.TB, scopeText string) *trace {
	t.Helper()
	const nodes = 1<<nodeCount - 1
	compiled, err := scope.Compile(scopeText, scope.Topology{Groups: []scope.Group{{Name: "a", Nodes: nodes}}})
	require.NoError(t, err)
	monitor := New(Options{}, clockOrigin, replicastate.NewTracker(clockOrigin, nodes))
	monitor.replicas.Recorder = replicastate.NewRecorder(clockOrigin)
	return &trace{
		monitor: monitor, state: monitor.Track("test", compiled), random: rand.New(rand.NewPCG(1, 2)), appendInterval: ms,
		appendBytes: 40_000,
	}
}

// newHealthyTrace returns a trace that has run for two seconds, beyond stallTimeout.
func newHealthyTrace(t testing.TB, scopeText string) *trace {
	t.Helper()
	tr := newTrace(t, scopeText)
	tr.advanceTime(2*time.Second, setFaultyLatency(0))
	return tr
}

func (tr *trace) advanceTime(duration time.Duration, getLatency latencyModel) {
	for range duration / ms {
		tr.elapsed += ms
		now := clockOrigin + tr.elapsed
		if index := uint64(tr.elapsed / ms); tr.elapsed%tr.appendInterval == 0 {
			tr.monitor.replicas.ObserveAppend(now, index, tr.appendBytes)
			for node := range api.NodeID(nodeCount) {
				tr.inFlight[node].PushBack(confirmation{now + getLatency(node, tr.elapsed), index})
			}
		}
		for node := range api.NodeID(nodeCount) {
			for queue := &tr.inFlight[node]; queue.Len() > 0 && queue.Front().time <= now; {
				tr.monitor.replicas.ObserveConfirm(now, node, queue.PopFront().index)
			}
		}
		tr.monitor.replicas.Update(now)
		for _, event := range tr.monitor.Update(now) {
			tr.events = append(tr.events, event)
			tr.eventTimes = append(tr.eventTimes, tr.elapsed-event.Age)
		}
		if tr.state.Step > 0 {
			tr.degradedTime += ms
		} else if tr.monitor.replicas.GetLag(now, faultyNode) > strictTimeout {
			tr.timeoutTime += ms
		}
	}
}

// getRecording returns what the trace has done so far.
func (tr *trace) getRecording(t *testing.T) recording {
	t.Helper()
	observations, err := replicastate.DecodeTrace(tr.monitor.replicas.Recorder.GetTrace())
	require.NoError(t, err)
	// Real replicas rarely confirm at the same instant, which would give a degraded scope strict receipts.
	stagger := func(node api.NodeID, _ time.Duration) time.Duration { return time.Duration(node) * ms / 50 }
	return recording{nodes: tr.monitor.replicas.GetNodes(), observations: observations}.addDelay(stagger)
}

// stallRandomNodes runs for duration while a random node stalls about every meanInterval.
func (tr *trace) stallRandomNodes(duration, meanInterval time.Duration, drawStall func() time.Duration) {
	for end := tr.elapsed + duration; tr.elapsed < end; {
		interval := time.Duration(tr.random.ExpFloat64() * float64(meanInterval))
		tr.advanceTime(ms+interval, tr.pauseNodes(1<<tr.random.IntN(nodeCount), drawStall()))
	}
}

// pauseNodes returns the model in which nodes confirm nothing for the given time from now.
func (tr *trace) pauseNodes(nodes api.NodeSet, duration time.Duration) latencyModel {
	end := tr.elapsed + duration
	return func(node api.NodeID, elapsed time.Duration) time.Duration {
		if nodes.Contains(node) {
			return max(end-elapsed, healthyLatency)
		}
		return healthyLatency
	}
}

func (tr *trace) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(tr.random.Int64N(int64(high-low)))
}

// drawJitter is exponential with a mean of 0.5 ms.
func (tr *trace) drawJitter() time.Duration {
	return time.Duration(tr.random.ExpFloat64() * float64(ms/2))
}

func (tr *trace) logFigures(t *testing.T) {
	t.Helper()
	t.Logf("%d events, at most %d per minute; degraded for %v and timing out for %v of %v",
		len(tr.events), transitions.CountPeakPerMinute(tr.eventTimes), tr.degradedTime, tr.timeoutTime, tr.elapsed)
}

func addCommonLatency(common time.Duration, getLatency latencyModel) latencyModel {
	return func(node api.NodeID, elapsed time.Duration) time.Duration { return common + getLatency(node, elapsed) }
}
