package stages

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/host"
)

const (
	ms = time.Millisecond
	// The two machines' clocks have nothing in common.
	gatewayStart, leaderStart = time.Hour, 500 * time.Hour
)

func listRequests(tags ...uint64) (requests []api.Request) {
	for _, tag := range tags {
		requests = append(requests, api.Request{Tag: tag})
	}
	return requests
}

// journaledTimeline has the events of its Journal applied before each reply, as a stream's has.
type journaledTimeline struct {
	Journal
	Timeline
}

func (t *journaledTimeline) AppendRuns(runs []Run, responses []api.Response, now host.Time) []Run {
	t.Apply(t.Events)
	t.Events = t.Events[:0]
	return t.Timeline.AppendRuns(runs, responses, now)
}

// answerTags returns the stages that a gateway decodes for each response of one reply batch.
func answerTags(t *testing.T, timeline *journaledTimeline, now host.Time, tags ...uint64) (micros []LeaderMicros) {
	var responses []api.Response
	for _, tag := range tags {
		responses = append(responses, api.Response{Tag: tag})
	}
	reader := wire.NewReader(EncodeRuns(nil, timeline.AppendRuns(nil, responses, now)))
	cursor := RunCursor{Runs: DecodeRuns(reader)}
	require.NoError(t, reader.Err())
	for range tags {
		micros = append(micros, cursor.Next())
	}
	return micros
}

func TestEachStageGetsItsOwnDuration(t *testing.T) {
	var timeline journaledTimeline
	timeline.AddBatch(1, listRequests(1, 2), leaderStart, leaderStart+6*ms)
	timeline.MarkProgress(100, 100, leaderStart+7*ms)
	timeline.MarkSequenced(1, 102, leaderStart+13*ms, leaderStart+21*ms)
	timeline.MarkProgress(101, 101, leaderStart+22*ms)
	timeline.MarkProgress(102, 101, leaderStart+30*ms)
	timeline.MarkProgress(102, 102, leaderStart+40*ms)
	trace := Trace{
		ReadAt: gatewayStart, ParsedAt: gatewayStart + ms, CompressedAt: gatewayStart + 3*ms,
		BatchedAt: gatewayStart + 6*ms, Batch: &Batch{SentAt: gatewayStart + 10*ms},
	}
	trace.SetReply(gatewayStart+66*ms, answerTags(t, &timeline, leaderStart+51*ms, 2)[0])
	durations := trace.ComputeDurations(gatewayStart + 78*ms)
	for stage := range ReplyWrite {
		require.Equal(t, time.Duration(stage+1)*ms, durations[stage], stage.String())
	}
}

func TestLateRequestHasItsOwnStages(t *testing.T) {
	var timeline journaledTimeline
	timeline.AddBatch(1, listRequests(1, 4), leaderStart, leaderStart+ms)
	timeline.MarkSequenced(1, 102, leaderStart+3*ms, leaderStart+6*ms)
	timeline.MarkProgress(102, 102, leaderStart+10*ms)
	require.False(t, timeline.IsSequencingNew(1))
	timeline.MarkLate(2)
	require.True(t, timeline.IsSequencingNew(1))
	timeline.MarkSequenced(1, 103, leaderStart+50*ms, leaderStart+51*ms)
	timeline.MarkProgress(103, 102, leaderStart+53*ms)
	timeline.MarkRefused(4)
	prompt, late := LeaderMicros{1000, 2000, 3000, 4000, 0, 50_000}, LeaderMicros{1000, 49_000, 1000, 2000, 7000, 0}
	expected := []LeaderMicros{prompt, late, prompt, {1000, 59_000}}
	require.Equal(t, expected, answerTags(t, &timeline, leaderStart+60*ms, 1, 2, 3, 4))
	require.Empty(t, timeline.lateTurns)
}

func TestResponsesInAnyOrderGetTheStagesOfTheirBatch(t *testing.T) {
	var timeline journaledTimeline
	const batchCount = maxTimelineLength + 10
	for sequence := uint64(1); sequence <= batchCount; sequence++ {
		timeline.AddBatch(sequence, listRequests(2*sequence, 2*sequence+1), leaderStart, leaderStart+host.Time(sequence)*ms)
	}
	random := rand.New(rand.NewPCG(1, 2))
	tags := []uint64{2, 21, 22, 23, 2 * batchCount, 2*batchCount + 2}
	for range 1000 {
		tags = append(tags, 2+random.Uint64N(2*batchCount))
	}
	for i, micros := range answerTags(t, &timeline, leaderStart+time.Minute, tags...) {
		var expected LeaderMicros
		if sequence := uint32(tags[i] / 2); sequence > 10 && sequence <= batchCount {
			expected = LeaderMicros{1000 * sequence, 60e6 - 1000*sequence}
		}
		require.Equal(t, expected, micros, "tag %d", tags[i])
	}
}

func TestStagesAddUpWhateverTheLeaderReports(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawTime := func() host.Time {
		return (gatewayStart + host.Time(random.Int64N(int64(time.Second)))) * host.Time(random.IntN(2))
	}
	for range 10000 {
		trace := Trace{
			ReadAt: gatewayStart, ParsedAt: drawTime(), CompressedAt: drawTime(), BatchedAt: drawTime(),
			SentAt: drawTime(), RepliedAt: drawTime(),
		}
		trace.Leader[random.IntN(leaderStageCount)] = random.Uint32() >> random.IntN(33)
		durations := trace.ComputeDurations(gatewayStart + time.Second)
		require.Equal(t, time.Second, durations.GetTotal())
		for _, duration := range durations {
			require.GreaterOrEqual(t, duration, time.Duration(0))
		}
	}
}

func recordWrite(r *Recorder, now host.Time, latency time.Duration) {
	r.RecordWrite(&Trace{ReadAt: now - latency}, now, now, func() api.SlowWrite { return api.SlowWrite{} })
}

func TestRecorderKeepsTheSlowestOfEachRecentWindow(t *testing.T) {
	r := NewRecorder()
	require.NotNil(t, r.ListSlowRequests())
	random := rand.New(rand.NewPCG(1, 2))
	for window := range windowCount + 1 {
		for _, latency := range random.Perm(100) {
			recordWrite(r, gatewayStart+host.Time(window)*windowLength, time.Duration(1000*(windowCount-window)+latency)*ms)
		}
	}
	writes := r.ListSlowRequests()
	require.Len(t, writes, windowCount*requestsPerWindow)
	for i, write := range writes {
		require.InDelta(t, 1000*(windowCount-1-i/requestsPerWindow)+99-i%requestsPerWindow, write.TotalMillis, 1e-6)
	}

	registry := prometheus.NewRegistry()
	registry.MustRegister(r.ListCollectors()...)
	families, err := registry.Gather()
	require.NoError(t, err)
	var stageSum float64
	for _, metric := range families[1].GetMetric() {
		stageSum += metric.GetHistogram().GetSampleSum()
	}
	require.InEpsilon(t, families[0].GetMetric()[0].GetHistogram().GetSampleSum(), stageSum, 1e-9)
}

func FuzzDecodeRuns(f *testing.F) {
	f.Add(EncodeRuns(nil, []Run{{2, LeaderMicros{1, 2, 3}}, {}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := wire.NewReader(data)
		runs := DecodeRuns(reader)
		if reader.Err() == nil {
			require.Equal(t, runs, DecodeRuns(wire.NewReader(EncodeRuns(nil, runs))))
		}
	})
}

// BenchmarkWrite covers the work of one write in a batch of five, with the clock readings of both nodes.
func BenchmarkWrite(b *testing.B) {
	const batchLength, writeClockCount, batchClockCount = 5, 5, 8
	var timeline journaledTimeline
	var runs []Run
	var buffer []byte
	recorder, start := NewRecorder(), time.Now()
	readClock := func(count int) (now host.Time) {
		for range count {
			now = gatewayStart + time.Now().Sub(start) //nolint:staticcheck // The loops' clock reads the wall time too.
		}
		return now
	}
	requests, responses := make([]api.Request, batchLength), make([]api.Response, batchLength)
	for tag := uint64(0); tag < uint64(b.N); tag += batchLength {
		for i := range requests {
			requests[i].Tag = tag + uint64(i) + 1
			responses[i].Tag = tag + uint64(i) + 1
		}
		now := readClock(batchClockCount)
		timeline.AddBatch(tag, requests, now, now)
		timeline.MarkSequenced(tag, tag, now, now)
		timeline.MarkProgress(tag, tag, now)
		runs = timeline.AppendRuns(runs[:0], responses, now)
		buffer = EncodeRuns(buffer[:0], runs)
		cursor, batch := RunCursor{Runs: DecodeRuns(wire.NewReader(buffer))}, &Batch{now}
		for range batchLength {
			trace := Trace{ReadAt: now, Batch: batch}
			trace.SetReply(now, cursor.Next())
			end := readClock(writeClockCount)
			recorder.RecordWrite(&trace, end, end, func() api.SlowWrite { return api.SlowWrite{} })
		}
	}
}
