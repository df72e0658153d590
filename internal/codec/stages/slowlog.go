package stages

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// A slowLog keeps the requestsPerWindow slowest requests of each of the last windowCount windows that had one.
const (
	requestsPerWindow = 4
	windowLength      = 10 * time.Second
	windowCount       = 90
)

// slowLog is safe for concurrent use.
type slowLog struct {
	// A request that ends before windowEnd is kept only if it took longer than threshold. They change under mutex.
	windowEnd, threshold atomic.Int64
	mutex                sync.Mutex
	// windows is oldest first, and each window slowest first.
	windows [][]api.SlowRequest
}

func (l *slowLog) isSlow(trace *Trace, now host.Time) bool {
	return int64(now-trace.ReadAt) > l.threshold.Load() || int64(now) >= l.windowEnd.Load()
}

func (l *slowLog) addRequest(request api.SlowRequest, durations *Durations, now host.Time) {
	request.Time, request.TotalMillis = time.Now().UTC(), convertToMillis(durations.GetTotal())
	for stage, duration := range durations {
		request.Stages = append(request.Stages, api.StageTime{Name: Stage(stage).String(), Millis: convertToMillis(duration)})
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.windows) == 0 || int64(now) >= l.windowEnd.Load() {
		l.windows = append(l.windows[max(len(l.windows)+1-windowCount, 0):], nil)
		l.threshold.Store(0)
		l.windowEnd.Store(int64(now + windowLength))
	}
	window := sortSlowestFirst(append(l.windows[len(l.windows)-1], request))
	if len(window) >= requestsPerWindow {
		window = window[:requestsPerWindow]
		l.threshold.Store(int64(window[len(window)-1].TotalMillis * float64(time.Millisecond)))
	}
	l.windows[len(l.windows)-1] = window
}

// listRequests returns a slice that is not nil.
func (l *slowLog) listRequests() []api.SlowRequest {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return append([]api.SlowRequest{}, slices.Concat(l.windows...)...)
}

func sortSlowestFirst(requests []api.SlowRequest) []api.SlowRequest {
	slices.SortFunc(requests, func(a, b api.SlowRequest) int { return cmp.Compare(b.TotalMillis, a.TotalMillis) })
	return requests
}

func convertToMillis(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}
