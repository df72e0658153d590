package kvstore

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// compactionScheduler implements pebble.CompactionScheduler and pebble.CompactionGrantHandle. It applies the
// same concurrency limit as Pebble's default scheduler, but grants nothing before start is called:
// pebble.Open waits for every compaction that begins while it runs, which can take tens of seconds.
type compactionScheduler struct {
	db           pebble.DBForCompaction
	runningCount atomic.Int64
	// wakeup holds at most one signal. While db has a waiting compaction, a signal is pending or being
	// handled, or runningCount is positive and Done will send one.
	wakeup  chan struct{}
	stopped chan struct{}
	granter sync.WaitGroup
}

func newCompactionScheduler() *compactionScheduler {
	return &compactionScheduler{wakeup: make(chan struct{}, 1), stopped: make(chan struct{})}
}

// start begins to grant compactions, including one that was requested during pebble.Open.
func (s *compactionScheduler) start() {
	s.granter.Go(func() {
		for {
			select {
			case <-s.stopped:
				return
			case <-s.wakeup:
				for s.runningCount.Load() < int64(s.db.GetAllowedWithoutPermission()) && s.db.Schedule(s) {
					s.runningCount.Add(1)
				}
			}
		}
	})
}

func (s *compactionScheduler) wakeGranter() {
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
}

// Register implements pebble.CompactionScheduler.
func (s *compactionScheduler) Register(_ int, db pebble.DBForCompaction) { s.db = db }

// Unregister implements pebble.CompactionScheduler. No call to db follows its return.
func (s *compactionScheduler) Unregister() {
	close(s.stopped)
	s.granter.Wait()
}

// TrySchedule implements pebble.CompactionScheduler. It always refuses, so Pebble keeps the compaction
// waiting until the granter calls Schedule.
func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.wakeGranter()
	return false, nil
}

// UpdateGetAllowedWithoutPermission implements pebble.CompactionScheduler.
func (s *compactionScheduler) UpdateGetAllowedWithoutPermission() { s.wakeGranter() }

// Done implements pebble.CompactionGrantHandle.
func (s *compactionScheduler) Done() {
	s.runningCount.Add(-1)
	s.wakeGranter()
}

// Started implements pebble.CompactionGrantHandle.
func (*compactionScheduler) Started() {}

// MeasureCPU implements pebble.CompactionGrantHandle.
func (*compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind) {}

// CumulativeStats implements pebble.CompactionGrantHandle.
func (*compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
