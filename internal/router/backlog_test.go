package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/flow/overload"
)

type congested struct{}

func (congested) IsCongested() bool { return true }

func TestCallsThatWaitForTheirOwnClientAreNoBacklog(t *testing.T) {
	m, controller := newModel(t, 1), new(overload.Controller)
	m.openRoute()
	m.sessions[0].Output = congested{}
	for _, name := range []string{"GET", "PUT"} {
		c := m.submitCommand(0, name, "k", "")
		c.Ticket, _ = controller.GetShare("").Admit(0, &c.Request, 0, false)
		require.True(t, c.Ticket.TrySubmit(0))
	}
	m.forwarder.Advance()
	require.Equal(t, 2, m.forwarder.GetStats().QueuedCount)
	require.Zero(t, controller.GetBacklog())
}

func TestAbandonedWriteIsNotResentAndNotDenied(t *testing.T) {
	m := newModel(t, 1)
	m.openRoute()
	sent := m.submitCommand(0, "PUT", "sent", "")
	m.forwarder.Advance()
	m.forwarder.replaceRoute(m.lane, m.nodes[1])
	unsent := m.submitCommand(0, "PUT", "unsent", "")
	m.sessions[0].IsAbandoned.Store(true)
	m.openRoute()
	m.forwarder.Advance()
	require.Zero(t, m.forwarder.GetStats().InFlightCount)
	require.Equal(t, api.CodeUnknown, sent.Response.Error.Code)
	require.Equal(t, api.CodeRefused, unsent.Response.Error.Code)
}

func TestReadsOfUnknownOrLargeRowsAreSentFewAtATime(t *testing.T) {
	for replyBytes, expectedCount := range map[int]int{100: 49, api.MaxValueBytes: 2} {
		m := newModel(t, 1)
		m.openRoute()
		for range 50 {
			m.submitCommand(0, "GET", "k", "")
		}
		m.forwarder.Advance()
		require.Equal(t, 2, m.forwarder.GetStats().InFlightCount)
		first := m.forwarder.getSession(m.sessions[0]).calls[0]
		m.forwarder.completeCall(first, api.Response{Value: make([]byte, replyBytes)})
		m.forwarder.Advance()
		require.Equal(t, expectedCount, m.forwarder.GetStats().InFlightCount)
	}
}
