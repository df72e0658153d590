package transport

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/host"
)

// startResettingProxy closes each connection after it has forwarded a random number of the dialer's bytes.
func startResettingProxy(t *testing.T, target string, minBytes int) (address string) {
	return startLimitingProxy(t, target, minBytes, func(server *net.TCPConn) { _ = server.CloseWrite() })
}

// startLimitingProxy forwards a random number of the dialer's bytes on each connection, and then calls handleLimit.
func startLimitingProxy(t *testing.T, target string, minBytes int, handleLimit func(*net.TCPConn)) (address string) {
	random := rand.New(rand.NewPCG(1, 2))
	return startProxy(t, target, func(client, server net.Conn) {
		byteCount := int64(minBytes + random.IntN(minBytes))
		go func() {
			_, _ = io.CopyN(server, client, byteCount)
			handleLimit(server.(*net.TCPConn))
		}()
		go func() {
			_, _ = io.Copy(client, server)
			_ = client.Close()
		}()
	})
}

// The last message is longer than any connection lasts, so it arrives only if a stream resumes within a message.
func TestResetConnectionsLoseAndRepeatNoMessage(t *testing.T) {
	const minConnectionBytes, numberedCount = 256 << 10, 200
	issue := newIssuer(t)
	for name, configs := range map[string][2]Config{"plain": {}, "tls": {{TLS: issue("a")}, {TLS: issue("b")}}} {
		t.Run(name, func(t *testing.T) {
			b := startNode(t, Peer{ID: 1, Name: "b"}, configs[1])
			configs[0].DialAddresses = map[string]string{"b": startResettingProxy(t, b.peer.Address, minConnectionBytes)}
			a := startNode(t, Peer{ID: 0, Name: "a"}, configs[0])
			joinNodes(a, b)
			var payloads [][]byte
			for number := range numberedCount {
				payloads = append(payloads, buildNumberedPayload(number))
			}
			payloads = append(payloads, bytes.Repeat([]byte("long"), minConnectionBytes))
			go func() {
				for _, payload := range payloads {
					a.SendDirectly(b.peer.ID, host.ChannelRequest, payload)
				}
			}()
			for number, payload := range payloads {
				require.True(t, bytes.Equal(payload, b.receiveMessage(t).payload), number)
			}
			require.Greater(t, a.GetCounters(host.ChannelRequest).Connections.Load(), uint64(5))
		})
	}
}

func TestRestartedReceiverGetsNoMessageAgain(t *testing.T) {
	b := startNode(t, Peer{ID: 1, Name: "b"}, Config{})
	proxy := startPartitionProxy(t, b.peer.Address)
	a := startNode(t, Peer{ID: 0, Name: "a"}, Config{DialAddresses: map[string]string{"b": proxy.address}})
	joinNodes(a, b)
	a.Send(b.peer.ID, host.ChannelControl, []byte("first"))
	b.receiveMessage(t)
	proxy.phase.Add(1)
	a.Send(b.peer.ID, host.ChannelControl, []byte("unacknowledged"))
	require.Eventually(t, a.getLink(b.peer.ID, host.ChannelControl).queue.isEmpty, testTimeout, time.Millisecond)
	b.Close()
	b = startNode(t, b.peer, Config{})
	joinNodes(a, b)
	proxy.phase.Add(1)
	require.Eventually(t, func() bool {
		return a.GetCounters(host.ChannelControl).Connections.Load() > 1
	}, testTimeout, redialDelay)
	a.Send(b.peer.ID, host.ChannelControl, []byte("second"))
	require.Equal(t, "second", string(b.receiveMessage(t).payload))
}

// Each message blocks the receiver for longer than stallTimeout, so every connection is replaced.
func TestSlowReceiverProgressesAndCostsFewConnections(t *testing.T) {
	const messageCount = 5
	issue := newIssuer(t)
	a, b := startPair(t, Config{TLS: issue("a")}, Config{TLS: issue("b")})
	connections, startTime := &a.GetCounters(host.ChannelReplication).Connections, time.Now()
	buildPayload := func(number int) []byte { return bytes.Repeat([]byte{byte(number)}, 1<<20) }
	for number := range messageCount {
		a.Send(b.peer.ID, host.ChannelReplication, buildPayload(number))
	}
	for number := range messageCount {
		time.Sleep(stallTimeout + acknowledgementInterval)
		require.True(t, bytes.Equal(buildPayload(number), b.receiveMessage(t).payload), number)
	}
	require.LessOrEqual(t, connections.Load(), uint64(1+time.Since(startTime)/stallTimeout))
}

// Each connection stalls before it has carried two TLS records of the maximum size.
func TestStallingConnectionsCompleteALongMessage(t *testing.T) {
	issue := newIssuer(t)
	b := startNode(t, Peer{ID: 1, Name: "b"}, Config{TLS: issue("b")})
	address := startLimitingProxy(t, b.peer.Address, tlsRecordBytes, func(*net.TCPConn) {})
	a := startNode(t, Peer{ID: 0, Name: "a"}, Config{TLS: issue("a"), DialAddresses: map[string]string{"b": address}})
	joinNodes(a, b)
	payload := bytes.Repeat([]byte("long"), tlsRecordBytes)
	a.Send(b.peer.ID, host.ChannelReplication, payload)
	require.True(t, bytes.Equal(payload, b.receiveMessage(t).payload))
}

func TestLinkRedialsAfterResetsThatFollowTheHandshake(t *testing.T) {
	const resetCount = 20
	b := startNode(t, Peer{ID: 1, Name: "b"}, Config{})
	var connectionCount atomic.Int32
	address := startProxy(t, b.peer.Address, func(client, server net.Conn) {
		go func() { _, _ = io.Copy(server, client) }()
		if connectionCount.Add(1) > resetCount {
			go func() { _, _ = io.Copy(client, server) }()
			return
		}
		go func() {
			var reply bytes.Buffer
			_ = readHandshake(io.TeeReader(server, &reply), new(helloReply))
			_, _ = client.(*net.TCPConn).SetLinger(0), server.Close()
			_, _ = client.Write(reply.Bytes())
			_ = client.Close()
		}()
	})
	a := startNode(t, Peer{ID: 0, Name: "a"}, Config{DialAddresses: map[string]string{"b": address}})
	joinNodes(a, b)
	a.sendUntilReceived(t, b, "message")
}
