package router

import (
	"github.com/tervola/quorate/internal/api"
)

// A router bounds a request's age as a gateway does, and for the same reason without its own clocks; see
// gateway/contact.go. It stamps each call with its contact, a recent end of the leader's log, and the leader refuses a
// write whose stamp is old. Each status request carries the contact, and the node says whether its own is far ahead.
// If so, the router first closes its clients' connections, whose unread requests would get a fresh stamp.

// contact is immutable.
type contact struct {
	position api.Position
	// sealed is a tagged.Status.SealedContact, or nil.
	sealed []byte
}

func (c *contact) isEmpty() bool { return c.position.Epoch == 0 && c.sealed == nil }

// observeStatus runs on the loop. sent is the contact that the request had.
func (r *Router) observeStatus(n *nodeConnection, status *nodeStatus, sent *contact) {
	current := r.contact.Load()
	previous := n.status.Swap(status)
	r.maxClientDelay.Store(int64(status.MaxClientDelay))
	if len(status.Addresses) > 0 {
		r.addresses.setMembers(status.Addresses)
	}
	isAhead := current.position.Less(status.Contact)
	// A gap after an earlier contact says nothing about the current one.
	if isAhead && (!status.HasGap || sent == current) {
		r.adoptContact(&contact{status.Contact, current.sealed}, status.HasGap || current.isEmpty())
	}
	// Once a user has logged in, only a position can cross a gap, since calls are stamped with it at once.
	mayCrossGap := sent == current && len(*r.pools.Load()) == 1
	if status.SealedContact != nil && (!status.HasGap || mayCrossGap) {
		r.adoptContact(&contact{current.position, status.SealedContact}, status.HasGap || current.isEmpty())
	}
	r.observeAccess(n, previous, status)
}

func (r *Router) adoptContact(next *contact, hasGap bool) {
	if hasGap && r.discardClients != nil {
		r.discardClients()
		r.metrics.contactGaps.Inc()
		r.logger.Info("closed the client connections, whose unread requests may be older than the remembered IDs")
	}
	r.contact.Store(next)
	r.forwarder.contact = next.position
	if hasGap {
		r.forwarder.latestPosition = api.Position{}
	}
	r.forwarder.observePosition(next.position)
}

// observeAccess follows the users, and renews a route that cannot carry commands.
func (r *Router) observeAccess(n *nodeConnection, previous, status *nodeStatus) {
	p, current := n.pool, n.pool.lane.route
	if !status.IsAuthorized {
		r.revokePool(p)
	}
	isFirst := r.server.GetState() == nil
	if p == r.anonymous && (isFirst || n == current.node && status.IsAuthorized != r.admitsAnonymous) {
		r.admitsAnonymous = status.IsAuthorized
		r.publishState()
	}
	isOutdated := current.isOpen() && current.Epoch < status.Contact.Epoch
	if n == current.node && (isOutdated || status.IsAuthorized != previous.IsAuthorized) {
		r.forwarder.replaceRoute(&p.lane, n)
	}
}
