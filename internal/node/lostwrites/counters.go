package lostwrites

import (
	"sync"

	"github.com/tervola/quorate/internal/api"
)

// maxCounterConflictCount changes of a newer counter between the attempts of a write show that clients are adding to it.
const maxCounterConflictCount = 2

// counterTracker finds the busy counters of a page. It compares the versions that the attempts read, because a conflict
// names only the first guard that fails. The zero value is empty.
type counterTracker struct {
	mutex  sync.Mutex
	byHash map[uint64]trackedCounter
}

type trackedCounter struct {
	// The last plan for the write at lost has read version.
	lost, version api.Position
	conflictCount int
}

// recordVersion returns how often the counter with hash has changed between two plans of one write.
func (t *counterTracker) recordVersion(hash uint64, lost, version api.Position) (conflictCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.byHash[hash]
	if conflictCount = previous.conflictCount; previous.lost == lost && previous.version != version {
		conflictCount++
	}
	if t.byHash == nil {
		t.byHash = map[uint64]trackedCounter{}
	}
	t.byHash[hash] = trackedCounter{lost, version, conflictCount}
	return conflictCount
}
