package replication

import (
	"math"
	"sort"
	"time"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/host"
)

const (
	maxFreshnessMarks = 1024
	// unknownAge exceeds every bound.
	unknownAge = time.Duration(math.MaxInt64)
)

// Freshness bounds the staleness of an applied state by the local clock.
type Freshness struct {
	// pending is ascending in time. Its indexes belong to the current epoch's log.
	pending deque.Deque[freshnessMark]
	// reached holds the latest marks that have been applied, ascending in time and index. Their entries have
	// committed, so their indexes mean the same on every node.
	reached deque.Deque[freshnessMark]
}

type freshnessMark struct {
	time  host.Time
	index uint64
}

// Add records that every write acknowledged before time is at or below index.
func (f *Freshness) Add(time host.Time, index uint64) {
	if time > max(getLastTime(&f.reached), getLastTime(&f.pending)) && f.pending.Len() < maxFreshnessMarks {
		f.pending.PushBack(freshnessMark{time, index})
	}
}

func getLastTime(marks *deque.Deque[freshnessMark]) host.Time {
	if marks.Len() == 0 {
		return 0
	}
	return marks.Back().time
}

// Advance consumes the marks that appliedIndex has reached.
func (f *Freshness) Advance(appliedIndex uint64) {
	for f.pending.Len() > 0 && f.pending.Front().index <= appliedIndex {
		mark := f.pending.PopFront()
		for f.reached.Len() > 0 && f.reached.Back().index >= mark.index {
			f.reached.PopBack()
		}
		f.reached.PushBack(mark)
		if f.reached.Len() > maxFreshnessMarks {
			f.reached.PopFront()
		}
	}
}

// EndEpoch discards the marks whose indexes a later epoch may reuse.
func (f *Freshness) EndEpoch() { f.pending.Clear() }

// FindAge returns a duration such that every write acknowledged earlier than that is at or below appliedIndex, which
// may be another node's.
func (f *Freshness) FindAge(now host.Time, appliedIndex uint64) time.Duration {
	count := sort.Search(f.reached.Len(), func(i int) bool { return f.reached.At(i).index > appliedIndex })
	if count == 0 {
		return unknownAge
	}
	return max(now-f.reached.At(count-1).time, 0)
}

// IsWithin reports whether every write acknowledged more than maxStaleness ago has been applied on this node.
func (f *Freshness) IsWithin(now, maxStaleness host.Time) bool {
	return IsAgeWithin(f.FindAge(now, math.MaxUint64), maxStaleness)
}

// IsAgeWithin compares a result of FindAge with a bound. It allows for a clock that runs an eighth slow.
func IsAgeWithin(age, maxStaleness time.Duration) bool { return age <= maxStaleness-maxStaleness/8 }
