package gateway

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// ABORTED under a client's ID is final for that ID, so the leader must cancel the ID first. It does not do so when it
// aborts the write, because only the gateway knows whether a client will get that error: the gateway may resend a
// dependent write by itself, or may have answered UNKNOWN already. So the leader's abort is provisional, and the gateway
// sends the write once more, with CancelsID. The leader handles that like a write that it refuses; see
// txn/final_errors.go.

// requeueAsCancellation queues a write whose last attempt has ended with the provisional error abort.
func (g *Gateway) requeueAsCancellation(call *Call, abort *api.Error, now host.Time) {
	g.host.CountEvent("gateway_cancellation")
	call.abortError = api.Errorf(api.CodeAborted, "%s", abort.Message)
	call.Request.CancelsID = true
	// Any attempt that can still take effect follows this abort in the log, however long the write has waited.
	if call.Request.Contact.Less(g.contact) {
		call.Request.Contact = g.contact
	}
	call.queuedAt = now
	g.queues.push(call)
}

// explainAbort takes the error of a call that has been sent with CancelsID, and restores the cause of its abort.
func (c *Call) explainAbort(idText []byte, err *api.Error) *api.Error {
	switch {
	case err.Code != api.CodeRefused && err.Code != api.CodeAborted:
		return err
	case err.CoversAllAttempts():
		return c.abortError
	default:
		return api.NewRefusedAttemptError(idText, c.abortError)
	}
}
