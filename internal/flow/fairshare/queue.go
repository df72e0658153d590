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
	// takenCount equals SlotCount while anyone waits.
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

// takeTurn returns the first value, and makes it the last.
func (r *rotation[Key, Value]) takeTurn() *Value {
	first := r.order.Front()
	r.order.MoveToBack(first)
	return first.Value.(*Value)
}

type waiter struct {
	owner Owner
	// wake runs once isGranted is set, both under Queue.mutex.
	wake      func()
	isGranted bool
}

// Acquire waits for a slot, or returns ctx's error. Call release exactly once.
func (q *Queue) Acquire(ctx context.Context, owner Owner) (release func(), err error) {
	granted := make(chan struct{})
	if element := q.takeSlotOrEnqueue(owner, func() { close(granted) }); element != nil {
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
	element := q.takeSlotOrEnqueue(owner, endWait)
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

func (q *Queue) takeSlotOrEnqueue(owner Owner, wake func()) *list.Element {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.takenCount < q.SlotCount {
		q.takenCount++
		return nil
	}
	return q.users.getOrAdd(owner.User).getOrAdd(owner.Address).PushBack(&waiter{owner: owner, wake: wake})
}

// cancelWait returns false if the waiter has already been given a slot.
func (q *Queue) cancelWait(element *list.Element) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if element.Value.(*waiter).isGranted {
		return false
	}
	q.removeWaiter(element)
	return true
}

func (q *Queue) releaseSlot() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.users.order.Len() == 0 {
		q.takenCount--
		return
	}
	waiters := q.users.takeTurn().takeTurn()
	next := waiters.Front()
	if q.IsLIFO {
		next = waiters.Back()
	}
	q.removeWaiter(next)
	granted := next.Value.(*waiter)
	granted.isGranted = true
	granted.wake()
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
