package fairshare

import (
	"container/list"
	"context"
	"net/netip"
	"sync"
	"time"
)

// Queue is a semaphore whose waiting users take turns, as do the addresses of each user. It is safe for concurrent use.
type Queue struct {
	SlotCount int
	// MinHoldTime keeps each slot taken for at least that long, and so bounds the rate too.
	MinHoldTime time.Duration
	// IsLIFO gives an address's turn to its newest waiter instead of its oldest.
	IsLIFO bool

	mutex sync.Mutex
	// takenCount leaves too few slots for the next waiter, if there is one.
	takenCount int
	users      rotation[string, rotation[netip.Addr, list.List]]
}

// rotation is a map whose keys take turns.
type rotation[Key comparable, Value any] struct {
	order    list.List
	elements map[Key]*list.Element
}

// getOrAdd returns key's value. A new key gets the last turn.
func (r *rotation[Key, Value]) getOrAdd(key Key) *Value {
	if r.elements == nil {
		r.elements = map[Key]*list.Element{}
	}
	if r.elements[key] == nil {
		r.elements[key] = r.order.PushBack(new(Value))
	}
	return r.elements[key].Value.(*Value)
}

func (r *rotation[Key, Value]) remove(key Key) {
	r.order.Remove(r.elements[key])
	delete(r.elements, key)
}

func (r *rotation[Key, Value]) getFirst() *Value { return r.order.Front().Value.(*Value) }

func (r *rotation[Key, Value]) moveFirstToBack() { r.order.MoveToBack(r.order.Front()) }

type waiter struct {
	owner     Owner
	slotCount int
	// wake runs once isGranted is set, both under Queue.mutex.
	wake      func()
	isGranted bool
}

// Acquire waits for a slot, or returns ctx's error. Call release exactly once.
func (q *Queue) Acquire(ctx context.Context, owner Owner) (release func(), err error) {
	granted := make(chan struct{})
	if element := q.takeSlotsOrEnqueue(owner, 1, func() { close(granted) }); element != nil {
		select {
		case <-granted:
		case <-ctx.Done():
			if q.cancelWait(element) {
				return nil, ctx.Err()
			}
		}
	}
	return q.newRelease(), nil
}

// AcquireAsync is Acquire with a timeout, and needs no goroutine while it waits. It calls done on a new one.
func (q *Queue) AcquireAsync(ctx context.Context, owner Owner, timeout time.Duration, done func(func(), error)) {
	ctx, endWait := context.WithTimeout(ctx, timeout)
	element := q.takeSlotsOrEnqueue(owner, 1, endWait)
	if element == nil {
		endWait()
	}
	context.AfterFunc(ctx, func() {
		if element != nil && q.cancelWait(element) {
			done(nil, ctx.Err())
		} else {
			done(q.newRelease(), nil)
		}
	})
}

func (q *Queue) newRelease() func() {
	if q.MinHoldTime == 0 {
		return q.releaseSlot
	}
	earliestRelease := time.Now().Add(q.MinHoldTime)
	return func() {
		// In a synctest bubble, concurrent timers that are already due can crash Go 1.26's race detector.
		if remaining := time.Until(earliestRelease); remaining > 0 {
			time.AfterFunc(remaining, q.releaseSlot)
		} else {
			q.releaseSlot()
		}
	}
}

// takeSlotsOrEnqueue returns nil if it has taken the slots.
func (q *Queue) takeSlotsOrEnqueue(owner Owner, slotCount int, wake func()) *list.Element {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.takeSlotsLocked(slotCount) {
		return nil
	}
	return q.users.getOrAdd(owner.User).getOrAdd(owner.Address).PushBack(&waiter{owner: owner, slotCount: slotCount, wake: wake})
}

func (q *Queue) tryTakeSlots(slotCount int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.takeSlotsLocked(slotCount)
}

// takeSlotsLocked passes no waiter, so one that needs many slots does not starve.
func (q *Queue) takeSlotsLocked(slotCount int) bool {
	if q.users.order.Len() > 0 || q.takenCount+slotCount > q.SlotCount {
		return false
	}
	q.takenCount += slotCount
	return true
}

// cancelWait returns false if the waiter has already been given its slots.
func (q *Queue) cancelWait(element *list.Element) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if element.Value.(*waiter).isGranted {
		return false
	}
	q.removeWaiter(element)
	q.grantSlots()
	return true
}

func (q *Queue) releaseSlot() { q.releaseSlots(1) }

func (q *Queue) releaseSlots(slotCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.takenCount -= slotCount
	q.grantSlots()
}

// grantSlots serves the waiters in turn, until the free slots do not suffice for the next one.
func (q *Queue) grantSlots() {
	for q.users.order.Len() > 0 {
		waiters := q.users.getFirst().getFirst()
		next := waiters.Front()
		if q.IsLIFO {
			next = waiters.Back()
		}
		granted := next.Value.(*waiter)
		if q.takenCount+granted.slotCount > q.SlotCount {
			return
		}
		q.users.getFirst().moveFirstToBack()
		q.users.moveFirstToBack()
		q.removeWaiter(next)
		q.takenCount += granted.slotCount
		granted.isGranted = true
		granted.wake()
	}
}

func (q *Queue) removeWaiter(element *list.Element) {
	owner := element.Value.(*waiter).owner
	addresses := q.users.getOrAdd(owner.User)
	waiters := addresses.getOrAdd(owner.Address)
	waiters.Remove(element)
	if waiters.Len() == 0 {
		addresses.remove(owner.Address)
	}
	if addresses.order.Len() == 0 {
		q.users.remove(owner.User)
	}
}
