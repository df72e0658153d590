package arrival

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/host"
)

// PollInterval is how much too early a running process may date the input of an idle socket.
const PollInterval = 50 * time.Millisecond

// Monitor finds the sockets that hold no input, whatever their readers are doing. It has a goroutine and a descriptor
// only while it watches any. It is safe on any goroutine.
type Monitor struct {
	ReadClock func() host.Time
	// IsManual leaves the calls of Poll to a test.
	IsManual bool
	// polledAt is the start of the last complete Poll.
	polledAt atomic.Int64

	// mutex guards the remaining fields, and the id of each watch. set is nil while the goroutine does not run.
	mutex   sync.Mutex
	set     *readableSet
	watches map[uint64]*watch
	lastID  uint64
	// excluded holds the watches whose excludedAt is set.
	excluded []*watch
}

// watch is a socket's entry in a Monitor.
type watch struct {
	monitor *Monitor
	// id is 0 unless the watch is in Monitor.watches.
	id uint64
	// isWatched says that a Poll has found the socket empty, and that it is still in the set.
	isWatched atomic.Bool
	// excludedAt, unless 0, replaces Monitor.polledAt: the later polls have found input.
	excludedAt atomic.Int64
	// hasInput belongs to Poll.
	hasInput bool
}

// getEmptyTime returns a time that precedes the socket's unread input, or 0. Poll stores in the opposite order.
func (w *watch) getEmptyTime() host.Time {
	if !w.isWatched.Load() {
		return 0
	}
	polledAt := w.monitor.polledAt.Load()
	if excludedAt := w.excludedAt.Load(); excludedAt != 0 {
		return host.Time(excludedAt)
	}
	return host.Time(polledAt)
}

// addWatch does nothing if the kernel refuses. The socket's input then counts from its last read, which is safe.
func (m *Monitor) addWatch(w *watch, descriptor int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.set == nil {
		set, err := newReadableSet()
		if err != nil {
			return
		}
		m.set, m.watches = set, map[uint64]*watch{}
		if !m.IsManual {
			go m.runPolls()
		}
	}
	m.lastID++
	if m.set.addSocket(descriptor, m.lastID) == nil {
		w.id, m.watches[m.lastID] = m.lastID, w
		w.excludedAt.Store(1)
		m.excluded = append(m.excluded, w)
	}
}

func (m *Monitor) removeWatch(w *watch) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if w.id != 0 {
		w.isWatched.Store(false)
		m.set.removeSocket(w.id)
		delete(m.watches, w.id)
		w.id = 0
	}
}

func (m *Monitor) runPolls() {
	for isRunning := true; isRunning; isRunning = m.Poll() {
		time.Sleep(PollInterval)
	}
}

// Poll records the present time for each socket without input. It releases the set and returns false if none is left.
func (m *Monitor) Poll() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.watches) == 0 {
		if m.set != nil {
			m.set.close()
		}
		m.set, m.watches, m.excluded = nil, nil, nil
		return false
	}
	startedAt := m.ReadClock()
	ids, err := m.set.findReadable()
	if err != nil {
		return true
	}
	for _, id := range ids {
		if w := m.watches[id]; w != nil {
			w.hasInput = true
			if w.excludedAt.CompareAndSwap(0, m.polledAt.Load()) {
				m.excluded = append(m.excluded, w)
			}
		}
	}
	m.polledAt.Store(int64(max(startedAt, 1)))
	remaining := m.excluded[:0]
	for _, w := range m.excluded {
		if w.hasInput {
			w.hasInput, remaining = false, append(remaining, w)
		} else if w.id != 0 {
			w.excludedAt.Store(0)
			w.isWatched.Store(true)
		}
	}
	clear(m.excluded[len(remaining):])
	m.excluded = remaining
	return true
}
