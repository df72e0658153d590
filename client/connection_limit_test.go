package client_test

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/codec/resp"
)

// startFullNode returns the address of a node that answers the first command of each connection with its limit.
func startFullNode(t *testing.T) string {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			_, _ = resp.NewReader(socket, 4096).ReadValue()
			_, _ = socket.Write([]byte("-ERR max number of clients reached: this user or address holds its share\r\n"))
			_ = socket.Close()
		}
	}()
	return listener.Addr().String()
}

func TestFullNodeDeniesNoEarlierAttempt(t *testing.T) {
	full, options := startFullNode(t), client.WriteOptions{RequestID: "r1"}
	alone := newClient(t, client.Options{Addresses: []string{full}, RetryTimeout: 50 * time.Millisecond})
	_, err := alone.Commit(t.Context(), options, client.Add("t", "k", 1))
	require.ErrorIs(t, err, client.ErrUnknown)

	addresses := []string{full, startConstantNode(t, receiptReply).address}
	_, err = newClient(t, client.Options{Addresses: addresses}).Commit(t.Context(), options, client.Add("t", "k", 1))
	require.NoError(t, err)
	_, err = newClient(t, client.Options{Addresses: addresses}).RunAdminOperation(t.Context(), "status", nil)
	require.NotContains(t, fmt.Sprint(err), "max number of clients")
}
