package bench

import (
	"bytes"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQueuedSocketKeepsOrderWhilePeerDoesNotRead(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	socket, err := newQueuedSocket(dialed)
	require.NoError(t, err)

	var sent []byte
	for seed := range uint64(160) {
		value := document{seed: seed, size: largeValueSize}.appendJSON(nil)
		sent = append(sent, value...)
		_, err := socket.Write(value)
		require.NoError(t, err)
	}
	peer, err := listener.Accept()
	require.NoError(t, err)
	defer peer.Close()
	received := make([]byte, len(sent))
	_, err = io.ReadFull(peer, received)
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, received))
}
