package respserver

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/flow/overload"
	"github.com/tervola/quorate/internal/frontend/service"
)

const (
	modelStep = 10 * time.Millisecond
	// modelCapacity and modelLoad are in requests per step.
	modelCapacity, modelLoad = 24, 17
)

// poolModel is a connection pool: after a timeout it closes the connection, and resends on a new one.
type poolModel struct {
	*serverModel
	timeout    time.Duration
	idle, busy []*modelClient
	// waitingCount requests wait for a connection.
	waitingCount int
}

func (p *poolModel) runLoad(duration time.Duration, arrivalCount, serviceCount int) (successCount, errorCount int) {
	p.cluster.isStalled = serviceCount == 0
	for range duration / modelStep {
		p.loop.Time += modelStep
		p.cluster.answerCalls(serviceCount)
		p.advanceServer()
		busy := p.busy
		p.busy = nil
		for _, client := range busy {
			reply := client.replies.String()
			client.replies.Reset()
			switch {
			case strings.HasPrefix(reply, "-"):
				errorCount++
			case reply != "":
				successCount++
			case p.loop.Time-client.sentAt < p.timeout:
				p.busy = append(p.busy, client)
				continue
			default:
				require.True(p.t, client.mayHaveTimedOut(io.EOF))
				client.endInput()
				client = p.connect("first")
				p.waitingCount++
			}
			p.idle = append(p.idle, client)
		}
		for p.waitingCount += arrivalCount; p.waitingCount > 0 && len(p.idle) > 0; p.waitingCount-- {
			p.sendCommand(p.idle[0], "PUT t k v")
			p.busy = append(p.busy, p.idle[0])
			p.idle = p.idle[1:]
		}
		p.advanceServer()
	}
	return successCount, errorCount
}

func newPoolModel(t *testing.T, connectionCount int, timeout time.Duration) *poolModel {
	p := &poolModel{serverModel: newServerModel(t), timeout: timeout}
	for range connectionCount {
		p.idle = append(p.idle, p.connect("first"))
	}
	p.runLoad(time.Second, modelLoad, modelCapacity)
	return p
}

func TestPoolsRecoverFromOverload(t *testing.T) {
	for name, injectFault := range map[string]func(*poolModel){
		"stall": func(p *poolModel) { p.runLoad(2*time.Second, modelLoad, 0) },
		"burst": func(p *poolModel) { p.runLoad(4*time.Second, 2*modelCapacity, modelCapacity) },
	} {
		for _, timeout := range []time.Duration{250 * time.Millisecond, time.Second} {
			p := newPoolModel(t, 4000, timeout)
			injectFault(p)
			p.runLoad(2*time.Second, modelLoad, modelCapacity)
			successCount, _ := p.runLoad(time.Second, modelLoad, modelCapacity)
			require.GreaterOrEqual(t, successCount, 95*modelLoad, "%s, %v", name, timeout)
			p.runLoad(4*time.Second, modelLoad, modelCapacity)
			successCount, errorCount := p.runLoad(time.Second, modelLoad, modelCapacity)
			require.Equal(t, 100*modelLoad, successCount, "%s, %v", name, timeout)
			require.Zero(t, errorCount)
			require.Zero(t, p.service.GetStats().Backlog-modelLoad)
		}
	}
}

func TestClientsWithoutATimeoutAreRefusedOnlyAtTheAgeLimit(t *testing.T) {
	p := newPoolModel(t, 6000, time.Hour)
	_, errorCount := p.runLoad(6*time.Second, 2*modelCapacity, modelCapacity)
	require.Zero(t, errorCount)

	_, errorCount = p.runLoad(8*time.Second, modelLoad, 2)
	require.Positive(t, errorCount)
	for _, client := range p.busy {
		if client.session.HeldCount > 0 {
			require.LessOrEqual(t, p.loop.Time-client.sentAt, 4500*time.Millisecond)
		}
	}
}

func TestBacklogOfOneUserHoldsNoCallOfAnother(t *testing.T) {
	m := newServerModel(t)
	for range 5000 {
		m.sendCommand(m.connect("first"), "GET t k")
	}
	m.advanceServer()
	require.Less(t, len(m.cluster.calls), 5000)
	second := m.connect("second")
	for range 100 {
		m.sendCommand(second, "PUT t k v")
	}
	require.False(t, second.admission.MustPause())
	m.cluster.calls = nil
	m.advanceServer()
	require.Len(t, m.cluster.calls, 100)
}

func TestRefusedReplyHoldsBackItsConnectionsReads(t *testing.T) {
	m := newServerModel(t)
	m.service.Output.Pool.Limit = service.LargeReplyBytes
	client := m.connect("first")
	m.sendCommand(client, "GET t k")
	m.advanceServer()
	call := m.cluster.calls[0]
	call.Response = api.Response{Kind: api.KindGet, Found: true, Value: make([]byte, 2*service.LargeReplyBytes)}
	call.Done(call)
	m.advanceServer()
	require.Contains(t, client.replies.String(), "-REFUSED overload")
	require.True(t, client.IsCongested())
	m.loop.Time += service.MinOutputAge
	require.False(t, client.IsCongested())
}

// A flush recycles a call once its pipeline's earlier ones are complete, so a forwarder must get them in that order.
func TestStaleReadPassesNoHeldCallOfItsConnection(t *testing.T) {
	m := newServerModel(t)
	for range 5000 {
		m.sendCommand(m.connect("first"), "GET t k")
	}
	m.cluster.isStalled = true
	m.advanceServer()
	m.cluster.calls = nil
	pipelined, other := m.connect("first"), m.connect("first")
	m.sendCommand(pipelined, "PUT t k v")
	m.sendCommand(pipelined, "GET t pipelined STALE 1000")
	m.sendCommand(other, "GET t other STALE 1000")
	m.advanceServer()
	require.Len(t, m.cluster.calls, 1)
	require.Equal(t, "other", string(m.cluster.calls[0].Request.Key))
}

func TestCallWithoutASessionCanBeHeld(t *testing.T) {
	m := newServerModel(t)
	for range 5000 {
		client := m.connect("first")
		m.sendCommand(client, "GET t k")
		client.pipeline.commands.first.call.Session = nil
	}
	m.advanceServer()
	require.Less(t, len(m.cluster.calls), 5000)
	m.loop.Time += 2 * overload.MaxAge
	m.advanceServer()
	require.EqualValues(t, len(m.cluster.calls), m.service.GetStats().Backlog)
}

func TestHeldCallKeepsTheContactOfItsArrival(t *testing.T) {
	m := newServerModel(t)
	arrivalContact := api.Position{Epoch: 1, Index: 5}
	m.cluster.contact = arrivalContact
	for range 5000 {
		m.sendCommand(m.connect("first"), "PUT t k v")
	}
	m.advanceServer()
	require.Less(t, len(m.cluster.calls), 5000)
	m.cluster.contact.Index++
	m.cluster.answerCalls(len(m.cluster.calls))
	m.advanceServer()
	held := m.cluster.calls[0]
	m.cluster.Backend.Submit(held)
	require.Equal(t, arrivalContact, held.Request.Contact)
}
