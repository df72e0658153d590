package respserver_test

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http/httptest"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
	"github.com/tervola/quorate/internal/metadata"
)

// runWithAndWithoutTLS runs test against a node whose key "large" has a value of the maximum size.
func runWithAndWithoutTLS(t *testing.T, test func(t *testing.T, node *respservertest.Node, dial func() *respservertest.Client)) {
	largeValue := make([]byte, api.MaxValueBytes)
	config := respservertest.Config{Respond: func(request *api.Request) api.Response {
		response := respservertest.EchoKey(request)
		if string(request.Key) == "large" {
			response.Value = largeValue
		}
		return response
	}}
	t.Run("plain", func(t *testing.T) {
		node := respservertest.Start(t, config)
		test(t, node, func() *respservertest.Client { return respservertest.Dial(t, node) })
	})
	t.Run("tls", func(t *testing.T) {
		certificateSource := httptest.NewTLSServer(nil)
		certificateSource.Close()
		clientConfig := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
		clientConfig.RootCAs.AddCert(certificateSource.Certificate())
		config.TLS = certificateSource.TLS
		node := respservertest.Start(t, config)
		test(t, node, func() *respservertest.Client {
			return respservertest.NewClient(t, tls.Client(respservertest.Dial(t, node).Conn, clientConfig))
		})
	})
}

// The clients write everything before reading, far beyond the pipeline limit and the socket buffers.
func TestLongPipelinesAreAnsweredInOrder(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, _ *respservertest.Node, dial func() *respservertest.Client) {
		var input []byte
		var expected []string
		for i := range 5000 {
			key := fmt.Sprintf("%0*d", i%1000, i)
			input = resp.AppendCommand(resp.AppendCommand(resp.AppendCommand(input, "GET", "t", key), "ECHO", key), "PUT", "t",
				key, key)
			expected = append(expected, "[value "+key+" version 3:1042 in_doubt :0 ttl_ms null]", key, expectedReceipt)
		}
		clients := []*respservertest.Client{dial(), dial()}
		for _, client := range clients {
			client.SendText(string(input))
			require.NoError(t, client.Conn.(interface{ CloseWrite() error }).CloseWrite())
		}
		for _, client := range clients {
			for _, reply := range expected {
				require.Equal(t, reply, client.ReadReply())
			}
			client.RequireEOF()
		}
	})
}

func TestCommandsOfEverySizeAndFragmentation(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, _ *respservertest.Node, dial func() *respservertest.Client) {
		client, other := dial(), dial()
		for size := 1; size <= api.MaxValueBytes; size *= 2 {
			message := strings.Repeat("m", size)
			command := string(resp.AppendCommand(nil, "ECHO", message))
			client.SendText(command[:len(command)/2])
			require.Equal(t, "PONG", other.RunInline("PING"))
			client.SendText(command[len(command)/2:] + command)
			require.Equal(t, message, client.ReadReply())
			require.Equal(t, message, client.ReadReply())
		}
	})
}

func TestSlowReaderIsBoundedAndDoesNotBlockOthers(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, node *respservertest.Node, dial func() *respservertest.Client) {
		slow, other := dial(), dial()
		slow.SendText(strings.Repeat("GET t large\r\n", 2000))
		respservertest.WaitUntil(t, func() bool { return node.Service.GetStats().OutputBytes > 32<<20 })
		for range 100 {
			require.Equal(t, expectedReceipt, other.RunInline("PUT t k v"))
		}
		require.Less(t, node.Service.GetStats().OutputBytes, int64(200<<20))
		_ = slow.Close() // With unread input, closing TLS may report a reset.
		respservertest.WaitUntil(t, func() bool {
			stats := node.Service.GetStats()
			return stats.OutputBytes == 0 && node.RESP.CountConnections() == 1
		})
	})
}

func TestProtocolErrorFollowsEarlierRepliesAndCloses(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, _ *respservertest.Node, dial func() *respservertest.Client) {
		client := dial()
		require.Equal(t, expectedReceipt, client.RunInline("PUT t k v\r\n*1\r\n$99999999999\r\nunread input"))
		require.Contains(t, client.ReadReply(), "-ERR protocol error: command is too large")
		client.RequireEOF()
	})
}

func TestArgumentCountAboveTheDocumentedLimitIsNamed(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, _ *respservertest.Node, dial func() *respservertest.Client) {
		client := dial()
		require.Equal(t, expectedReceipt, client.RunInline("PUT t k v\r\n*32769"))
		require.Contains(t, client.ReadReply(), "command has 32769 arguments; the limit is 32768")
		client.RequireEOF()
	})
}

func TestShutdownAnswersReceivedCommands(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, node *respservertest.Node, dial func() *respservertest.Client) {
		client, idle := dial(), dial()
		require.Equal(t, "PONG", idle.RunInline("PING"))
		client.SendText("CHANGES 0:0 BLOCK 100000\r\nPUT t k v\r\n")
		respservertest.WaitUntil(t, func() bool { return node.Service.GetStats().SuccessCount == 1 })
		node.RESP.Shutdown(t.Context())
		require.Contains(t, client.ReadReply(), "-REFUSED")
		require.Equal(t, expectedReceipt, client.ReadReply())
		client.RequireEOF()
		idle.RequireEOF()
	})
}

func TestIdleConnectionMemory(t *testing.T) {
	const connectionCount = 300
	measureMemory := func() int {
		var stats runtime.MemStats
		for range 3 { // Pools and stacks shrink over several cycles.
			runtime.GC()
		}
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc + stats.StackInuse)
	}
	runWithAndWithoutTLS(t, func(t *testing.T, _ *respservertest.Node, dial func() *respservertest.Client) {
		before := measureMemory()
		for range connectionCount {
			require.Equal(t, expectedReceipt, dial().RunCommand("PUT", "t", "k", strings.Repeat("v", 1024)))
		}
		connectionBytes := (measureMemory() - before) / connectionCount
		t.Logf("%d bytes per connection, including the client's socket", connectionBytes)
		require.Less(t, connectionBytes, 16000)
	})
}

// exhaustedListener fails as a process at its open file limit does.
type exhaustedListener struct {
	net.Listener
	failureCount int
}

func (l *exhaustedListener) Accept() (net.Conn, error) {
	l.failureCount--
	if l.failureCount >= 0 {
		return nil, syscall.EMFILE
	}
	return l.Listener.Accept()
}

func TestServeSurvivesTheOpenFileLimit(t *testing.T) {
	node := respservertest.Start(t, respservertest.Config{})
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	wrapped := clientlistener.New(listener.(*net.TCPListener), time.Minute, clientlistener.NewLimits(100))
	go func() {
		assert.NoError(t, node.RESP.Serve(&exhaustedListener{wrapped, 3}, nil))
	}()
	node.Address = listener.Addr().String()
	require.Equal(t, "PONG", respservertest.Dial(t, node).RunInline("PING"))
}

// The mix makes connections enter and leave the poller while other connections share its rounds.
func TestEachConnectionIsSequencedInOrderUnderMixedTraffic(t *testing.T) {
	nextSerials := map[string]int{}
	node := respservertest.Start(t, respservertest.Config{Respond: func(request *api.Request) api.Response {
		table := string(request.Operations[0].Table)
		assert.Equal(t, strconv.Itoa(nextSerials[table]), string(request.Operations[0].Key))
		nextSerials[table]++
		return respservertest.EchoKey(request)
	}})
	clients := make([]*respservertest.Client, 100)
	for i := range clients {
		clients[i] = respservertest.Dial(t, node)
	}
	rareCommands := map[int]string{0: "ADMIN status", 13: "ECHO " + strings.Repeat("m", 20<<10)}
	for round := range 60 {
		for i, client := range clients {
			middle := cmp.Or(rareCommands[(round+i)%26], "PING")
			client.SendText(fmt.Sprintf("DELETE t%d %d\r\n%s\r\nDELETE t%d %d\r\n", i, 2*round, middle, i, 2*round+1))
		}
		for _, client := range clients {
			require.Equal(t, expectedReceipt, client.ReadReply())
			require.NotRegexp(t, "^-", client.ReadReply())
			require.Equal(t, expectedReceipt, client.ReadReply())
		}
	}
}

func TestWaitingCommandsAreChargedBeforeCompression(t *testing.T) {
	node := respservertest.Start(t, respservertest.Config{})
	node.SetState(metadata.State{Leader: api.NoNode})
	client := respservertest.Dial(t, node)
	client.SendText(string(resp.AppendCommand(nil, "PUT", "t", "k", strings.Repeat("v", api.MaxValueBytes))))
	respservertest.WaitUntil(t, func() bool { return node.Service.GetStats().QueuedCount == 1 })
	assert.Greater(t, node.Service.GetStats().UsedBytes, api.MaxValueBytes)
	node.SetState(metadata.State{})
	require.Equal(t, expectedReceipt, client.ReadReply())
	require.Zero(t, node.Service.GetStats().UsedBytes)
}

// A node that sets its disk aside stops the loop, so no timeout of the gateway would end the call.
func TestForcedShutdownEndsCallsWithoutAConnection(t *testing.T) {
	node := respservertest.Start(t, respservertest.Config{})
	node.SetState(metadata.State{Leader: api.NoNode})
	result := make(chan error)
	go func() {
		_, err := node.Backend.Execute(t.Context(), &api.Request{Operations: []api.Operation{{Key: []byte("k")}}})
		result <- err
	}()
	respservertest.WaitUntil(t, func() bool { return node.Service.GetStats().QueuedCount == 1 })
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	node.RESP.Shutdown(ctx)
	require.ErrorContains(t, <-result, "UNKNOWN")
}

func TestRepliesBehindAnUnansweredCommandCountOnANode(t *testing.T) {
	const replyCount, replyBytes = 100, 1000
	node := respservertest.Start(t, respservertest.Config{Respond: respservertest.EchoKey})
	client := respservertest.Dial(t, node)
	client.SendText("CHANGES 0:0 BLOCK 100000\r\n" + strings.Repeat("GET t "+strings.Repeat("k", replyBytes)+"\r\n", replyCount))
	respservertest.WaitUntil(t, func() bool { return node.Service.GetStats().OutputBytes >= replyCount*replyBytes })
	require.NoError(t, client.Close())
	node.RESP.Shutdown(t.Context())
	respservertest.WaitUntil(t, func() bool { return node.Service.GetStats().OutputBytes == 0 })
}
