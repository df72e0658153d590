package monitor

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gammazero/deque"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/transitions"
	"github.com/tervola/quorate/internal/engine/replicastate"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/scope"
)

var tracePattern = flag.String("traces", "testdata/*.trace.gz", "glob pattern of healthy confirmation traces")

// tickInterval is the longest time between two passes of a leader whose writes are waiting.
const tickInterval = 2 * ms

// recording is a confirmation trace of real processes.
type recording struct {
	nodes        api.NodeSet
	observations []replicastate.Observation
	// timeout replaces strictTimeout in a replay, unless it is 0.
	timeout time.Duration
}

func formatStrictScope(timeout time.Duration) string {
	return fmt.Sprintf("ALL CLUSTER DEGRADE ON (timeout=%v) TO MAJORITY CLUSTER", timeout)
}

// forEachRecording runs check in a subtest for each file that -traces names.
func forEachRecording(t *testing.T, check func(*testing.T, recording)) {
	t.Helper()
	paths, err := filepath.Glob(*tracePattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		name, _, _ := strings.Cut(filepath.Base(path), ".")
		t.Run(name, func(t *testing.T) { check(t, loadRecording(t, path)) })
	}
}

func loadRecording(t *testing.T, path string) (r recording) {
	t.Helper()
	encoded, err := os.ReadFile(path)
	require.NoError(t, err)
	if filepath.Ext(path) == ".gz" {
		reader, err := gzip.NewReader(bytes.NewReader(encoded))
		require.NoError(t, err)
		encoded, err = io.ReadAll(reader)
		require.NoError(t, err)
	}
	r.observations, err = replicastate.DecodeTrace(encoded)
	require.NoError(t, err)
	for _, observation := range r.observations {
		if observation.Node != api.NoNode {
			r.nodes = r.nodes.With(observation.Node)
		}
	}
	return r
}

func (r recording) getDuration() time.Duration { return r.observations[len(r.observations)-1].Time }

// repeat returns r as often as fits into duration. Every node confirms the end of each copy.
func (r recording) repeat(duration time.Duration) recording {
	result := recording{nodes: r.nodes}
	var lastIndex uint64
	for start := time.Duration(0); start < duration; start += r.getDuration() {
		indexOffset := lastIndex
		for _, observation := range r.observations {
			observation.Time += start
			observation.Index += indexOffset
			lastIndex = max(lastIndex, observation.Index)
			result.observations = append(result.observations, observation)
		}
		for node := range r.nodes.All() {
			last := replicastate.Observation{Time: start + r.getDuration(), Node: node, Index: lastIndex}
			result.observations = append(result.observations, last)
		}
	}
	return result
}

// addDelay returns r with each confirmation later by getDelay. A node's confirmations keep their order.
func (r recording) addDelay(getDelay latencyModel) recording {
	var confirmedAt [api.MaxMembers]time.Duration
	result := recording{nodes: r.nodes}
	for _, observation := range r.observations {
		if node := observation.Node; node != api.NoNode {
			confirmedAt[node] = max(confirmedAt[node], observation.Time+getDelay(node, observation.Time))
			observation.Time = confirmedAt[node]
		}
		if observation.Time <= r.getDuration() {
			result.observations = append(result.observations, observation)
		}
	}
	slices.SortStableFunc(result.observations, func(a, b replicastate.Observation) int {
		return cmp.Compare(a.Time, b.Time)
	})
	return result
}

// receipt is the outcome of the writes of one frame.
type receipt struct {
	appendedAt, latency time.Duration
	lastIndex           uint64
	writeCount          int
	reason              api.Reason
}

type receipts []receipt

// replay passes r through a Monitor and a model of the commit path of strictText.
func (r recording) replay(t *testing.T, policy Policy) receipts {
	t.Helper()
	return r.replayUpdates(t, policy, func(monitor *Monitor, now host.Time) { monitor.Update(now) })
}

// The periods of two simpler policies, with which the monitor is compared.
const thresholdPeriod, periodicCheckPeriod = updateInterval, 5 * time.Second

// replayChecks is replay for a policy that compares the highest lag with the timeout once in each period.
func (r recording) replayChecks(t *testing.T, period time.Duration) receipts {
	t.Helper()
	var checkedAt host.Time
	return r.replayUpdates(t, PolicyTimeoutOnly, func(monitor *Monitor, now host.Time) {
		if now/period == checkedAt/period {
			return
		}
		checkedAt = now
		monitor.scopes[0].Step = 0
		for node := range r.nodes.All() {
			if monitor.replicas.GetLag(now, node) > strictTimeout {
				monitor.scopes[0].Step = 1
			}
		}
	})
}

func (r recording) replayUpdates(t *testing.T, policy Policy, update func(*Monitor, host.Time)) (result receipts) {
	t.Helper()
	timeout := cmp.Or(r.timeout, strictTimeout)
	topology := scope.Topology{Groups: []scope.Group{{Name: "a", Nodes: r.nodes}}}
	compiled, err := scope.Compile(formatStrictScope(timeout), topology)
	require.NoError(t, err)
	replicas := replicastate.NewTracker(clockOrigin-time.Minute, r.nodes)
	monitor := New(Options{Policy: policy}, clockOrigin-time.Minute, replicas)
	state := monitor.Track("strict", compiled)
	var durable api.NodeIndexes
	var waiting deque.Deque[receipt]
	var passedAt time.Duration
	runPass := func(now time.Duration) {
		passedAt = now
		replicas.Update(clockOrigin + now)
		update(monitor, clockOrigin+now)
		strictIndex := compiled.Steps[0].Rule.FindIndex(&durable, r.nodes)
		floorIndex := compiled.Steps[1].Rule.FindIndex(&durable, r.nodes)
		for waiting.Len() > 0 && waiting.Front().lastIndex <= floorIndex {
			next := waiting.Front()
			next.latency = now - next.appendedAt
			switch {
			case next.lastIndex <= strictIndex:
				next.reason = api.ReasonNone
			case next.latency >= timeout && next.reason == api.ReasonNone:
				next.reason = api.ReasonTimeout
			case state.Step > 0 || next.reason == api.ReasonMonitor:
				next.reason = api.ReasonMonitor
			default:
				return
			}
			waiting.PopFront()
			result = append(result, next)
		}
	}
	var lastIndex uint64
	for i, observation := range r.observations {
		now := observation.Time
		for passedAt+tickInterval < now {
			runPass(passedAt + tickInterval)
		}
		if observation.Node != api.NoNode {
			durable[observation.Node] = observation.Index
			replicas.ObserveConfirm(clockOrigin+now, observation.Node, observation.Index)
		} else {
			frame := receipt{appendedAt: now, lastIndex: observation.Index, writeCount: 1}
			if gap := observation.Index - lastIndex; gap < 10_000 { // A larger gap precedes the trace.
				frame.writeCount = int(gap)
			}
			if state.Step > 0 {
				frame.reason = api.ReasonMonitor
			}
			lastIndex = observation.Index
			waiting.PushBack(frame)
			replicas.ObserveAppend(clockOrigin+now, observation.Index, observation.Bytes)
		}
		// The leader handles all queued messages before a pass.
		if i+1 == len(r.observations) || r.observations[i+1].Time-now > 10*time.Microsecond {
			runPass(now)
		}
	}
	return result
}

// selectSpan returns the receipts of the frames that were appended from start until end.
func (r receipts) selectSpan(start, end time.Duration) receipts {
	compareTime := func(element receipt, at time.Duration) int { return cmp.Compare(element.appendedAt, at) }
	first, _ := slices.BinarySearchFunc(r, start, compareTime)
	last, _ := slices.BinarySearchFunc(r, end, compareTime)
	return r[first:last]
}

func (r receipts) countWrites(reasons ...api.Reason) (writeCount int) {
	for _, element := range r {
		if slices.Contains(reasons, element.reason) {
			writeCount += element.writeCount
		}
	}
	return writeCount
}

func (r receipts) getStrictPercent() float64 {
	totalCount := r.countWrites(api.ReasonNone, api.ReasonTimeout, api.ReasonMonitor)
	return 100 * float64(r.countWrites(api.ReasonNone)) / float64(totalCount)
}

// findFirst returns when the first receipt with reason was sent.
func (r receipts) findFirst(t *testing.T, reason api.Reason) time.Duration {
	t.Helper()
	index := slices.IndexFunc(r, func(element receipt) bool { return element.reason == reason })
	require.GreaterOrEqual(t, index, 0, "no receipt has reason %v", reason)
	return r[index].appendedAt + r[index].latency
}

// listTransitions returns the times of the changes that a client sees.
func (r receipts) listTransitions() []time.Duration {
	buckets := make([]transitions.Bucket, r[len(r)-1].appendedAt/transitions.BucketLength+1)
	for _, element := range r {
		bucket := &buckets[element.appendedAt/transitions.BucketLength]
		if element.reason == api.ReasonNone {
			bucket.FirstStepCount += int64(element.writeCount)
		} else {
			bucket.DegradedCount += int64(element.writeCount)
		}
	}
	times, _ := transitions.List(buckets)
	return times
}

func (r receipts) String() string {
	return fmt.Sprintf("%.2f%% strict, %d timeouts, %d transitions",
		r.getStrictPercent(), r.countWrites(api.ReasonTimeout), len(r.listTransitions()))
}
