package fairshare

import "sync"

// A connection must leave connectionWeight times its own amount free, but at most Limit / connectionDivisor.
const connectionWeight, connectionDivisor = 16, 32

// Budget bounds a resource that cannot be taken back. An owner must leave free a fraction of what its user holds, and
// the same fraction of what it holds from its address. So other users, and then the same user's other addresses, still
// find room when it is refused. This is the dynamic threshold of shared-memory switches (Choudhury and Hahne).
//
// It is safe for concurrent use.
type Budget struct {
	Limit int
	// HeadroomDivisor is the inverse of that fraction.
	HeadroomDivisor int

	mutex sync.Mutex
	held  ownerTotals
}

// TryAcquire reports whether owner got amount. connectionAmount is what the requesting connection already holds,
// which distinguishes clients that share a user and an address.
func (b *Budget) TryAcquire(owner Owner, amount, connectionAmount int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	headroom := (b.held.byUser[owner.User] + b.held.byOwner[owner]) / b.HeadroomDivisor
	headroom += min(connectionAmount*connectionWeight, b.Limit/connectionDivisor)
	if b.held.total+amount+headroom > b.Limit {
		return false
	}
	b.held.add(owner, amount)
	return true
}

// Release returns what TryAcquire gave.
func (b *Budget) Release(owner Owner, amount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.held.add(owner, -amount)
}

// GetTotal returns the amount that all owners hold.
func (b *Budget) GetTotal() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.held.total
}

// GetUserTotal returns the amount that user holds.
func (b *Budget) GetUserTotal(user string) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.held.byUser[user]
}
