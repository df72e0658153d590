package feed

import (
	"sync"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// Blocked consumers do not poll. Those of one table share a wait, and one goroutine checks each wait once per
// pollInterval, by asking the store where the table was last written. So the cost follows the number of tables, and
// not that of the consumers or of other tables' writes. The wait also records how far its table stayed idle, which
// saves its consumers from reading that part of the log when they wake.

// tableWait lasts until its table is written, the control state can name more epochs or tables, or
// checkLeader fails.
type tableWait struct {
	// table is nil for the consumers of all tables.
	table *api.TableID
	state *metadata.State
	// err is set before ended is closed, if the node cannot serve the wait.
	ended chan struct{}
	err   error
	// startIndex was applied when the wait began.
	startIndex uint64

	// waitSet.mutex guards these. The table has no write in (startIndex, idleThrough].
	idleThrough   api.Position
	consumerCount int
}

type waitSet struct {
	mutex sync.Mutex
	// waits is keyed by table name. checkWaits is scheduled exactly while it is not nil.
	waits map[string]*tableWait
	// isCheckingLeader is set while checkLeaderForWaits runs, which last ended at leaderCheckedAt.
	isCheckingLeader bool
	leaderCheckedAt  time.Time
}

func (s *waitSet) endWait(tableName string) {
	close(s.waits[tableName].ended)
	delete(s.waits, tableName)
}

// joinWait must precede the read whose empty result the consumer waits on. Call leaveWait afterwards.
func (f *Feed) joinWait(tableName string) *tableWait {
	set := &f.waitSet
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if set.waits == nil {
		set.waits = map[string]*tableWait{}
		time.AfterFunc(pollInterval, f.checkWaits)
	}
	wait := set.waits[tableName]
	if wait == nil {
		state, applied := f.cluster.GetState(), f.store.GetApplied()
		wait = &tableWait{
			table: findTableID(state, tableName), state: state, ended: make(chan struct{}),
			startIndex: applied.Index, idleThrough: applied,
		}
		set.waits[tableName] = wait
	}
	wait.consumerCount++
	return wait
}

// leaveWait returns wait's idleThrough.
func (f *Feed) leaveWait(wait *tableWait) api.Position {
	f.waitSet.mutex.Lock()
	defer f.waitSet.mutex.Unlock()
	wait.consumerCount--
	return wait.idleThrough
}

func (f *Feed) checkWaits() {
	set := &f.waitSet
	set.mutex.Lock()
	defer set.mutex.Unlock()
	state, applied := f.cluster.GetState(), f.store.GetApplied()
	for tableName, wait := range set.waits {
		hasNewNames := state.NextTable != wait.state.NextTable || len(state.History) != len(wait.state.History)
		if wait.consumerCount == 0 || hasNewNames || f.store.GetLastWriteIndex(wait.table) > wait.idleThrough.Index {
			set.endWait(tableName)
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

// findTableID returns nil, which selects all tables, unless state has a table called name.
func findTableID(state *metadata.State, name string) *api.TableID {
	if table := state.FindTable(name); table != nil {
		return &table.ID
	}
	return nil
}
