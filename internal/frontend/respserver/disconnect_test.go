package respserver_test

import (
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
)

const longestBlock = "CHANGES 0:0 BLOCK 300000\r\n"

func TestClosedConnectionIsReleasedBehindABlockedCommand(t *testing.T) {
	t.Parallel()
	node := respservertest.Start(t, respservertest.Config{})
	for _, input := range []string{
		strings.Repeat(longestBlock, 100), longestBlock + "ADMIN status\r\n",
		longestBlock + strings.Repeat("GET t k\r\n", 200),
	} {
		for _, lingerSeconds := range []int{-1, 0} { // The second closes with a reset.
			client := respservertest.Dial(t, node)
			require.Equal(t, "PONG", client.RunInline("PING\r\n"+input))
			require.NoError(t, client.Conn.(*net.TCPConn).SetLinger(lingerSeconds))
			require.NoError(t, client.Close())
		}
	}
	respservertest.WaitUntil(t, func() bool { return node.RESP.CountConnections() == 0 })
}

func TestHalfClosedClientGetsTheRepliesBehindABlockedCommand(t *testing.T) {
	t.Parallel()
	client := respservertest.Dial(t, respservertest.Start(t, respservertest.Config{}))
	client.SendText(longestBlock + "ADMIN status\r\nCHANGES 1:2 BLOCK 1\r\n")
	require.NoError(t, client.Conn.(*net.TCPConn).CloseWrite())
	require.True(t, strings.HasPrefix(client.ReadReply(), "-"))
	require.Contains(t, client.ReadReply(), "status")
	require.Contains(t, client.ReadReply(), "next 1:2")
	client.RequireEOF()
}
