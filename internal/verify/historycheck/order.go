package historycheck

import (
	"math"
	"sync"
	"time"

	"github.com/tervola/quorate/internal/api"
)

const (
	maxBucketCount = 1 << 22
	minBucketWidth = 50 * time.Microsecond
)

// endOfLog follows every position.
var endOfLog = api.Position{Epoch: math.MaxUint64}

// realTimeOrder checks, across all items, that the log order agrees with real time. Each operation must
// be serialized at or after one position and before another. A serial order that respects real time
// exists exactly if no operation must precede a position that was reached before it started.
//
// Time is divided into buckets to bound memory. Operations in one bucket count as concurrent.
type realTimeOrder struct {
	mutex       sync.Mutex
	bucketWidth time.Duration
	// reached holds the highest lower bound of the operations that ended in each bucket, and limits the
	// lowest upper bound of those that started in it.
	reached, limits []bound
}

// bound is unset if id is 0.
type bound struct {
	position api.Position
	id       uint64
}

func newRealTimeOrder(duration time.Duration) *realTimeOrder {
	width := max(minBucketWidth, duration/maxBucketCount)
	return &realTimeOrder{
		bucketWidth: width, reached: make([]bound, duration/width+1), limits: make([]bound, duration/width+1),
	}
}

// addEnd states that operation id, which ended at end, is serialized at or after position.
func (o *realTimeOrder) addEnd(id uint64, end time.Duration, position api.Position) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if bucket := &o.reached[end/o.bucketWidth]; bucket.position.Less(position) {
		*bucket = bound{position, id}
	}
}

// addStart states that whatever ended before start is serialized before position.
func (o *realTimeOrder) addStart(id uint64, start time.Duration, position api.Position) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if bucket := &o.limits[max(0, start)/o.bucketWidth]; bucket.id == 0 || position.Less(bucket.position) {
		*bucket = bound{position, id}
	}
}

func (o *realTimeOrder) checkOrder(report *Report) {
	var reached bound
	for i, limit := range o.limits {
		if limit.id != 0 {
			report.expect(Serializable, reached.position.Less(limit.position),
				"operation %d started at %v and is serialized no later than %v, but operation %d had already ended at position %v",
				limit.id, time.Duration(i)*o.bucketWidth, limit.position, reached.id, reached.position)
		}
		if reached.position.Less(o.reached[i].position) {
			reached = o.reached[i]
		}
	}
}
