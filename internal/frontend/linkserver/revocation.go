package linkserver

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/routerlink"
	"github.com/tervola/quorate/internal/scope"
)

// A router cannot replace a link whose last login has ended, and a logged write must still get its receipt. So such a
// link passes through three phases:
//
//  1. For revokedLinkTimeout it works as before, and the leader denies the requests that were in transit.
//  2. While the leader owes its stream a response, it may send batches, which keep that stream open. The leader gets
//     them without their reads, and any other request ends the link.
//  3. It may send only status queries and what a login needs, like a link that never had one.

const (
	// revokedLinkTimeout lets a router receive the login's last replies, and learn of the revocation.
	revokedLinkTimeout = 10 * time.Second
	// maxResponseDelay exceeds the steps of any scope and its lag control. It limits the second phase, because the
	// leader never answers a request that it has discarded after a deferral.
	maxResponseDelay = (scope.MaxSteps + 2) * scope.MaxDuration
)

// linkAccess decides what a link may send.
type linkAccess struct {
	// authorizedAt is the time of the last message with a valid login, and awaitedAt that of the last one with a
	// positive unansweredCount. They belong to the link's goroutine.
	authorizedAt, awaitedAt time.Time
	// isRestricted says that the last message was past the first phase.
	isRestricted atomic.Bool
	// unansweredCount requests of stream streamNumber have no response. Their changes need Server.streamMutex.
	unansweredCount atomic.Int64
	streamNumber    uint64
}

// checkHeader returns an error if the link may not send the message that starts with header.
func (l *link) checkHeader(header routerlink.Header) error {
	a, now := &l.access, l.server.getTime()
	if header.Kind >= routerlink.KindLogin && !l.isShared {
		return fmt.Errorf("a link without %s cannot send a message of kind %d", routerlink.SharedArgument, header.Kind)
	}
	if l.isAuthorized.Load() {
		a.authorizedAt = now
	}
	if a.unansweredCount.Load() > 0 {
		a.awaitedAt = now
	}
	isRestricted := now.Sub(a.authorizedAt) > revokedLinkTimeout
	a.isRestricted.Store(isRestricted)
	isAwaiting := now.Sub(a.awaitedAt) <= revokedLinkTimeout && now.Sub(a.authorizedAt) <= maxResponseDelay
	switch {
	case !isRestricted:
	case header.Kind == routerlink.KindStatus && header.BodyBytes <= smallMessageBytes:
	case (header.Kind >= routerlink.KindLogin || (header.Kind == routerlink.KindProbe && l.isShared)) &&
		header.BodyBytes <= smallMessageBytes:
	case header.Kind == routerlink.KindBatch && isAwaiting:
	default:
		return errNoSession
	}
	return nil
}

// restrictBatch removes the reads from a batch of the second phase: a router may resend one of a snapshot, and ends it
// itself. It awaits the reply to any other request until the link ends, so that gets an error.
func (a *linkAccess) restrictBatch(batch *forward.RequestBatch) error {
	if !a.isRestricted.Load() {
		return nil
	}
	if slices.ContainsFunc(batch.Requests, func(request api.Request) bool { return !request.Kind.IsRead() }) {
		return errors.New("the link's login has ended, and its batch has a request that is no read")
	}
	batch.Recycle()
	return nil
}

// countRequests follows each batch. The leader answers nothing on a stream that has been replaced.
func (a *linkAccess) countRequests(streamNumber uint64, requestCount int) {
	if streamNumber != a.streamNumber {
		a.streamNumber = streamNumber
		a.unansweredCount.Store(0)
	}
	a.unansweredCount.Add(int64(requestCount))
}

// countResponses follows each reply batch of the leader, which has responseCount.
func (a *linkAccess) countResponses(reply *forward.ReplyBatch, responseCount int) {
	switch {
	case reply.Stream.Number != a.streamNumber:
	case reply.Reset:
		a.unansweredCount.Store(0)
	default:
		a.unansweredCount.Add(-int64(responseCount))
	}
}

// redactReply omits what a reply to an empty batch says about the log and the load, as a leader that is not serving does.
func redactReply(reply *forward.ReplyBatch) {
	reply.Contact = forward.Contact{HasParallelReads: reply.Contact.HasParallelReads, Catalog: reply.Contact.Catalog}
	reply.Credits = nil
	reply.NodeNames = nil
}
