package protocol_test

import (
	"bytes"
	"cmp"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/base/loopback/loopbacktest"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

// delayingProxy stands between a router and a node, and delays chosen input as a network could.
type delayingProxy struct {
	address, target string
	// advertised, if set, replaces address in what the router learns about the node.
	advertised atomic.Pointer[string]
	// gates maps a text to a channel. A connection that sends the text forwards nothing further until that is closed.
	gates sync.Map
	// hasDelayed says that some input has reached a gate.
	hasDelayed atomic.Bool
	// delayedChunk is the last such input.
	delayedChunk atomic.Pointer[string]
}

func startDelayingProxy(t *testing.T, target string) *delayingProxy {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	p := &delayingProxy{address: listener.Addr().String(), target: target}
	require.Len(t, p.address, len(target))
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			go p.forwardConnection(t.Context(), accepted)
		}
	}()
	return p
}

func (p *delayingProxy) delayText(text string) (release func()) {
	gate := make(chan struct{})
	p.gates.Store(text, gate)
	return func() { close(gate) }
}

func (p *delayingProxy) forwardConnection(ctx context.Context, accepted net.Conn) {
	defer accepted.Close()
	dialed, err := new(net.Dialer).DialContext(ctx, "tcp", p.target)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = dialed.Close() })
	// The router must not learn the node's own address.
	go copyChunks(accepted, dialed, func(chunk []byte) []byte {
		return bytes.ReplaceAll(chunk, []byte(p.target), []byte(*cmp.Or(p.advertised.Load(), &p.address)))
	})
	copyChunks(dialed, accepted, func(chunk []byte) []byte {
		for text, gate := range p.gates.Range {
			if bytes.Contains(chunk, []byte(text.(string))) {
				p.delayedChunk.Store(new(string(chunk)))
				p.hasDelayed.Store(true)
				select {
				case <-gate.(chan struct{}):
				case <-ctx.Done():
				}
			}
		}
		return chunk
	})
}

func copyChunks(output, input net.Conn, convertChunk func([]byte) []byte) {
	buffer := make([]byte, 64<<10)
	for count, err := input.Read(buffer); err == nil; count, err = input.Read(buffer) {
		_, _ = output.Write(convertChunk(buffer[:count]))
	}
}

func startRouter(t *testing.T, nodeAddress string) devcluster.Node {
	address := loopbacktest.ReserveAddress(t)
	arguments := []string{"router", "--listen", address, "--addr", nodeAddress}
	router := devcluster.NewCommand(t.Context(), 0, clustertest.GetExecutable(), arguments)
	router.Stderr = t.Output()
	require.NoError(t, router.Start())
	t.Cleanup(func() { _ = router.Wait() })
	require.Eventually(t, func() bool {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
		return err == nil && connection.Close() == nil
	}, waitTimeout, pollInterval)
	return devcluster.Node{ClientAddress: address}
}

// startProxiedNode returns a connection of root to a node that has the users of createUsers, and a router for it.
func startProxiedNode(t *testing.T) (direct *rawConnection, proxy *delayingProxy, router devcluster.Node) {
	t.Parallel()
	options := devcluster.Options{Groups: "a=1", NoWitness: true}
	node := clustertest.StartCluster(t, options).GetManifest().Nodes[0]
	direct = createUsers(t, node, `{"bookings": "write"}`)
	proxy = startDelayingProxy(t, node.ClientAddress)
	return direct, proxy, startRouter(t, proxy.address)
}

func TestUnknownWriteDoesNotFollowALaterUsersWrite(t *testing.T) {
	for name, isDropped := range map[string]bool{"valid user": false, "dropped user": true} {
		t.Run(name, func(t *testing.T) {
			direct, proxy, router := startProxiedNode(t)
			dialAsUser(t, router, "root").requireSuccess("PING")
			connection := dialAsUser(t, router, "app")
			connection.requireSuccess("PUT bookings k initial")
			releaseWrite := proxy.delayText("earlier")
			connection.sendLine("PUT bookings k earlier")
			if isDropped {
				require.Eventually(t, proxy.hasDelayed.Load, waitTimeout, pollInterval)
				direct.requireSuccess(`ADMIN user.drop '{"name": "app"}'`)
			}
			require.Regexp(t, "^UNKNOWN", connection.readReply().GetText())

			connection.requireSuccess("AUTH root secret")
			require.Eventually(t, func() bool {
				return connection.runLine("PUT bookings k later").GetField("position").GetText() != ""
			}, waitTimeout, pollInterval)
			releaseWrite()
			time.Sleep(300 * time.Millisecond) // A node that accepted the delayed write would commit it meanwhile.
			require.Equal(t, "later", direct.requireSuccess("GET bookings k").GetField("value").GetText())
		})
	}
}

func TestRouterWritesThroughItsSeedIfTheLeadersAddressIsUnreachable(t *testing.T) {
	t.Parallel()
	node := clustertest.StartCluster(t, devcluster.Options{Groups: "a=1", NoWitness: true}).GetManifest().Nodes[0]
	proxy := startDelayingProxy(t, node.ClientAddress)
	proxy.advertised.Store(new(loopbacktest.ReserveAddress(t)))
	connection := dialAddress(t, startRouter(t, proxy.address).ClientAddress)
	connection.requireSuccess("PUT bookings k v")
	require.Equal(t, "v", connection.requireSuccess("GET bookings k").GetField("value").GetText())
}
