package router

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/resp"
)

func TestFullNodeFailsNoLoginForGood(t *testing.T) {
	connection, node := net.Pipe()
	defer connection.Close()
	go func() {
		_, _ = resp.NewReader(node, 512).ReadValue()
		_, _ = node.Write([]byte("-ERR max number of clients reached\r\n"))
	}()
	require.True(t, isTransient(sendHello(connection, credentials{user: "ann", password: "secret"})))
}
