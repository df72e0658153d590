// Package fairshare divides a node's limited resources between its clients, so that whoever exhausts one is the one
// who is refused or delayed. Shares are by user, and within a user by address.
//
// A fixed quota per user would not do: the main workload is one user, who may need nearly everything. So a client
// pays nothing until a resource is scarce, and what happens then depends on the kind of resource:
//
//	Budget  cannot be taken back   the more an owner holds, the earlier it is refused
//	Pool    can be taken back      the largest owner loses its oldest hold
//	Queue   is time on a core      owners take turns
//	Memory  is held during work    users take turns, before they allocate
//
// See journal/client-limits.md.
package fairshare

import (
	"context"
	"net/netip"
)

// Owner identifies a client. Before authentication, User may name a class of clients instead.
type Owner struct {
	User    string
	Address netip.Addr
}

// ParseAddress returns the IP address in "host:port", or else the zero address.
func ParseAddress(hostAndPort string) netip.Addr {
	parsed, _ := netip.ParseAddrPort(hostAndPort)
	return parsed.Addr().Unmap()
}

type ownerKey struct{}

// WithOwner returns a context for work that is done for owner.
func WithOwner(ctx context.Context, owner Owner) context.Context {
	return context.WithValue(ctx, ownerKey{}, owner)
}

// GetOwner returns the owner of WithOwner, or else the zero Owner.
func GetOwner(ctx context.Context) Owner {
	owner, _ := ctx.Value(ownerKey{}).(Owner)
	return owner
}

// ownerTotals sums amounts. Its maps hold no zero, so its size follows the active owners.
type ownerTotals struct {
	total   int
	byUser  map[string]int
	byOwner map[Owner]int
}

func (l *ownerTotals) add(owner Owner, amount int) {
	if l.byUser == nil {
		l.byUser = map[string]int{}
		l.byOwner = map[Owner]int{}
	}
	l.total += amount
	addToSum(l.byUser, owner.User, amount)
	addToSum(l.byOwner, owner, amount)
}

func addToSum[Key comparable](sums map[Key]int, key Key, amount int) {
	if sum := sums[key] + amount; sum == 0 {
		delete(sums, key)
	} else {
		sums[key] = sum
	}
}
