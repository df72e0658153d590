package gateway

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/scope"
)

// resolveCall handles the leader's response to call's latest attempt.
func (g *Gateway) resolveCall(call *Call, response *api.Response, now host.Time) {
	err := response.Error
	if !call.isInOrder(response, g.catalog.Version) {
		g.failOvertaken(call)
		return
	}
	if err == nil {
		g.completeCall(call, response)
		return
	}
	// A resend would follow any later command of the connection, so it is allowed only if there is none.
	if err.Dependent && call.nextInSession == nil && now-call.firstSentAt < g.getResendTimeout(call) {
		g.host.CountEvent("gateway_dependent_resend")
		call.ambiguous = call.ambiguous || err.Code == api.CodeUnknown
		call.queuedAt = now
		g.queues.push(call)
		return
	}
	if err.Reason == api.ErrorProvisionalAbort {
		g.requeueAsCancellation(call, err, now)
		return
	}
	if err.Code == api.CodeLost && g.mayServeSnapshotLater(call) {
		err = errSnapshotUnavailable
	}
	g.failCall(call, err)
}

// getResendTimeout bounds the resends after a Dependent error. A read of a snapshot gets one even if the write that it
// has waited for commits.
func (g *Gateway) getResendTimeout(call *Call) time.Duration {
	if call.Request.Consistency == api.AtSnapshot {
		return scope.MaxDuration + g.options.LeaderTimeout
	}
	return g.options.LeaderTimeout
}

// failCall completes call with an error that is true of all its attempts; err speaks only for the last.
func (g *Gateway) failCall(call *Call, err *api.Error) {
	explained := call.explainError(g.ids.getText(call), err)
	if explained != err {
		g.host.CountEvent("gateway_unknown_outcome")
	}
	if call.abortError != nil {
		explained = call.explainAbort(g.ids.getText(call), explained)
	}
	if call.ambiguous {
		g.recordUnknownCall(call)
	}
	g.completeCall(call, &api.Response{Kind: call.Request.Kind, Error: explained})
}

// explainError returns err, the error of the call's last attempt, or else an UNKNOWN.
//
// An error with CoversAllAttempts stands: the leader had discarded the earlier attempts' streams, did not
// find the ID committed, and refuses a write whose earlier attempt might be an orphan. But the leader logs no error of a
// generated ID, so nothing keeps an operator from resubmitting such a write if a mirror has listed it.
func (c *Call) explainError(idText []byte, err *api.Error) *api.Error {
	isAmbiguous := c.ambiguous
	isWriteUnknown := c.isWrite() && (err.Code == api.CodeUnknown || (isAmbiguous && !err.CoversAllAttempts()))
	isWriteUnknown = isWriteUnknown || (c.isMirrored && c.idSerial != 0)
	// A router leaves the check of rights to the leader.
	isDenied := !isAmbiguous && (err.Code == api.CodeNoPerm || err.Code == api.CodeNoAuth)
	isCancelUnknown := c.Request.Kind == api.KindCancel && c.WasSent() && err.Code != api.CodeErr && !isDenied
	cause, isSinceStale := err.Message, err.Reason == api.ErrorStaleSince
	switch {
	case !isWriteUnknown && !isCancelUnknown:
		return err
	case isSinceStale && isAmbiguous:
		return NewUnknownError(idText, "an earlier attempt was not answered, and "+cause)
	case isSinceStale:
		return api.FormatUnknown(idText, cause).WithReason(api.ErrorStaleSince)
	case isWriteUnknown:
		return NewUnknownError(idText, cause)
	default:
		return api.FormatUnknown(idText, cause+"; the request may have taken effect, or may still: repeat CANCEL")
	}
}

// NewUnknownError returns the error for a write that may have taken effect. idText may be empty.
func NewUnknownError(idText []byte, cause string) *api.Error {
	const advice = "; the write may have taken effect: resend it with the same ID, or send CANCEL"
	return api.FormatUnknown(idText, cause+advice)
}

func (g *Gateway) completeCall(call *Call, response *api.Response) {
	call.Response = *response
	call.completed = true
	g.releaseMemory(call)
	if call.isRead() {
		call.observeReply(forward.GetReadSize(response))
		call.observeRead(response)
	}
	if call.session != nil {
		call.session.dropCompletedPrefix()
	}
	call.Done(call)
}

// expireCalls fails the calls that have waited LeaderTimeout to be sent. A call in flight has no timeout
// while the leader answers probes, because its scope decides how long it may wait.
func (g *Gateway) expireCalls(now host.Time) {
	timeout := g.options.LeaderTimeout
	if g.stream.isSilentFor(timeout, now) {
		g.closeStream()
	}
	var err *api.Error
	for _, call := range g.queues.removeExpired(now - timeout) {
		if call.IsAbandoned() {
			g.failCall(call, ErrAbandoned)
			continue
		}
		if err == nil {
			err = g.newTimeoutError(now)
		}
		g.failCall(call, err)
	}
}

func (g *Gateway) newTimeoutError(now host.Time) *api.Error {
	state, timeout := g.view.State, g.options.LeaderTimeout
	switch {
	case state.Leader == api.NoNode:
		return api.NewNoLeaderError("the failover to epoch %d did not complete within %v", state.Epoch, timeout)
	case g.stream.confirmed && !g.stream.isSilentFor(suspectTimeout, now):
		return g.explainRefusal(api.NewOverloadError("the request waited %v in this node's queue", timeout), now)
	default:
		name := state.GetNodeName(state.Leader)
		return api.NewNoLeaderError("this node could not reach %s, the leader of epoch %d, within %v", name, state.Epoch,
			timeout)
	}
}
