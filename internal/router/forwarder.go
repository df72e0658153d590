package router

import (
	"math"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
)

// callBudgetBytes bounds the memory of all users' unanswered calls.
const callBudgetBytes = 96 << 20

var (
	errRevoked = api.Errorf(api.CodeNoAuth, "authentication required: the user was dropped, or its password changed")

	errEarlierWritePending = api.Errorf(api.CodeRefused, "a command that this connection sent before its last login "+
		"may still follow this one; repeat the command later, or on a new connection")
)

// forwarder implements service.Forwarder with one gateway for each user. It belongs to the loop.
type forwarder struct {
	router *Router
	memory *gateway.Memory
	// userGateways includes those of revoked users until their calls have completed.
	userGateways []*userGateway
}

// Submit implements service.Forwarder.
func (f *forwarder) Submit(call *gateway.Call) {
	p, err := f.router.getPool(call.Request.User, call.Request.Credential), errRevoked
	if p != nil {
		err = attachSession(call.Session, p.userGateway)
	}
	if err != nil {
		call.Response = api.Response{Kind: call.Request.Kind, Error: err}
		call.Done(call)
		return
	}
	if call.Request.IsRenewal() {
		p.relayIfLost(call)
	}
	p.userGateway.gateway.Submit(call)
}

// attachSession keeps a connection in order when its user changes.
func attachSession(session *gateway.Session, next *userGateway) *api.Error {
	previous, _ := session.Attachment.(*userGateway)
	if previous == nil || previous == next || previous.gateway.ReleaseSession(session) {
		session.Attachment = next
		return nil
	}
	if previous.isRevoked {
		// That user can open no stream that would replace the one with the unanswered write.
		session.Output.(interface{ CloseAfterReplies() }).CloseAfterReplies()
	}
	return errEarlierWritePending
}

// Advance implements service.Forwarder.
func (f *forwarder) Advance() host.Time {
	deadline := f.router.loop.Now() + time.Hour
	f.userGateways = slices.DeleteFunc(f.userGateways, func(l *userGateway) bool {
		hasEnded := l.isRevoked && !l.gateway.HasCalls()
		if hasEnded {
			l.gateway.DiscardRetained(math.MaxUint64)
			l.pool.close()
		}
		return hasEnded
	})
	for _, l := range f.userGateways {
		deadline = min(deadline, l.advance())
	}
	return deadline
}

// GetNextBatchTime implements service.Forwarder. The clients' sockets are read for all users at once.
func (f *forwarder) GetNextBatchTime() (nextAt host.Time) {
	for _, l := range f.userGateways {
		nextAt = max(nextAt, l.gateway.GetNextBatchTime())
	}
	return nextAt
}

// GetContact implements service.Forwarder.
func (f *forwarder) GetContact() api.Position { return f.router.contact.Load().position }

// GetPublishedContact implements service.Forwarder.
func (f *forwarder) GetPublishedContact() api.Position { return f.GetContact() }

// GetMaxInputAge implements service.Forwarder.
func (f *forwarder) GetMaxInputAge() time.Duration { return f.router.getMaxInputAge() }

// GetSnapshotExpiry implements service.Forwarder. A router stores no snapshot; see relayIfLost.
func (*forwarder) GetSnapshotExpiry(api.SnapshotID) int64 { return 0 }

// GetStats implements service.Forwarder. It sums the counts, and takes the rest from the busiest gateway.
func (f *forwarder) GetStats() (busiest gateway.Stats) {
	queuedCount, inFlightCount := 0, 0
	for _, l := range f.userGateways {
		stats := l.gateway.GetStats()
		queuedCount += stats.QueuedCount
		inFlightCount += stats.InFlightCount
		if stats.QueuedCount+stats.InFlightCount >= busiest.QueuedCount+busiest.InFlightCount {
			busiest = stats
		}
	}
	busiest.QueuedCount = queuedCount
	busiest.InFlightCount = inFlightCount
	return busiest
}
