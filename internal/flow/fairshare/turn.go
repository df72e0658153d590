package fairshare

import (
	"context"
	"sync"
	"sync/atomic"
)

// UserQueue is a Queue for slots that may be held for long. One user gets only a part of them, so another
// finds one free. It is safe for concurrent use.
type UserQueue struct {
	userSlotCount int
	shared        Queue

	mutex sync.Mutex
	// users has an entry for each user who holds or awaits a slot.
	users map[string]*userSlots
}

type userSlots struct {
	Queue
	// referenceCount is guarded by UserQueue.mutex.
	referenceCount int
}

// NewUserQueue returns a queue of slotCount slots, of which each user gets at most userSlotCount.
func NewUserQueue(slotCount, userSlotCount int) *UserQueue {
	return &UserQueue{userSlotCount: userSlotCount, shared: Queue{SlotCount: slotCount}, users: map[string]*userSlots{}}
}

// Acquire waits for a slot, or returns ctx's error. Call release exactly once.
func (q *UserQueue) Acquire(ctx context.Context, owner Owner) (release func(), err error) {
	releaseOwn, err := q.addReferences(owner.User, 1).Acquire(ctx, owner)
	if err != nil {
		q.addReferences(owner.User, -1)
		return nil, err
	}
	releaseUser := func() {
		releaseOwn()
		q.addReferences(owner.User, -1)
	}
	releaseShared, err := q.shared.Acquire(ctx, owner)
	if err != nil {
		releaseUser()
		return nil, err
	}
	return func() {
		releaseShared()
		releaseUser()
	}, nil
}

func (q *UserQueue) addReferences(user string, count int) *userSlots {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	slots := q.users[user]
	if slots == nil {
		slots = &userSlots{Queue: Queue{SlotCount: q.userSlotCount}}
		q.users[user] = slots
	}
	slots.referenceCount += count
	if slots.referenceCount == 0 {
		delete(q.users, user)
	}
	return slots
}

// HasWaiters reports whether a request of user waits for one of the user's own slots.
func (q *UserQueue) HasWaiters(user string) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	slots := q.users[user]
	return slots != nil && slots.referenceCount > q.userSlotCount
}

// Turn is a slot that a request takes only once its reply turns out to be large. The code that produces the reply takes
// it, and the code that sends the reply releases it. Only one goroutine at a time may call Take.
type Turn struct {
	// queue is nil for a request without a limit.
	queue *UserQueue
	// BacklogQueue, unless nil, replaces queue while IsBacklog is set. That is for a request which may hold its slot for long,
	// and must not delay the others by that.
	BacklogQueue *UserQueue
	IsBacklog    bool
	slot         atomic.Pointer[turnSlot]
}

type turnSlot struct {
	queue   *UserQueue
	release func()
}

type turnKey struct{}

// WithTurn returns a context for a request that may take a slot of queue.
func WithTurn(ctx context.Context, queue *UserQueue) (context.Context, *Turn) {
	turn := &Turn{queue: queue}
	return context.WithValue(ctx, turnKey{}, turn), turn
}

// GetTurn returns the turn of WithTurn, or else a new one that never waits.
func GetTurn(ctx context.Context) *Turn {
	if turn, exists := ctx.Value(turnKey{}).(*Turn); exists {
		return turn
	}
	return new(Turn)
}

// Take waits for a slot on behalf of ctx's owner, unless the turn has one.
func (t *Turn) Take(ctx context.Context) (err error) {
	if t.IsTaken() {
		return nil
	}
	queue, release := t.queue, func() {}
	if t.IsBacklog && t.BacklogQueue != nil {
		queue = t.BacklogQueue
	}
	if queue != nil {
		release, err = queue.Acquire(ctx, GetOwner(ctx))
	}
	if err == nil {
		t.slot.Store(&turnSlot{queue, release})
	}
	return err
}

// IsTaken reports whether the turn has a slot.
func (t *Turn) IsTaken() bool { return t.slot.Load() != nil }

// HasWaiters reports whether the turn has a slot of a kind for which another request of user waits.
func (t *Turn) HasWaiters(user string) bool {
	slot := t.slot.Load()
	return slot != nil && slot.queue != nil && slot.queue.HasWaiters(user)
}

// Release frees the slot, if the turn has one.
func (t *Turn) Release() {
	if slot := t.slot.Swap(nil); slot != nil {
		slot.release()
	}
}
