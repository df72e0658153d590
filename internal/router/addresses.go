package router

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// avoidanceTimeout keeps the pools from returning to a node that lags again and again.
const avoidanceTimeout = 20 * time.Second

// addressBook holds what all pools know about the nodes. It is safe for concurrent use.
type addressBook struct {
	// seeds are the addresses that the router was given.
	seeds []string

	mutex sync.Mutex
	// members holds the client addresses of the data nodes, once a node has listed them.
	members []string
	// avoidedUntil is by node name.
	avoidedUntil map[string]time.Time
}

func (b *addressBook) setMembers(addresses []string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.members = addresses
}

func (b *addressBook) listMembers() []string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.members
}

// listAddresses returns every address to try. The seeds remain, since the members' may be unreachable from here.
func (b *addressBook) listAddresses() []string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(b.seeds, b.members))))
}

func (b *addressBook) getNodeCount() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.members) == 0 {
		return len(b.seeds)
	}
	return len(b.members)
}

func (b *addressBook) avoidNode(name string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	maps.DeleteFunc(b.avoidedUntil, func(_ string, until time.Time) bool { return until.Before(now) })
	b.avoidedUntil[name] = now.Add(avoidanceTimeout)
}

func (b *addressBook) isAvoided(name string) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return time.Now().Before(b.avoidedUntil[name])
}
