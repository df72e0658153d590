package router

import (
	"context"
	"slices"
	"sync"

	"github.com/tervola/quorate/internal/base/dial"
)

// addressBook holds what the router knows about the nodes. It is safe for concurrent use.
type addressBook struct {
	// seeds are the addresses that the router was given.
	seeds []string
	// ctx ends the lookups of names.
	ctx context.Context

	mutex sync.Mutex
	// members holds the client addresses of the data nodes, once a node has listed them.
	members []string
	names   dial.Prefetcher
}

// setMembers also resolves every host name, because a failover dials nodes that have never been used.
func (b *addressBook) setMembers(addresses []string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.members = addresses
	b.names.SetAddresses(b.ctx, slices.Concat(b.seeds, addresses))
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
