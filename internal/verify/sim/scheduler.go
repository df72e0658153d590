package sim

import (
	"container/heap"
	"math"
	"math/rand/v2"
	"time"
)

// maxPendingEventCount ends an endless loop of sends before it exhausts the memory.
const maxPendingEventCount = 1 << 20

// scheduler runs actions in order of simulated time, and actions with one time in order of scheduling.
type scheduler struct {
	// now is the true time, which no node can read.
	now            time.Duration
	events         eventHeap
	scheduledCount uint64
}

type event struct {
	at       time.Duration
	sequence uint64
	action   func()
}

type eventHeap []*event

func (h *eventHeap) Len() int      { return len(*h) }
func (h *eventHeap) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *eventHeap) Push(x any)    { *h = append(*h, x.(*event)) }

func (h *eventHeap) Less(i, j int) bool {
	left, right := (*h)[i], (*h)[j]
	return left.at < right.at || (left.at == right.at && left.sequence < right.sequence)
}

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func (s *scheduler) schedule(delay time.Duration, action func()) {
	if len(s.events) >= maxPendingEventCount {
		panic("too many pending events: a state machine does not return")
	}
	s.scheduledCount++
	heap.Push(&s.events, &event{s.now + delay, s.scheduledCount, action})
}

// runNextEvent runs one action. If none is due by limit, it advances the time to limit and returns false.
func (s *scheduler) runNextEvent(limit time.Duration) bool {
	if len(s.events) == 0 || s.events[0].at > limit {
		s.now = limit
		return false
	}
	next := heap.Pop(&s.events).(*event)
	s.now = next.at
	next.action()
	return true
}

// randomSource is the only source of randomness in a simulation.
type randomSource struct{ *rand.Rand }

func newRandomSource(seed uint64) randomSource { return randomSource{rand.New(rand.NewPCG(seed, 1))} }

func (r randomSource) drawBool(probability float64) bool { return r.Float64() < probability }

// drawDuration is uniform in [low, high].
func (r randomSource) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(r.Int64N(int64(high-low)+1))
}

// drawLogDuration is log-uniform in [low, high], so that each order of magnitude is equally likely.
func (r randomSource) drawLogDuration(low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), r.Float64()))
}

func drawElement[T any](r randomSource, elements ...T) T { return elements[r.IntN(len(elements))] }
