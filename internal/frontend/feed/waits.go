package feed

import (
	"slices"
	"sync"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// Blocked consumers do not poll. Those of one table and partition share a wait, and one goroutine checks each wait once
// per pollInterval, by asking the store where the table was last written. Only for the partitions of a written table
// does it look at the log, once for all of them. So a consumer wakes only for a change of its own. The wait also records
// how far it stayed idle, which saves its consumers from reading that part of the log when they wake.

type waitKey struct {
	// table is empty for every table.
	table      string
	partitions api.PartitionSet
}

// changeWait lasts until its key selects a write, the control state can name more epochs or tables, or
// checkLeader fails.
type changeWait struct {
	// table is nil for the consumers of all tables.
	table *api.TableID
	state *metadata.State
	// Before ended is closed, endedAt gets the applied position, or err why the node cannot serve the wait.
	ended   chan struct{}
	endedAt api.Position
	err     error
	// startIndex was applied when the wait began.
	startIndex uint64

	// waitSet.mutex guards these. The key selects no write in (startIndex, idleThrough].
	idleThrough   api.Position
	consumerCount int
}

type waitSet struct {
	mutex sync.Mutex
	// checkWaits is scheduled or running exactly while waits is not nil.
	waits map[waitKey]*changeWait
	// isCheckingLeader is set while checkLeaderForWaits runs, which last ended at leaderCheckedAt.
	isCheckingLeader bool
	leaderCheckedAt  time.Time
}

func (s *waitSet) endWait(key waitKey) {
	close(s.waits[key].ended)
	delete(s.waits, key)
}

// joinWait must precede the read whose empty result the consumer waits on. Call leaveWait afterwards.
func (f *Feed) joinWait(key waitKey) *changeWait {
	set := &f.waitSet
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if set.waits == nil {
		set.waits = map[waitKey]*changeWait{}
		f.cache.recordUse()
		time.AfterFunc(pollInterval, f.checkWaits)
	}
	wait := set.waits[key]
	if wait == nil {
		tables, applied := f.getTables(), f.store.GetApplied()
		wait = &changeWait{
			table: tables.findTableID(key.table), state: tables.State, ended: make(chan struct{}),
			startIndex: applied.Index, idleThrough: applied,
		}
		set.waits[key] = wait
	}
	wait.consumerCount++
	return wait
}

// leaveWait returns wait's idleThrough.
func (f *Feed) leaveWait(wait *changeWait) api.Position {
	select {
	case <-wait.ended:
		return wait.idleThrough // Nothing changes it any more, and checkWaits may still hold the mutex.
	default:
	}
	f.waitSet.mutex.Lock()
	defer f.waitSet.mutex.Unlock()
	wait.consumerCount--
	return wait.idleThrough
}

func (f *Feed) checkWaits() {
	f.cache.recordUse()
	state, applied := f.getTables().State, f.store.GetApplied()
	chunks := f.loadLiveChunks(f.findUncheckedIndex(applied.Index), applied.Index)
	set := &f.waitSet
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for key, wait := range set.waits {
		if wait.idleThrough.Index > applied.Index && wait.idleThrough.Index <= f.store.GetApplied().Index {
			continue // It has begun during this check.
		}
		hasNewNames := state.NextTable != wait.state.NextTable || len(state.History) != len(wait.state.History)
		mayHaveWrite := applied != wait.idleThrough && f.isTableWritten(wait) &&
			(key.partitions.First.Count == 0 || !wait.isIdleIn(chunks, key.partitions, applied.Index))
		if wait.consumerCount == 0 || hasNewNames || mayHaveWrite {
			wait.endedAt = applied
			set.endWait(key)
		} else {
			wait.idleThrough = applied
		}
	}
	if len(set.waits) == 0 {
		set.waits = nil
		return
	}
	time.AfterFunc(pollInterval, f.checkWaits)
	if !set.isCheckingLeader && time.Since(set.leaderCheckedAt) >= leaderCheckInterval {
		set.isCheckingLeader = true
		go f.checkLeaderForWaits()
	}
}

func (f *Feed) isTableWritten(wait *changeWait) bool {
	return f.store.GetLastWriteIndex(wait.table) > wait.idleThrough.Index
}

// findUncheckedIndex returns the lowest idleThrough of the partitions of written tables, and at most appliedIndex.
func (f *Feed) findUncheckedIndex(appliedIndex uint64) uint64 {
	f.waitSet.mutex.Lock()
	defer f.waitSet.mutex.Unlock()
	index := appliedIndex
	for key, wait := range f.waitSet.waits {
		if key.partitions.First.Count > 0 && wait.idleThrough.Index < index && f.isTableWritten(wait) {
			index = wait.idleThrough.Index
		}
	}
	return index
}

// loadLiveChunks returns consecutive chunks for (afterIndex, lastIndex], or nil if the live tier cannot supply them. The
// consumers then wake, and get any error from their own reads.
func (f *Feed) loadLiveChunks(afterIndex, lastIndex uint64) (chunks []*chunk) {
	for byteCount := 0; afterIndex < lastIndex; {
		loaded, indexTier := f.cache.findChunks(afterIndex + 1)
		if loaded == nil && indexTier == tierLive {
			loaded, _ = f.readLiveChunk(afterIndex + 1)
		}
		if loaded == nil || byteCount > f.cache.maxBytes/4 {
			return nil
		}
		chunks = append(chunks, loaded...)
		for _, c := range loaded {
			afterIndex, byteCount = c.last.Index, byteCount+c.byteCount
		}
	}
	return chunks
}

// isIdleIn reports whether chunks, which end at or after lastIndex, prove that w's table has no write in partitions from
// idleThrough to lastIndex.
func (w *changeWait) isIdleIn(chunks []*chunk, partitions api.PartitionSet, lastIndex uint64) bool {
	afterIndex := w.idleThrough.Index
	if afterIndex == lastIndex {
		return true
	}
	isSelected := func(reference writeReference) bool { return partitions.ContainsHash(reference.keyHash) }
	hasWrite := func(c *chunk) bool {
		return c.last.Index > afterIndex && slices.ContainsFunc(c.listReferences(w.table, afterIndex, lastIndex), isSelected)
	}
	return len(chunks) > 0 && chunks[0].firstIndex <= afterIndex+1 && !slices.ContainsFunc(chunks, hasWrite)
}
