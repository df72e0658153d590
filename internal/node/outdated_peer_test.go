package node_test

import (
	"io"
	"log/slog"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/transport"
)

// replayProbeResponse replaces n with a mock that calls onCall, and answers each call as n answers a probe now. To a
// caller, that is a node which runs but is cut off from the other members.
func (n *testNode) replayProbeResponse(onCall func(caller string)) {
	target := transport.Peer{Name: n.member.Name, Address: n.member.PeerAddress}
	response, err := transport.Call(n.t.Context(), nil, "a1", target, []byte("{}"))
	require.NoError(n.t, err)
	require.Contains(n.t, string(response), `"cluster_version"`, "the node must have passed its disk check")
	stopNodes(n)
	listener, err := new(net.ListenConfig).Listen(n.t.Context(), "tcp", target.Address)
	require.NoError(n.t, err)
	n.t.Cleanup(transport.New(transport.Config{
		Name: target.Name, Listener: listener, Logger: slog.New(slog.DiscardHandler),
		HandleCall: func(caller string, _ []byte) ([]byte, error) {
			onCall(caller)
			return response, nil
		},
	}).Close)
}

// startBlockedProxy returns the address of a proxy to target that forwards nothing until unblocked is closed.
func startBlockedProxy(t *testing.T, target string, unblocked <-chan struct{}) string {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	ctx := t.Context()
	forwardConnection := func(accepted net.Conn) {
		defer func() { _ = accepted.Close() }()
		select {
		case <-unblocked:
		case <-ctx.Done():
		}
		dialed, err := new(net.Dialer).DialContext(ctx, "tcp", target)
		if err != nil {
			return
		}
		go func() {
			_, _ = io.Copy(dialed, accepted)
			_ = dialed.Close()
		}()
		_, _ = io.Copy(accepted, dialed)
	}
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			go forwardConnection(accepted)
		}
	}()
	return listener.Addr().String()
}

// The added c1 first hears d1, whose membership precedes the removal. It reaches the current members only once it has
// called the removed machine, which still runs.
func TestReaddedNameJoinsAfterItHasHeardAnOutdatedPeerFirst(t *testing.T) {
	t.Parallel()
	nodes := startCluster(configureNodes(t, "a1", "b1", "e1", "d1", "c1"))
	current, outdated, removed, added := nodes[:3], nodes[3], nodes[4], configureNodes(t, "c1")[0]
	removedWasCalled := make(chan struct{})
	unblockProxies := sync.OnceFunc(func() { close(removedWasCalled) })
	outdated.replayProbeResponse(func(string) {})
	removed.replayProbeResponse(func(caller string) {
		if caller == added.member.Name {
			unblockProxies()
		}
	})
	connection := current[0].connectClient()
	require.Eventually(t, func() bool {
		_, err := connection.RemoveNode(t.Context(), "c1", client.Confirmed)
		return err == nil
	}, testTimeout, pollInterval)
	require.Eventually(t, func() bool {
		_, err := connection.AddNode(t.Context(), added.getDefinition(), client.Confirmed)
		return err == nil
	}, testTimeout, pollInterval)

	added.options.Members = []metadata.Member{added.member, outdated.member}
	added.options.DialAddresses = map[string]string{}
	for _, n := range current {
		added.options.Members = append(added.options.Members, n.member)
		added.options.DialAddresses[n.member.Name] = startBlockedProxy(t, n.member.PeerAddress, removedWasCalled)
	}
	startNodes(added)
	added.waitForMetric("quorate_ready", 1)
}
