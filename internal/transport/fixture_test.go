package transport

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/loopback/loopbacktest"
	"github.com/tervola/quorate/internal/host"
)

const testTimeout = 20 * time.Second

type receivedMessage struct {
	from    api.NodeID
	channel host.Channel
	payload []byte
}

type testNode struct {
	*Transport
	peer     Peer
	messages chan receivedMessage
}

func listenOnLoopback(t testing.TB, address string) net.Listener {
	t.Helper()
	if address == "" {
		address = loopbacktest.ReserveAddress(t)
	}
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// startNode starts peer, on a free port unless it has an address.
func startNode(t testing.TB, peer Peer, config Config) *testNode {
	t.Helper()
	n := &testNode{peer: peer, messages: make(chan receivedMessage)}
	config.Name, config.Listener, config.Logger = peer.Name, listenOnLoopback(t,
		peer.Address), slog.New(slog.DiscardHandler)
	config.Receive = func(from api.NodeID, channel host.Channel, payload []byte) {
		select {
		case n.messages <- receivedMessage{from, channel, payload}:
		case <-t.Context().Done():
		}
	}
	config.HandleCall = func(caller string, request []byte) ([]byte, error) {
		return append([]byte(caller+":"), request...), nil
	}
	n.peer.Address, n.Transport = config.Listener.Addr().String(), New(config)
	t.Cleanup(n.Close)
	return n
}

func joinNodes(nodes ...*testNode) {
	var peers []Peer
	for _, n := range nodes {
		peers = append(peers, n.peer)
	}
	for _, n := range nodes {
		n.SetPeers("cluster", peers)
	}
}

func startPair(t testing.TB, first, second Config) (a, b *testNode) {
	t.Helper()
	a, b = startNode(t, Peer{ID: 0, Name: "a"}, first), startNode(t, Peer{ID: 1, Name: "b"}, second)
	joinNodes(a, b)
	return a, b
}

func (n *testNode) receiveMessage(t testing.TB) receivedMessage {
	t.Helper()
	select {
	case message := <-n.messages:
		return message
	case <-time.After(testTimeout):
		require.FailNow(t, "no message arrived")
		return receivedMessage{}
	}
}

// sendUntilReceived repeats text, as a protocol would, until target has received it.
func (n *testNode) sendUntilReceived(t testing.TB, target *testNode, text string) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); {
		n.Send(target.peer.ID, host.ChannelControl, []byte(text))
		select {
		case message := <-target.messages:
			if string(message.payload) == text {
				return
			}
		case <-time.After(20 * time.Millisecond):
		}
	}
	require.FailNow(t, "no message arrived")
}

func createCertificate(t testing.TB, template *x509.Certificate, authority *tls.Certificate) tls.Certificate {
	t.Helper()
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	authority = cmp.Or(authority, &tls.Certificate{Leaf: template, PrivateKey: privateKey})
	template.NotAfter = time.Now().Add(time.Hour)
	encoded, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, publicKey, authority.PrivateKey)
	require.NoError(t, err)
	leaf, err := x509.ParseCertificate(encoded)
	require.NoError(t, err)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: privateKey, Leaf: leaf}
}

// newIssuer returns a function that issues node identities under one new authority.
func newIssuer(t testing.TB) func(name string) *tls.Config {
	authority := createCertificate(t, &x509.Certificate{
		Subject: pkix.Name{CommonName: "authority"}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}, nil)
	roots := x509.NewCertPool()
	roots.AddCert(authority.Leaf)
	return func(name string) *tls.Config {
		certificate := createCertificate(t, &x509.Certificate{DNSNames: []string{name}}, &authority)
		return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: roots, Certificates: []tls.Certificate{certificate}}
	}
}

// partitionProxy forwards connections. A connection that has existed during a partition stays open and
// silent for good, like one in a long retransmission backoff.
type partitionProxy struct {
	address string
	// phase is odd during a partition.
	phase atomic.Int32
}

// startProxy connects each client to target, and calls serve, which must not block.
func startProxy(t testing.TB, target string, serve func(client, server net.Conn)) (address string) {
	listener := listenOnLoopback(t, "")
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			server, err := new(net.Dialer).DialContext(t.Context(), "tcp", target)
			if err != nil {
				return
			}
			context.AfterFunc(t.Context(), func() { _, _ = client.Close(), server.Close() })
			serve(client, server)
		}
	}()
	return listener.Addr().String()
}

func startPartitionProxy(t testing.TB, target string) *partitionProxy {
	proxy := new(partitionProxy)
	proxy.address = startProxy(t, target, func(client, server net.Conn) {
		phase := proxy.phase.Load()
		go proxy.forwardBytes(client, server, phase)
		go proxy.forwardBytes(server, client, phase)
	})
	return proxy
}

func (p *partitionProxy) forwardBytes(source, destination net.Conn, phase int32) {
	buffer := make([]byte, 4096)
	for {
		count, err := source.Read(buffer)
		if err != nil || phase%2 == 1 || phase != p.phase.Load() {
			return
		}
		_, _ = destination.Write(buffer[:count])
	}
}
