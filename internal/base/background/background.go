// Package background gives long work a lower priority than requests.
//
// Go's scheduler has no priorities, and polls the network only when a thread has nothing to run, or after 10 ms. So a
// request stays unread behind any goroutine that computes, and behind every one of a thousand that wake together.
// runtime.Gosched does not help, because the caller stays runnable. See journal/background-priority.md.
package background

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/base/alarm"
)

const (
	// A time slice lasts 1/pauseDivisor of the pause before it, so a saturated process still makes progress.
	minTimeSlice, maxTimeSlice = 250 * time.Microsecond, 10 * time.Millisecond
	pauseDivisor               = 4
	// alarmDelay is the shortest pause.
	alarmDelay = 20 * time.Microsecond
)

// The state is global because the scheduler is.
var (
	startTime = time.Now()
	// sliceEnd is a time.Duration since startTime.
	sliceEnd atomic.Int64
	// pauseMutex is held during a pause, and then releases the other callers one at a time.
	pauseMutex sync.Mutex
)

// Yield precedes each short step of long work. All callers share one time slice. When that has ended and no thread is
// idle, they pause until the requests that have arrived meanwhile have run. Hold no lock that a request needs.
func Yield() {
	if !hasSliceEnded() {
		return
	}
	pauseMutex.Lock()
	defer pauseMutex.Unlock()
	if !hasSliceEnded() {
		return
	}
	pauseStart := time.Since(startTime)
	if !hasIdleThread() {
		waitForNetworkPoll()
	}
	runtime.Gosched() // The caller may run on the thread that was polling the network. This wakes another.
	now := time.Since(startTime)
	sliceEnd.Store(int64(now + min(max((now-pauseStart)/pauseDivisor, minTimeSlice), maxTimeSlice)))
}

func hasSliceEnded() bool { return int64(time.Since(startTime)) >= sliceEnd.Load() }

func hasIdleThread() bool {
	samples := []metrics.Sample{
		{Name: "/sched/goroutines/running:goroutines"},
		{Name: "/sched/goroutines/runnable:goroutines"},
		{Name: "/sched/gomaxprocs:threads"},
	}
	metrics.Read(samples)
	return samples[0].Value.Uint64()+samples[1].Value.Uint64() < samples[2].Value.Uint64()
}

func waitForNetworkPoll() {
	timer, err := alarm.New()
	if err != nil {
		return // Without a free descriptor the work keeps the priority of a request.
	}
	defer timer.Close()
	timer.Sleep(alarmDelay)
}
