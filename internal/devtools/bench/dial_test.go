package bench

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/resp"
)

func TestOnlyARefusedHandshakeIsRetried(t *testing.T) {
	for message, isFinal := range map[string]bool{
		"REFUSED the node is starting": false, connectionLimitError: false, "NOAUTH invalid password": true,
	} {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		go func() {
			defer func() { _ = listener.Close() }()
			if socket, err := listener.Accept(); err == nil {
				_, _ = socket.Read(make([]byte, 64))
				_, _ = socket.Write(resp.AppendError(nil, message))
				_ = socket.Close()
			}
		}()
		dialer, err := newDialer([]Gateway{{Address: listener.Addr().String()}}, Credentials{})
		require.NoError(t, err)
		_, err = dialer.openStream(t.Context(), 0, handshakeBufferSize, time.Minute)
		require.ErrorContains(t, err, message)
		require.Equal(t, isFinal, errors.Is(err, errRejected), message)
		require.NotErrorIs(t, err, errCommandRejected)
	}
}
