package fairshare

import (
	"cmp"
	"container/list"
	"sync"
	"time"
)

// retryInterval paces Hold.Resize while it waits for a hold to reach MinAge.
const retryInterval = 2 * time.Millisecond

// Pool bounds a resource that can be taken back, such as the buffer of an incomplete command. When it is full, it
// revokes the oldest hold of the largest user's largest address. A client that makes progress releases its hold soon,
// so it is not the oldest even if it shares its user and address with one that stalls.
//
// It is safe for concurrent use.
type Pool struct {
	Limit int
	// MinAge protects a hold from owners that are as large as its own. Otherwise, under overload, none might finish.
	MinAge time.Duration

	mutex sync.Mutex
	held  ownerTotals
	// holds lists each owner's *Hold values, oldest first. No list is empty.
	holds map[Owner]*list.List
}

// Hold is one client's part of a Pool. Set the exported fields before the first use.
type Hold struct {
	Pool *Pool
	// Revoke runs on a new goroutine after the pool has taken the hold back. It must free the resource promptly.
	Revoke func()

	// Pool.mutex guards these fields. element is nil exactly while amount is 0.
	owner     Owner
	amount    int
	element   *list.Element
	startTime time.Time
	isRevoked bool
}

// Resize is TryResize, but waits while only Pool.MinAge prevents it.
func (h *Hold) Resize(owner Owner, amount int) bool {
	for {
		isGranted, canRetry := h.resize(owner, amount)
		if !canRetry {
			return isGranted
		}
		time.Sleep(retryInterval)
	}
}

// TryResize sets the amount, and revokes other holds to make room. It fails, without a change, if this hold is the one
// to give way or has been revoked. owner applies if the hold was empty, which also restarts its age.
func (h *Hold) TryResize(owner Owner, amount int) bool {
	isGranted, _ := h.resize(owner, amount)
	return isGranted
}

// Release empties the hold, and reports whether it was never revoked.
func (h *Hold) Release() bool { return h.TryResize(Owner{}, 0) }

func (h *Hold) resize(owner Owner, amount int) (isGranted, canRetry bool) {
	p := h.Pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if h.isRevoked {
		return false, false
	}
	previous := h.amount
	if previous == 0 {
		h.owner = owner
	}
	p.setAmount(h, amount)
	for amount > previous && p.held.total > p.Limit {
		victim := p.findVictim()
		isProtected := p.compareOwners(victim.owner, h.owner) <= 0 && time.Since(victim.startTime) < p.MinAge
		if victim == h || isProtected {
			p.setAmount(h, previous)
			return false, victim != h
		}
		p.revokeHold(victim)
	}
	return true, false
}

// GetTotal returns the amount that all owners hold.
func (p *Pool) GetTotal() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.held.total
}

// RevokeExcess revokes one hold if those that are at least minAge old exceed keptAmount, and reports whether it has.
func (p *Pool) RevokeExcess(keptAmount int, minAge time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	latestStart := time.Now().Add(-minAge)
	if p.held.total <= keptAmount || (minAge > 0 && p.sumOldHolds(latestStart, keptAmount+1) <= keptAmount) {
		return false
	}
	victim := p.findVictim()
	if victim.startTime.After(latestStart) {
		return false
	}
	p.revokeHold(victim)
	return true
}

// sumOldHolds sums the holds that began at or before latestStart, up to maxAmount.
func (p *Pool) sumOldHolds(latestStart time.Time, maxAmount int) (amount int) {
	for _, holds := range p.holds {
		for element := holds.Front(); element != nil && amount < maxAmount; element = element.Next() {
			if element.Value.(*Hold).startTime.After(latestStart) {
				break
			}
			amount += element.Value.(*Hold).amount
		}
	}
	return amount
}

func (p *Pool) revokeHold(h *Hold) {
	p.setAmount(h, 0)
	h.isRevoked = true
	go h.Revoke()
}

func (p *Pool) setAmount(h *Hold, amount int) {
	if amount == h.amount {
		return
	}
	p.held.add(h.owner, amount-h.amount)
	h.amount = amount
	if p.holds == nil {
		p.holds = map[Owner]*list.List{}
	}
	holds := p.holds[h.owner]
	switch {
	case amount == 0:
		holds.Remove(h.element)
		h.element = nil
		if holds.Len() == 0 {
			delete(p.holds, h.owner)
		}
	case h.element == nil:
		if holds == nil {
			holds = list.New()
			p.holds[h.owner] = holds
		}
		h.element = holds.PushBack(h)
		h.startTime = time.Now()
	}
}

// findVictim visits every owner, but runs only while the pool is full.
func (p *Pool) findVictim() (victim *Hold) {
	for _, holds := range p.holds {
		oldest := holds.Front().Value.(*Hold)
		if victim == nil ||
			cmp.Or(p.compareOwners(oldest.owner, victim.owner), victim.startTime.Compare(oldest.startTime)) > 0 {
			victim = oldest
		}
	}
	return victim
}

// compareOwners is positive if a is the larger.
func (p *Pool) compareOwners(a, b Owner) int {
	return cmp.Or(p.held.byUser[a.User]-p.held.byUser[b.User], p.held.byOwner[a]-p.held.byOwner[b])
}
