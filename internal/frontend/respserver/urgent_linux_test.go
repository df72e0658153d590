package respserver_test

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
)

func TestCommandAfterAnUrgentByteIsRead(t *testing.T) {
	t.Parallel()
	client := respservertest.Dial(t, respservertest.Start(t, respservertest.Config{}))
	for range 30 { // Small reads move the connection to the poller.
		client.SendText("GET t k\r\n")
		client.ReadReply()
	}
	raw, err := client.Conn.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		require.NoError(t, unix.Sendto(int(descriptor), []byte("PING\r\n\xf2"), unix.MSG_OOB|unix.MSG_MORE, nil))
	}))
	client.SendText("PING\r\n")
	require.Equal(t, client.ReadReply(), client.ReadReply())
}
