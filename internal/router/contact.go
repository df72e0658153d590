package router

import (
	"time"

	"github.com/tervola/quorate/internal/api"
)

// A router bounds a request's age as a gateway does, and for the same reason without its own clocks; see
// gateway/contact.go. It stamps each call with its contact, a recent end of the leader's log, and the leader refuses a
// write whose stamp is old. Each status request carries the contact, and the node says whether its own is far ahead.
// If so, the router first closes its clients' connections, whose unread requests would get a fresh stamp.

// contact is immutable.
type contact struct {
	position api.Position
	// sealed is a routerlink.Status.SealedContact, or nil.
	sealed []byte
}

func (c *contact) isEmpty() bool { return c.position.Epoch == 0 && c.sealed == nil }

// observeStatus runs on the loop. sent is the contact that the request had.
func (r *Router) observeStatus(n *nodeConnection, status *nodeStatus, sent *contact) {
	current := r.contact.Load()
	n.status.Store(status)
	r.maxClientDelay.Store(int64(status.MaxClientDelay))
	r.maxUnstampedWait.Store(int64(status.MaxUnstampedWait))
	r.forwarder.observeClusterTime(status.UnixMicros, time.Since(status.requestedAt))
	isAhead := current.position.Less(status.Contact)
	// A gap after an earlier contact says nothing about the current one.
	if isAhead && (!status.HasGap || sent == current) {
		r.adoptContact(&contact{status.Contact, current.sealed}, status.HasGap || current.isEmpty())
		current = r.contact.Load()
	}
	// Once a user has logged in, only a position can cross a gap, since calls are stamped with it at once.
	mayCrossGap := sent == current && len(*r.logins.Load()) == 1
	if status.SealedContact != nil && (!status.HasGap || mayCrossGap) {
		r.adoptContact(&contact{current.position, status.SealedContact}, status.HasGap || current.isEmpty())
	}
	r.observeAccess(n, status)
}

func (r *Router) adoptContact(next *contact, hasGap bool) {
	if hasGap && len(r.discardClients) > 0 {
		for _, discard := range r.discardClients {
			discard()
		}
		r.metrics.contactGaps.Inc()
		r.logger.Info("closed the client connections, whose unread requests may be older than the remembered IDs")
	}
	r.contact.Store(next)
}

// observeAccess follows whether the cluster has users.
func (r *Router) observeAccess(n *nodeConnection, status *nodeStatus) {
	if !r.hasStatus || (n.isActive() && status.AdmitsAnonymous != r.admitsAnonymous) {
		r.admitsAnonymous = status.AdmitsAnonymous
		r.hasStatus, r.isStateOutdated = true, true
		r.publishState()
	}
}
