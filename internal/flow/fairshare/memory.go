package fairshare

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
)

const (
	// MaxSmallReservationBytes is the largest reservation that never waits for a larger one.
	MaxSmallReservationBytes = 1 << 20
	// One part in smallShareDivisor of a Memory is for small reservations.
	smallShareDivisor = 8
)

// Memory bounds what a process allocates for work in progress. Work whose allocations grow with a request, a row or the
// catalog reserves them first. Waiting users take turns. A reservation above the limit is granted alone, so every request
// can run.
//
// Two rules keep each wait short: a holder waits for no client, and it waits for no second reservation. A reply that
// waits for its client belongs in a Pool, which can take it back. See journal/memory-reservation.md.
//
// It is safe for concurrent use. A nil Memory has no limit.
type Memory struct {
	// A slot of these is a byte.
	small, large Queue
	// grantedBytes is the sum of all grants and increases so far.
	grantedBytes atomic.Int64
}

// NewMemory returns a Memory of limitBytes.
func NewMemory(limitBytes int) *Memory {
	smallBytes := limitBytes / smallShareDivisor
	return &Memory{small: Queue{SlotCount: max(smallBytes, 1)}, large: Queue{SlotCount: max(limitBytes-smallBytes, 1)}}
}

// Reservation is a part of a Memory, or a position in its queue. One goroutine at a time may use it. Release and Shrink
// accept nil.
type Reservation struct {
	memory *Memory
	// queue is nil if the reservation has no limit, or is released.
	queue     *Queue
	byteCount int
	// element is nil unless the reservation is in the queue, or its holder has not yet learned of the grant.
	element *list.Element
}

func (m *Memory) newReservation(byteCount int) *Reservation {
	r := &Reservation{memory: m, byteCount: byteCount}
	switch {
	case m == nil:
	case byteCount <= MaxSmallReservationBytes:
		r.queue = &m.small
	default:
		r.queue = &m.large
	}
	return r
}

func (r *Reservation) getSlotCount() int { return min(r.byteCount, r.queue.SlotCount) }

// takeOrEnqueue reports whether r is granted. Otherwise wake runs at the grant, on any goroutine, and must not block.
func (r *Reservation) takeOrEnqueue(user string, wake func()) (isGranted bool) {
	if r.queue != nil {
		r.element = r.queue.takeSlotsOrEnqueue(Owner{User: user}, r.getSlotCount(), wake)
	}
	if r.element == nil {
		r.recordGrant()
	}
	return r.element == nil
}

func (r *Reservation) recordGrant() {
	if r.element = nil; r.memory != nil {
		r.memory.grantedBytes.Add(int64(r.byteCount))
	}
}

// Reserve waits for byteCount bytes on behalf of user, or returns ctx's error. Work that host.Host.Run has started must
// not call it: the simulator runs that inline, and the holders may need its worker. It uses a Reserver beforehand.
func (m *Memory) Reserve(ctx context.Context, user string, byteCount int) (*Reservation, error) {
	r, granted := m.newReservation(byteCount), make(chan struct{})
	if r.takeOrEnqueue(user, func() { close(granted) }) {
		return r, nil
	}
	select {
	case <-granted:
		r.recordGrant()
		return r, nil
	case <-ctx.Done():
		r.Release()
		return nil, ctx.Err()
	}
}

// TryReserve returns nil unless byteCount bytes are free, and no other reservation of that size class waits.
func (m *Memory) TryReserve(byteCount int) *Reservation {
	r := m.newReservation(byteCount)
	if r.queue != nil && !r.queue.tryTakeSlots(r.getSlotCount()) {
		return nil
	}
	r.recordGrant()
	return r
}

// GetReservedBytes returns the sum of the current reservations. One above the limit counts as the limit.
func (m *Memory) GetReservedBytes() (byteCount int) {
	for _, queue := range []*Queue{&m.small, &m.large} {
		queue.mutex.Lock()
		byteCount += queue.takenCount
		queue.mutex.Unlock()
	}
	return byteCount
}

// GetGrantedBytes returns the sum of all reservations so far.
func (m *Memory) GetGrantedBytes() int64 { return m.grantedBytes.Load() }

// IsGranted reports whether r is held. One of a Reserver is granted at once, or just before its callback.
func (r *Reservation) IsGranted() bool { return r.element == nil }

// TryGrow raises a granted reservation to byteCount, on the terms of TryReserve. If it fails, r is unchanged.
func (r *Reservation) TryGrow(byteCount int) bool {
	if byteCount <= r.byteCount || r.queue == nil {
		return true
	}
	grown := r.memory.newReservation(byteCount)
	addedCount := grown.getSlotCount()
	if grown.queue == r.queue {
		addedCount -= r.getSlotCount()
	}
	if addedCount > 0 && !grown.queue.tryTakeSlots(addedCount) {
		return false
	}
	if grown.queue != r.queue {
		r.Release()
	}
	r.memory.grantedBytes.Add(int64(byteCount - r.byteCount))
	*r = *grown
	return true
}

// Shrink lowers a granted reservation to byteCount.
func (r *Reservation) Shrink(byteCount int) {
	if r == nil || r.queue == nil || byteCount >= r.byteCount {
		return
	}
	previousCount := r.getSlotCount()
	r.byteCount = byteCount
	r.queue.releaseSlots(previousCount - r.getSlotCount())
}

// Release frees the bytes, or ends the wait for them. Further calls do nothing.
func (r *Reservation) Release() {
	if r == nil || r.queue == nil {
		return
	}
	if r.element == nil || !r.queue.cancelWait(r.element) {
		r.queue.releaseSlots(r.getSlotCount())
	}
	r.queue = nil
}

// Reserver reserves for a state machine, without blocking it. The order of its grants follows from the order of the
// calls, so it is deterministic where the machine and its work are the only users of Memory. A nil Reserver has no limit.
type Reserver struct {
	Memory *Memory
	// Wake, unless nil, follows a grant on any goroutine. It must not block, and must have the machine call RunGranted.
	Wake func()

	mutex      sync.Mutex
	callbacks  []func()
	hasGranted atomic.Bool
}

// Reserve returns a reservation that is granted, or that waits for the turn of user. In the second case, RunGranted calls
// onGrant once it is granted, unless it has been released by then.
func (s *Reserver) Reserve(user string, byteCount int, onGrant func()) *Reservation {
	if s == nil {
		return new(Reservation)
	}
	r := s.Memory.newReservation(byteCount)
	r.takeOrEnqueue(user, func() {
		s.addCallback(func() {
			if r.queue != nil {
				r.recordGrant()
				onGrant()
			}
		})
	})
	return r
}

// TryReserve is Memory.TryReserve.
func (s *Reserver) TryReserve(byteCount int) *Reservation {
	if s == nil {
		return new(Reservation)
	}
	return s.Memory.TryReserve(byteCount)
}

func (s *Reserver) addCallback(callback func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.callbacks = append(s.callbacks, callback)
	if !s.hasGranted.Swap(true) && s.Wake != nil {
		s.Wake()
	}
}

// HasGranted reports whether RunGranted has a callback to run.
func (s *Reserver) HasGranted() bool { return s != nil && s.hasGranted.Load() }

// RunGranted runs the callbacks of the reservations that were granted since its last call, in that order.
func (s *Reserver) RunGranted() {
	for s.HasGranted() {
		s.mutex.Lock()
		callbacks := s.callbacks
		s.callbacks = nil
		s.hasGranted.Store(false)
		s.mutex.Unlock()
		for _, callback := range callbacks {
			callback()
		}
	}
}
