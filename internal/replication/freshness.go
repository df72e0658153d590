package replication

import (
	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/host"
)

const maxFreshnessMarks = 1024

// Freshness bounds the staleness of the applied state with the local clock alone.
type Freshness struct {
	freshAt host.Time
	// marks is ascending in time. Its indexes belong to the current epoch's log.
	marks deque.Deque[freshnessMark]
}

type freshnessMark struct {
	time  host.Time
	index uint64
}

// Add records that every write acknowledged before time is at or below index.
func (f *Freshness) Add(time host.Time, index uint64) {
	if time > f.freshAt && f.marks.Len() < maxFreshnessMarks && (f.marks.Len() == 0 || time > f.marks.Back().time) {
		f.marks.PushBack(freshnessMark{time, index})
	}
}

// Advance consumes the marks that appliedIndex has reached.
func (f *Freshness) Advance(appliedIndex uint64) {
	for f.marks.Len() > 0 && f.marks.Front().index <= appliedIndex {
		f.freshAt = f.marks.PopFront().time
	}
}

// EndEpoch discards the marks whose indexes a later epoch may reuse.
func (f *Freshness) EndEpoch() { f.marks.Clear() }

// IsWithin reports whether every write acknowledged more than maxStaleness ago has been applied.
// It allows for a local clock that runs an eighth slow.
func (f *Freshness) IsWithin(now, maxStaleness host.Time) bool {
	return f.freshAt != 0 && now-f.freshAt <= maxStaleness-maxStaleness/8
}
