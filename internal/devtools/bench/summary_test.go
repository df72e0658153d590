package bench

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/resp"
)

func newReceipt(degraded int64, reason string) resp.Value {
	return resp.Value{Type: resp.TypeMap, Elements: []resp.Value{
		{Bytes: []byte("degraded")}, {Integer: degraded}, {Bytes: []byte("reason")}, {Bytes: []byte(reason)},
	}}
}

// recordPausedRun returns 10 s with one write per millisecond, alternating between two gateways. Each
// takes 2 ms, except that those due from 4 s to 4.3 s are answered, degraded, at 4.3 s.
func recordPausedRun() *Result {
	const pauseStart, pauseEnd = 4 * time.Second, 4300 * time.Millisecond
	settings := newTestSettings()
	settings.Duration = 10 * time.Second
	settings.RecoveryTime = time.Second
	settings.Faults = []Fault{
		{Action: "pause", Nodes: []string{"a2"}, Span: Span{Start: pauseStart, Length: pauseEnd - pauseStart}},
		{Action: "kill", Nodes: []string{"w1"}, Span: Span{Start: 8 * time.Second}},
	}
	recorder := newRecorder(&settings, settings.Gateways)
	for due := -time.Second; due < settings.Duration; due += time.Millisecond {
		write := &request{intendedTime: due, gatewayIndex: int32(due.Milliseconds() & 1)}
		if due >= pauseStart && due < pauseEnd {
			recorder.recordSuccess(write, pauseEnd, newReceipt(1, "timeout"))
		} else {
			recorder.recordSuccess(write, due+2*time.Millisecond, newReceipt(0, "none"))
		}
	}
	result := &Result{
		FormatVersion: resultFormatVersion, Settings: settings, ShardCount: 1, Shards: []Shard{{}},
		Measurements: &recorder.measurements,
	}
	result.computeSummary()
	return result
}

func TestSummaryOfPausedRun(t *testing.T) {
	result := recordPausedRun()
	summary := result.Summary
	assert.Len(t, result.Timeline, 100)
	assert.Equal(t, int64(10000), summary.Writes.Count)
	assert.InEpsilon(t, 2, float64(summary.Writes.P50), 1.0/64)
	assert.InEpsilon(t, 200, float64(summary.Writes.P99), 1.0/64)
	assert.InEpsilon(t, 290, float64(summary.Writes.WorstWindowP99), 1.0/64)
	assert.InDelta(t, 3.1, summary.Writes.WorstWindowStart, 0.001)
	assert.InDelta(t, 298, float64(summary.LongestWriteGap), 0)
	assert.InDelta(t, 1, summary.FirstStepShare, 0)
	assert.Equal(t, int64(651), summary.FaultedWrites.Count)
	assert.Equal(t, TransitionFigures{Count: 2, PeakPerMinute: 2, DegradedSeconds: 0.5}, summary.Transitions)
	require.Len(t, summary.Faults, 2)
	assert.Equal(t, int64(300), summary.Faults[0].TimeoutCount)
	assert.InEpsilon(t, 290, float64(summary.Faults[0].Writes.WorstWindowP99), 1.0/64)
	assert.InEpsilon(t, 2, float64(summary.Faults[1].Writes.WorstWindowP99), 1.0/64)
}

func TestBinNeverUnderstatesLatency(t *testing.T) {
	for micros := int64(1); micros < 600e6; micros += micros/7 + 1 {
		bin := int64(findBin(time.Duration(micros) * time.Microsecond))
		require.GreaterOrEqual(t, bin, micros)
		require.LessOrEqual(t, bin, micros+micros/64)
	}
}

func TestInfiniteLatencySurvivesJSON(t *testing.T) {
	expected := Histogram{1000: 9, infiniteBin: 1}.computePercentiles()
	data, err := json.Marshal(expected)
	require.NoError(t, err)
	assert.JSONEq(t, `{"count":10,"p50_ms":1,"p99_ms":"inf","p999_ms":"inf","max_ms":"inf"}`, string(data))
	var decoded Percentiles
	require.NoError(t, json.Unmarshal(data, &decoded))
	assert.Equal(t, expected, decoded)
}

func TestPendingRequestsCountAsUnanswered(t *testing.T) {
	settings := newTestSettings()
	g := newGenerator(&settings, &dialer{gateways: settings.Gateways}, 0, 1)
	g.connections[3].enqueueRequest(request{kind: kindBook})
	g.closeConnections()
	assert.Equal(t, []ErrorCount{{"UNANSWERED", 1, errorUnanswered}}, g.recorder.measurements.Errors)
	assert.Equal(t, Histogram{infiniteBin: 1}, g.recorder.measurements.Intervals[0].Surviving)
}

func FuzzDecodeResult(f *testing.F) {
	data, err := json.Marshal(Result{
		FormatVersion: resultFormatVersion, Settings: newTestSettings(), ShardCount: 1, Shards: []Shard{{}},
		Measurements: new(newMeasurements(time.Second)),
	})
	require.NoError(f, err)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if result, err := decodeResult(data); err == nil {
			if merged, err := MergeResults([]*Result{result}); err == nil {
				require.Len(t, merged.Timeline, len(result.Measurements.Intervals))
			}
		}
	})
}

func TestClockOffsetDoesNotShortenTheMergedGap(t *testing.T) {
	shards := []*Result{recordPausedRun(), recordPausedRun()}
	shards[1].Measurements.Intervals = slices.Insert(shards[1].Measurements.Intervals[:98], 0,
		shards[0].Measurements.Intervals[:2]...)
	for index, shard := range shards {
		shard.ShardCount = len(shards)
		shard.Shards[0].Index = index
		shard.computeSummary()
	}
	merged, err := MergeResults(shards)
	require.NoError(t, err)
	assert.InDelta(t, 298, float64(merged.Summary.LongestWriteGap), 0)
}

func TestRecoveryEndsWithTheLastFailingSecond(t *testing.T) {
	measure := func(failingSeconds ...int) Millis {
		measurements := newMeasurements(10 * time.Second)
		for i := range measurements.Intervals {
			failedCount := uint32(4)
			if slices.Contains(failingSeconds, i/windowIntervals) {
				failedCount = 6
			}
			measurements.Intervals[i].Surviving = Histogram{1000: 100 - failedCount, infiniteBin: failedCount}
		}
		return measurements.findRecovery(2*time.Second, 8*time.Second)
	}
	assert.Zero(t, measure(0, 1, 8))
	assert.InDelta(t, 4000, float64(measure(2, 5)), 0)
	assert.True(t, measure(7).IsInfinite())
}
