package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
)

var abortError = api.Errorf(api.CodeAborted, "the floor was not met")

// abortWrite submits a write under a client's ID with a read behind it, and gives the write a provisional abort.
func (f *fixture) abortWrite() (write *Call, cancellation api.Request) {
	session, request := new(Session), newPut("k", 1)
	request.ID = api.HashRequestID([]byte("booking"))
	write = f.submitRequest(session, request)
	f.submitRequest(session, newGet("other"))
	f.answerRequests(f.receiveRequests()[:1], api.NewProvisionalAbortError(abortError))
	requests := f.receiveRequests()
	require.Len(f.t, requests, 1)
	require.True(f.t, requests[0].CancelsID)
	require.False(f.t, f.done[write])
	return write, requests[0]
}

func TestAbortReachesItsClientOnlyAfterTheCancellation(t *testing.T) {
	refusal, conflict := api.NewOverloadError("full"), api.NewConflictError(api.Conflict{Operation: 1}, "text")
	for name, test := range map[string]struct{ reply, expected *api.Error }{
		"logged":          {api.Errorf(api.CodeRefused, "cancelled").MarkAllAttempts(), abortError},
		"found":           {api.Errorf(api.CodeAborted, "cancelled").WithReason(api.ErrorCancelled), abortError},
		"refused":         {refusal, api.NewRefusedAttemptError(nil, abortError)},
		"another outcome": {conflict, conflict},
	} {
		f := newFixture(t, Config{})
		write, cancellation := f.abortWrite()
		f.answerRequests([]api.Request{cancellation}, test.reply)
		require.Equal(t, test.expected, write.Response.Error, name)
	}
}

func TestUnansweredCancellationIsResentAsOne(t *testing.T) {
	f := newFixture(t, Config{})
	f.abortWrite()
	f.setLeader(2)
	for _, request := range f.receiveRequests() {
		require.Equal(t, request.Kind == api.KindWrite, request.CancelsID)
	}
}

// The leader would discard it if it deferred the read, and the gateway resends only the calls behind that read.
func TestCancellationBelongsToNoSession(t *testing.T) {
	_, cancellation := newFixture(t, Config{}).abortWrite()
	require.Zero(t, cancellation.Session)
}

func TestCancellationHasTheContactOfItsAbort(t *testing.T) {
	f := newFixture(t, Config{})
	f.contact = forward.Contact{Position: api.Position{Epoch: f.state.Epoch, Index: 9}}
	write, cancellation := f.abortWrite()
	require.Equal(t, f.contact.Position, cancellation.Contact)
	require.Nil(t, write.Response.Error)
}
