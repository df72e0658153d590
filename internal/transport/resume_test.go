package transport

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/host"
)

// startResettingProxy closes each connection after it has forwarded a random number of the dialer's bytes.
func startResettingProxy(t *testing.T, target string, minBytes int) (address string) {
	listener, random := listenOnLoopback(t, ""), rand.New(rand.NewPCG(1, 2))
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
			byteCount := int64(minBytes + random.IntN(minBytes))
			go func() {
				_, _ = io.CopyN(server, client, byteCount)
				_ = server.(*net.TCPConn).CloseWrite()
			}()
			go func() {
				_, _ = io.Copy(client, server)
				_ = client.Close()
			}()
		}
	}()
	return listener.Addr().String()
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
