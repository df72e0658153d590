package respserver

import (
	"bytes"
	"context"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/flow/overload"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
	"github.com/tervola/quorate/internal/frontend/nodebackend"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/host/hosttest"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// queueBackend answers calls in order, when told to. Its leader can stall.
type queueBackend struct {
	service.Backend
	calls     []*gateway.Call
	isStalled bool
	contact   api.Position
}

func (b *queueBackend) Submit(call *gateway.Call) { b.calls = append(b.calls, call) }

func (*queueBackend) Advance() host.Time { return math.MaxInt64 }

func (b *queueBackend) GetContact() api.Position { return b.contact }

func (b *queueBackend) GetStats() gateway.Stats {
	return gateway.Stats{Upstream: overload.Upstream{IsStalled: b.isStalled}}
}

// ConfirmDenial needs no leader.
func (*queueBackend) ConfirmDenial(context.Context, host.Time, error) error { return nil }

func (b *queueBackend) answerCalls(count int) {
	for ; count > 0 && len(b.calls) > 0; count-- {
		call := b.calls[0]
		b.calls = b.calls[1:]
		call.Response = api.Response{Kind: call.Request.Kind}
		call.Done(call)
	}
}

// serverModel drives a Server on a mock clock, in front of a FIFO cluster.
type serverModel struct {
	*Server
	t       testing.TB
	loop    *hosttest.Host
	cluster *queueBackend
	// onSubmit, unless it is nil, follows each submission that finds the service's inbox empty.
	onSubmit func()
}

type modelClient struct {
	*connection
	replies bytes.Buffer
	sentAt  host.Time
}

func newServerModel(t testing.TB) *serverModel {
	m := &serverModel{t: t, loop: hosttest.New(), cluster: new(queueBackend)}
	config := service.Config{Host: m.loop, Post: func(call func()) { call() }, PostAndRun: func(call func()) {
		call()
		if m.onSubmit != nil {
			m.onSubmit()
		}
	}}
	_, m.cluster.Backend = nodebackend.New(config, nodebackend.Config{MaxInputAge: time.Hour})
	m.Server = New(service.New(config, m.cluster), Config{})
	rights := map[string]string{"*": "write"}
	users := []metadata.User{{Name: "first", Rights: rights}, {Name: "second", Rights: rights}}
	m.service.SetState(&metadata.State{Users: users})
	return m
}

func (m *serverModel) connect(user string) *modelClient {
	client := &modelClient{}
	accepted := &clientlistener.Conn{Context: context.Background()}
	client.connection = &connection{
		server: m.Server, service: m.service, accepted: accepted, context: accepted.Context, stream: &client.replies,
		isIdentified: true, admission: m.service.NewAdmission(accepted), connectionMode: newConnectionMode(),
	}
	client.pipeline.shrunk.L = &client.pipeline.mutex
	client.outputHold.Pool = &m.service.Output.Pool
	client.identity, client.owner.User = auth.Identity{Name: user}, user
	return client
}

func (m *serverModel) sendCommand(client *modelClient, line string) {
	d := dispatcher{connection: client.connection, readAt: m.loop.Time, arguments: bytes.Fields([]byte(line))}
	access, err := m.service.GetAccess(client.identity)
	require.NoError(m.t, err)
	d.forwardCommand(access, findCommand(d.arguments[0]))
	d.publishCommands()
	client.classifyRead(true)
	client.sentAt = m.loop.Time
}

// advanceServer flushes on the calling goroutine, so that every reply has been written when it returns.
func (m *serverModel) advanceServer() {
	m.flushList.flushInline()
	m.service.Advance()
	m.flushList.flushInline()
}

// listStartedCalls advances the server, and returns the calls that the cluster has not answered.
func (m *serverModel) listStartedCalls() []*gateway.Call {
	m.advanceServer()
	return m.cluster.calls
}

func (l *flushList) flushInline() {
	for _, c := range l.connections {
		c.listedForFlush, c.readyBytes = false, 0
		c.flushReplies()
	}
	*l = flushList{}
}
