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
			client := dialNode(t, node)
			require.Equal(t, "PONG", client.runInline("PING\r\n"+input))
			require.NoError(t, client.Conn.(*net.TCPConn).SetLinger(lingerSeconds))
			require.NoError(t, client.Close())
		}
	}
	waitUntil(t, func() bool { return node.Server.GetStats().ConnectionCount == 0 })
}

func TestHalfClosedClientGetsTheRepliesBehindABlockedCommand(t *testing.T) {
	t.Parallel()
	client := dialNode(t, respservertest.Start(t, respservertest.Config{}))
	client.sendText(longestBlock + "ADMIN status\r\nCHANGES 1:2 BLOCK 1\r\n")
	require.NoError(t, client.Conn.(*net.TCPConn).CloseWrite())
	require.True(t, strings.HasPrefix(client.readReply(), "-"))
	require.Contains(t, client.readReply(), "status")
	require.Contains(t, client.readReply(), "next 1:2")
	client.requireEOF()
}
