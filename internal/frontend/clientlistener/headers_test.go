package clientlistener

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTLSInputIsChargedUntilTheServerGetsIt(t *testing.T) {
	limits := NewLimitsWithin(100, Memory{LimitBytes: minLimitBytes, IsTLS: true})
	tcp, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer tcp.Close()
	listener := New(tcp.(*net.TCPListener), time.Minute, limits)
	listener.IsHTTP = true
	client, err := new(net.Dialer).DialContext(t.Context(), "tcp", tcp.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	c := accepted.(*Conn)
	receiveBytes := func(byteCount int) {
		go func(data []byte) { _, _ = client.Write(data) }(make([]byte, byteCount)) // These are no records of data.
		for count := 0; byteCount > 0; byteCount -= count {
			count, err = c.Read(make([]byte, byteCount))
			require.NoError(t, err)
			require.LessOrEqual(t, count, maxTLSReadBytes)
		}
	}
	const messageBytes = 256 << 10
	for _, recordProgress := range []func(){c.ExpectHeader, func() { c.AcceptHeader(0) }, c.RecordBodyProgress, func() { _ = c.Close() }} {
		receiveBytes(freePendingBytes)
		require.Zero(t, limits.headers.GetTotal())
		receiveBytes(messageBytes - freePendingBytes)
		require.GreaterOrEqual(t, limits.headers.GetTotal(), 2*messageBytes)
		recordProgress()
		require.Zero(t, limits.headers.GetTotal())
	}
}
