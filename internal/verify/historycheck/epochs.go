package historycheck

import (
	"math"
	"sync"
	"time"

	"github.com/tervola/quorate/internal/api"
)

// epochSpan says what the receipts of one epoch prove about it.
type epochSpan struct {
	// The epoch had started at startedBy, and had not ended at activeAt. Both are 0 without evidence.
	startedBy, activeAt time.Duration
	// leader is named by a receipt that cannot have been inherited. It is valid if hasLeader is set.
	leader    uint8
	hasLeader bool
}

// epochSpans is keyed by epoch, which is large in a restored cluster. An epoch without receipts is absent.
type epochSpans map[uint64]epochSpan

func readEpochSpans(directory string, environment *Environment) (spans epochSpans, err error) {
	spans = epochSpans{}
	var mutex sync.Mutex
	err = visitShards(func(shard int) error {
		return readBatches(directory, shard, func(batch []Record) {
			mutex.Lock()
			defer mutex.Unlock()
			for i := range batch {
				if r := &batch[i]; r.Kind.IsWrite() && r.Result == OK {
					span := spans[r.Position.Epoch]
					span.addReceipt(r, environment.mayBeInherited(r))
					spans[r.Position.Epoch] = span
				}
			}
		})
	})
	return spans, err
}

func (s *epochSpan) addReceipt(r *Record, mayBeInherited bool) {
	if s.startedBy == 0 || r.End < s.startedBy {
		s.startedBy = r.End
	}
	if r.Attempt == 0 {
		s.activeAt = max(s.activeAt, r.Start)
	}
	if !mayBeInherited {
		s.leader = r.Leader
		s.hasLeader = true
	}
}

func (s epochSpans) getSpan(epoch uint64) epochSpan { return s[epoch] }

// findEpochRange bounds the epochs that were current between start and end.
func (s epochSpans) findEpochRange(start, end time.Duration) (first, last uint64) {
	last = math.MaxUint64
	for epoch, span := range s {
		if span.startedBy != 0 && span.startedBy < start {
			first = max(first, epoch)
		}
		if span.activeAt > end {
			last = min(last, epoch)
		}
	}
	return first, last
}

// mayHaveLed reports whether node can be the leader of an epoch in [first, last].
func (s epochSpans) mayHaveLed(node uint8, first, last uint64) bool {
	for epoch := s.resolveSkip(first); epoch <= last; epoch = s.resolveSkip(epoch + 1) {
		if span := s.getSpan(epoch); !span.hasLeader || span.leader == node {
			return true
		}
	}
	return false
}

// resolveSkip returns the epoch with receipts that has replaced epoch after a restart, or else epoch itself.
func (s epochSpans) resolveSkip(epoch uint64) uint64 {
	next := uint64(math.MaxUint64)
	for known := range s {
		if known >= epoch {
			next = min(next, known)
		}
	}
	if next != math.MaxUint64 && api.CountElections(epoch, next) == 0 {
		return next
	}
	return epoch
}
