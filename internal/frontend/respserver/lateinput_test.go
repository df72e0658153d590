package respserver_test

import (
	"crypto/tls"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
)

// The poller gets one event for all that has arrived while it was busy: any number of buffers and TLS records, a partial
// command, and the end of input.
func TestInputThatAccumulatedIsReadWhole(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, node *respservertest.Node, dial func() *respservertest.Client) {
		node.RESP.UseRouterBuffers()
		command := "PUT t k " + strings.Repeat("v", 1014) + "\r\n" // Eight of them fill a buffer exactly.
		clients := make([]*respservertest.Client, 60)
		for index := range clients {
			clients[index] = dial()
			require.Equal(t, "PONG", clients[index].RunInline("PING"))
		}
		isBlocked, unblock := make(chan struct{}), make(chan struct{})
		node.Loop.Post(func() {
			close(isBlocked)
			<-unblock
		})
		<-isBlocked
		for index, client := range clients {
			for range 1 + index/3 {
				client.SendText(command)
			}
			switch connection := client.Conn; index % 3 {
			case 1:
				client.SendText("PI")
			case 2:
				if secure, isTLS := connection.(*tls.Conn); isTLS {
					connection = secure.NetConn()
				}
				require.NoError(t, connection.(*net.TCPConn).CloseWrite())
			}
		}
		close(unblock)
		for index, client := range clients {
			for range 1 + index/3 {
				require.Equal(t, expectedReceipt, client.ReadReply())
			}
			switch index % 3 {
			case 1:
				require.Equal(t, "PONG", client.RunInline("NG"))
			case 2:
				client.RequireEOF()
			}
		}
	})
}
