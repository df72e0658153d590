package client_test

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
)

// slowSocket writes 1 KiB every 10 ms.
type slowSocket struct{ net.Conn }

func (s slowSocket) Write(data []byte) (writtenBytes int, err error) {
	for writtenBytes < len(data) && err == nil {
		time.Sleep(10 * time.Millisecond)
		var count int
		count, err = s.Conn.Write(data[writtenBytes:min(writtenBytes+1024, len(data))])
		writtenBytes += count
	}
	return writtenBytes, err
}

func TestReplyThatKeepsArrivingMayExceedReplyTimeout(t *testing.T) {
	t.Parallel()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	node := &mockNode{address: listener.Addr().String()}
	value := strings.Repeat("v", 400<<10)
	reply := fmt.Sprintf("%%2\r\n+version\r\n+3:1\r\n+value\r\n$%d\r\n%s\r\n", len(value), value)
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go node.serveConnection(slowSocket{socket}, func(string) string { return reply })
		}
	}()
	// The reply takes at least 4 s.
	options := client.Options{
		DialTimeout: time.Minute, ReplyTimeout: 3 * time.Second, RetryTimeout: time.Millisecond, DisableProbes: true,
	}
	_, err = newClient(t, options, node).Get(t.Context(), "bookings", "k", client.ReadOptions{})
	require.NoError(t, err)
}
