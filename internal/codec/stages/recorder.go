package stages

import (
	"math/rand/v2"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// samplePeriod is the mean number of writes for each that enters the histograms.
const samplePeriod = 16

// Recorder keeps one node's histograms and slowest requests. It is safe for concurrent use.
type Recorder struct {
	stageSeconds *prometheus.HistogramVec
	observers    [Count]prometheus.Observer
	totalSeconds prometheus.Histogram

	slowWrites, slowReads slowLog
}

// NewRecorder returns an empty Recorder.
func NewRecorder() *Recorder {
	buckets := prometheus.ExponentialBuckets(1.0/(1<<16), 2, 19)
	r := &Recorder{
		stageSeconds: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "quorate_write_stage_seconds", Help: "Time of sampled writes in each stage.", Buckets: buckets,
		}, []string{"stage"}),
		totalSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "quorate_write_seconds", Help: "Time of sampled writes in all stages.", Buckets: buckets,
		}),
	}
	for stage := range Count {
		r.observers[stage] = r.stageSeconds.WithLabelValues(stage.String())
	}
	return r
}

// ListCollectors returns the histograms.
func (r *Recorder) ListCollectors() []prometheus.Collector {
	return []prometheus.Collector{r.stageSeconds, r.totalSeconds}
}

// RecordWrite takes a write whose reply was encoded at encodedAt and written at now. It calls describe only if the
// write is among the slowest, and adds the times to its result.
func (r *Recorder) RecordWrite(trace *Trace, encodedAt, now host.Time, describe func() api.SlowRequest) {
	isSampled, isSlow := rand.Uint32N(samplePeriod) == 0, r.slowWrites.isSlow(trace, now)
	if !isSampled && !isSlow {
		return
	}
	durations := trace.ComputeDurations(encodedAt)
	durations[ReplyWrite] = max(now-encodedAt, 0)
	if isSampled {
		for stage, duration := range durations {
			r.observers[stage].Observe(duration.Seconds())
		}
		r.totalSeconds.Observe(durations.GetTotal().Seconds())
	}
	if isSlow {
		r.slowWrites.addRequest(describe(), &durations, now)
	}
}

// RecordRead is RecordWrite for a read, which enters no histogram.
func (r *Recorder) RecordRead(trace *Trace, encodedAt, now host.Time, describe func() api.SlowRequest) {
	if r.slowReads.isSlow(trace, now) {
		durations := trace.ComputeDurations(encodedAt)
		durations[ReplyWrite] = max(now-encodedAt, 0)
		r.slowReads.addRequest(describe(), &durations, now)
	}
}

// ListSlowRequests returns the kept writes and reads, slowest first. The result is not nil.
func (r *Recorder) ListSlowRequests() []api.SlowRequest {
	return sortSlowestFirst(append(r.slowWrites.listRequests(), r.slowReads.listRequests()...))
}
