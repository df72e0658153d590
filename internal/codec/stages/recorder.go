package stages

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

const (
	// samplePeriod is the mean number of writes for each that enters the histograms.
	samplePeriod = 16
	// A node keeps the slowWritesPerWindow slowest writes of each of the last windowCount windows that had a write.
	slowWritesPerWindow = 4
	windowLength        = 10 * time.Second
	windowCount         = 90
)

// Recorder keeps one node's histograms and slowest writes. It is safe for concurrent use.
type Recorder struct {
	stageSeconds *prometheus.HistogramVec
	observers    [Count]prometheus.Observer
	totalSeconds prometheus.Histogram

	// A write that ends before windowEnd is kept only if it took longer than threshold. They change under mutex.
	windowEnd, threshold atomic.Int64
	mutex                sync.Mutex
	// windows is oldest first, and each window slowest first.
	windows [][]api.SlowWrite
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
func (r *Recorder) RecordWrite(trace *Trace, encodedAt, now host.Time, describe func() api.SlowWrite) {
	isSampled := rand.Uint32N(samplePeriod) == 0
	isSlow := int64(now-trace.ReadAt) > r.threshold.Load() || int64(now) >= r.windowEnd.Load()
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
		write := describe()
		write.Time, write.TotalMillis = time.Now().UTC(), convertToMillis(durations.GetTotal())
		for stage, duration := range durations {
			write.Stages = append(write.Stages, api.StageTime{Name: Stage(stage).String(), Millis: convertToMillis(duration)})
		}
		r.addSlowWrite(&write, now)
	}
}

func (r *Recorder) addSlowWrite(write *api.SlowWrite, now host.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.windows) == 0 || int64(now) >= r.windowEnd.Load() {
		r.windows = append(r.windows[max(len(r.windows)+1-windowCount, 0):], nil)
		r.threshold.Store(0)
		r.windowEnd.Store(int64(now + windowLength))
	}
	window := append(r.windows[len(r.windows)-1], *write)
	sortSlowestFirst(window)
	if len(window) >= slowWritesPerWindow {
		window = window[:slowWritesPerWindow]
		r.threshold.Store(int64(window[len(window)-1].TotalMillis * float64(time.Millisecond)))
	}
	r.windows[len(r.windows)-1] = window
}

// ListSlowWrites returns the kept writes, slowest first. The result is not nil.
func (r *Recorder) ListSlowWrites() []api.SlowWrite {
	r.mutex.Lock()
	writes := append([]api.SlowWrite{}, slices.Concat(r.windows...)...)
	r.mutex.Unlock()
	sortSlowestFirst(writes)
	return writes
}

func sortSlowestFirst(writes []api.SlowWrite) {
	slices.SortFunc(writes, func(a, b api.SlowWrite) int {
		return cmp.Compare(b.TotalMillis, a.TotalMillis)
	})
}

func convertToMillis(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}
