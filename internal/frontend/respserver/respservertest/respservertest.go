// Package respservertest runs a frontend.Node on loopback against a mock write leader.
package respservertest

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
	"github.com/tervola/quorate/internal/frontend/linkserver"
	"github.com/tervola/quorate/internal/frontend/nodebackend"
	"github.com/tervola/quorate/internal/frontend/respserver"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/host/eventloop"
	"github.com/tervola/quorate/internal/metadata"
)

// Config describes the server under test.
type Config struct {
	// Respond is the mock leader. It defaults to EchoKey.
	Respond func(request *api.Request) api.Response
	TLS     *tls.Config
	// DescriptorCount defaults to 1,000.
	DescriptorCount int
	MaxInputAge     time.Duration
	IsRestart       bool
	// InputBudgetBytes and Memory are those of service.Config.
	InputBudgetBytes int
	Memory           *fairshare.Memory
	// SendRequests passes a router's batch to the leader, and Propose commits a compression dictionary.
	SendRequests func(leader api.NodeID, batch *forward.RequestBatch, byteCount int)
	Propose      func(metadata.Command) error
	// Store is nodebackend.Config.Store.
	Store nodebackend.Store
	// IsUnjoined leaves the first SetState to the test.
	IsUnjoined bool
}

// Node is a running server, in a cluster whose members are a1, the leader, and a2.
type Node struct {
	*frontend.Node
	Address  string
	Listener *clientlistener.Listener
	Loop     *eventloop.Loop
	// FeedReadCount counts the reads of the feed that have passed their access check.
	FeedReadCount atomic.Int64
}

// Start returns a Node that stops when the test ends.
func Start(t testing.TB, config Config) *Node {
	if config.Respond == nil {
		config.Respond = EchoKey
	}
	node := &Node{}
	send := func(_ api.NodeID, _ host.Channel, parts ...[]byte) {
		batch, err := forward.DecodeRequests(parts[0])
		assert.NoError(t, err)
		payload := answerBatch(&batch, config.Respond)
		node.Loop.Post(func() { node.Receive(0, host.ChannelReply, payload) })
	}
	var err error
	node.Loop, err = eventloop.New(eventloop.Config{
		Send: send, CountEvent: func(string) {}, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	node.Node = frontend.NewNode(frontend.Config{
		Service: service.Config{
			Host: node.Loop, Post: node.Loop.Post, PostAndRun: node.Loop.PostAndRun, RunAfterPass: node.Loop.RunAfterPass,
			Propose: config.Propose, InputBudgetBytes: config.InputBudgetBytes, Memory: config.Memory,
		},
		Backend: nodebackend.Config{MaxInputAge: config.MaxInputAge, Store: config.Store},
		Links: linkserver.Config{
			GetAuthorities: func() *x509.CertPool { return config.TLS.RootCAs },
			SendRequests:   config.SendRequests,
		},
		RESP: respserver.Config{IsRestart: config.IsRestart},
	})
	node.Backend.SetHooks(mockHooks{node}, mockHooks{node})
	node.Loop.Start(node)
	if !config.IsUnjoined {
		node.SetState(metadata.State{})
	}

	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	node.Address = listener.Addr().String()
	limits := clientlistener.NewLimits(cmp.Or(config.DescriptorCount, 1000))
	node.Listener = clientlistener.New(listener.(*net.TCPListener), time.Minute, limits)
	var serving sync.WaitGroup
	serving.Go(func() { assert.NoError(t, node.RESP.Serve(node.Listener, config.TLS)) })
	t.Cleanup(func() {
		node.RESP.Shutdown(t.Context())
		serving.Wait()
		node.Loop.Close()
	})
	return node
}

// SetState installs state's catalog, and returns once the server uses it.
func (n *Node) SetState(state metadata.State) {
	state.Members = []metadata.Member{{ID: 0, Name: "a1"}, {ID: 1, Name: "a2"}}
	state.ClusterVersion = cmp.Or(state.ClusterVersion, api.GetRelease().MaxClusterVersion)
	installed := make(chan struct{})
	n.Loop.Post(func() {
		n.SetView(metadata.View{State: &state})
		close(installed)
	})
	<-installed
}

func answerBatch(batch *forward.RequestBatch, respond func(*api.Request) api.Response) []byte {
	// Responses are in reverse order, so that a server that does not restore the order fails.
	responses := make([]api.Response, len(batch.Requests))
	for i := range batch.Requests {
		request, response := &batch.Requests[i], &responses[len(responses)-1-i]
		*response = respond(request)
		response.Tag = request.Tag
		response.Kind = request.Kind
	}
	return forward.EncodeReplies(&forward.ReplyBatch{
		Stream: batch.Stream, Sequence: batch.Sequence, Sequenced: batch.Sequence, Responses: responses,
	})
}

// EchoKey answers every request successfully. The value that a read finds is its key.
func EchoKey(request *api.Request) api.Response {
	position := api.Position{Epoch: 3, Index: 1042}
	response := api.Response{
		Receipt: api.Receipt{
			Position: position, Rule: "ANY 2 CLUSTER", ConfirmedBy: 0b11, Degraded: true, Reason: api.ReasonMonitor,
		},
		Found: true, Value: request.Key, Version: position, Outcome: api.OutcomeCommitted,
	}
	if request.Kind == api.KindRange {
		response.Rows = []api.Row{{Key: request.Key, Value: request.Key, Version: position}}
		response.Next = request.End
	}
	return response
}

type mockHooks struct{ node *Node }

// Handle returns its arguments as a JSON array.
func (mockHooks) Handle(_ context.Context, user, operation string, body []byte) ([]byte, error) {
	return json.Marshal([]string{user, operation, string(body)})
}

// ReadChanges returns one delete. It first blocks for request.Block, unless ctx ends.
func (h mockHooks) ReadChanges(ctx context.Context, request api.ChangesRequest) (api.ChangesPage, error) {
	h.node.FeedReadCount.Add(1)
	if request.Block > 0 && !sleep.For(ctx, request.Block) {
		return api.ChangesPage{}, ctx.Err()
	}
	change := api.Change{
		Position: request.After, Version: request.After, Table: request.Table, Delete: true, Key: []byte("k"),
	}
	return api.ChangesPage{Changes: []api.Change{change}, Next: request.After}, nil
}
