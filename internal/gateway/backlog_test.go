package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/flow/overload"
)

func TestReadThatWaitsForItsOwnClientIsNoBacklog(t *testing.T) {
	f, controller := newFixture(t, Config{}), new(overload.Controller)
	call := f.submitRequest(&Session{Output: &fakeOutput{isCongested: true}}, newGet("large"))
	call.Ticket = controller.GetShare("").Admit(0, &call.Request, 0, false)
	require.True(t, call.Ticket.TrySubmit(0))
	tag := f.receiveRequests()[0].Tag
	require.EqualValues(t, 1, controller.GetBacklog())
	f.sendResponses(api.Response{Tag: tag, Kind: api.KindGet, RequiredByteLimit: api.MaxValueBytes})
	require.Empty(t, f.runConnected(tickInterval))
	require.Zero(t, controller.GetBacklog())
}

// F961: each kept its closed connection in memory, and counted toward the limit on connections.
func TestAbandonedCallEndsWithoutALeader(t *testing.T) {
	f, session := newFixture(t, Config{}), new(Session)
	f.setLeader(api.NoNode)
	call := f.submitRequest(session, newPut("k", 1))
	session.IsAbandoned.Store(true)
	f.runPartitioned(tickInterval)
	require.Equal(t, ErrAbandoned, call.Response.Error)
}

// F1250: the timeout started again after the wait for credit, so the reply came after up to 9 s.
func TestLeaderTimeoutIncludesTheWaitForCredit(t *testing.T) {
	f := newFixture(t, Config{})
	f.setLeader(api.NoNode)
	call := &Call{Request: newPut("k", 1), Done: func(call *Call) { f.done[call] = true }}
	call.Ticket = new(overload.Controller).GetShare("").Admit(f.host.Time, &call.Request, 0, false)
	f.runPartitioned(4 * time.Second)
	f.gateway.Submit(call)
	f.runPartitioned(400 * time.Millisecond)
	require.False(t, f.done[call])
	f.runPartitioned(200 * time.Millisecond)
	f.requireCode(call, api.CodeRefused)
}

func TestAbandonedWriteIsNotResentAndNotDenied(t *testing.T) {
	f, session := newFixture(t, Config{}), new(Session)
	sent := f.submitRequest(session, newPut("sent", 1))
	require.Len(t, f.receiveRequests(), 1)
	f.setLeader(api.NoNode)
	unsent := f.submitRequest(session, newPut("unsent", 1))
	session.IsAbandoned.Store(true)
	f.setLeader(2)
	require.Empty(t, f.runConnected(2*tickInterval))
	require.Equal(t, api.CodeUnknown, sent.Response.Error.Code)
	require.Equal(t, api.CodeRefused, unsent.Response.Error.Code)
}

// F1322: a call that had waited for credit expired only with the younger call before it.
func TestCallEndsBehindAYoungerCall(t *testing.T) {
	f, session := newFixture(t, Config{}), new(Session)
	f.setLeader(api.NoNode)
	older := &Call{Request: newPut("older", 1), Done: func(call *Call) { f.done[call] = true }}
	older.Ticket = new(overload.Controller).GetShare("").Admit(f.host.Time, &older.Request, 0, false)
	f.runPartitioned(4 * time.Second)
	f.submitRequest(nil, newPut("first", 1))
	f.gateway.Submit(older)
	abandoned := f.submitRequest(session, newPut("abandoned", 1))
	f.submitRequest(nil, newPut("last", 1))
	session.IsAbandoned.Store(true)
	f.runPartitioned(600 * time.Millisecond)
	f.requireCode(older, api.CodeRefused)
	require.Equal(t, ErrAbandoned, abandoned.Response.Error)
	f.setLeader(2)
	require.Equal(t, []string{"first", "last"}, getKeys(f.receiveRequests()))
}

// No scan for expired calls drops a call that is large, or is abandoned just before its turn.
func TestAbandonedCallIsDroppedAtItsTurn(t *testing.T) {
	f, session := newFixture(t, Config{}), new(Session)
	f.receiveRequests()
	small, large := f.submitRequest(session, newPut("small", 1)), f.submitRequest(session, newPut("large", 1<<20))
	session.IsAbandoned.Store(true)
	require.Empty(t, f.receiveRequests())
	require.Equal(t, ErrAbandoned, small.Response.Error)
	require.Equal(t, ErrAbandoned, large.Response.Error)
}
