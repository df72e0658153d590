package clientlistener

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const testRequestBytes = 1000

func TestReadRequestWaitsForAWholeRequest(t *testing.T) {
	const post = "POST / HTTP/1.1\r\nHost: h\r\n"
	for text, expectedErr := range map[string]error{
		"GET / HTTP/1.1\r\nHost: h\r\n\r\n":                    nil,
		"GET / HTTP/1.0\n\n":                                   nil,
		"malformed\r\n\r\n":                                    nil,
		post + "Content-Length: 2\r\n\r\nab":                   nil,
		"POST /v1/put HTTP/1.1\r\nContent-Length: 999\r\n\r\n": nil,
		"POST /v1/put HTTP/1.1\r\nContent-Length: 3\r\n\r\nab": io.EOF,
		post + "Content-Length: 3\r\n\r\nab":                   io.EOF,
		post + "\r":                                            io.EOF,
		post + "Content-Length: 999\r\n\r\n":                   errRequestSize,
		post + "Transfer-Encoding: chunked\r\n\r\n":            errRequestSize,
		post + "X: " + strings.Repeat("x", testRequestBytes):   errRequestSize,
	} {
		for _, source := range []io.Reader{strings.NewReader(text), iotest.OneByteReader(strings.NewReader(text))} {
			data, err := readRequest(source, testRequestBytes)
			assert.ErrorIs(t, err, expectedErr, text)
			if expectedErr == nil {
				assert.Equal(t, text, string(data))
			}
		}
	}
}

// A server must be able to reject, or to read to its end, each request that passes the gate.
func FuzzReadRequest(f *testing.F) {
	f.Add([]byte("POST / HTTP/1.1\r\nHost: h\r\n folded\r\nContent-Length: 2\r\n\r\nabc"))
	f.Add([]byte("GET / HTTP/1.0\n\r\n"))
	f.Add([]byte("POST /v1/put HTTP/1.1\r\nContent-Length: 500\r\n\r\n" + strings.Repeat("x", 500)))
	f.Fuzz(func(t *testing.T, input []byte) {
		data, err := readRequest(iotest.HalfReader(bytes.NewReader(input)), testRequestBytes)
		if err != nil {
			return
		}
		require.True(t, bytes.HasPrefix(input, data))
		require.LessOrEqual(t, len(data), testRequestBytes)
		source := bufio.NewReader(io.MultiReader(bytes.NewReader(data), iotest.ErrReader(iotest.ErrTimeout)))
		request, err := http.ReadRequest(source)
		require.NotErrorIs(t, err, iotest.ErrTimeout)
		if err != nil {
			return
		}
		maxBodyBytes := int64(testRequestBytes - len(data) + source.Buffered())
		canBodyWait := request.ContentLength >= 0 && request.ContentLength <= maxBodyBytes && request.Header.Get("Expect") == ""
		if canBodyWait || !IsAPIRequest(request) {
			_, err = io.Copy(io.Discard, request.Body)
			require.NoError(t, err)
		}
	})
}

func startGate(t *testing.T, timeout time.Duration) (gate *RequestGate, sendText func(string) net.Conn) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	gate = NewRequestGate(listener, testRequestBytes, timeout)
	t.Cleanup(func() { _ = gate.Close() })
	return gate, func(text string) net.Conn {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		_, err = io.WriteString(connection, text)
		require.NoError(t, err)
		return connection
	}
}

func TestRequestGateAcceptsInOrderOfCompletion(t *testing.T) {
	gate, sendText := startGate(t, time.Minute)
	requirePath := func(expected string) {
		accepted, err := gate.Accept()
		require.NoError(t, err)
		defer accepted.Close()
		request, err := http.ReadRequest(bufio.NewReader(accepted))
		require.NoError(t, err)
		require.Equal(t, expected, request.URL.Path)
	}
	slow := sendText("GET /slow HTTP/1.1\r\n")
	sendText("GET /fast HTTP/1.1\r\n\r\n")
	requirePath("/fast")
	_, err := io.WriteString(slow, "\r\n")
	require.NoError(t, err)
	requirePath("/slow")
	require.NoError(t, gate.Close())
	_, err = gate.Accept()
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestRequestGateClosesAtItsTimeout(t *testing.T) {
	_, sendText := startGate(t, time.Millisecond)
	_, err := sendText("").Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

// A slow machine only makes the requests take longer.
func TestRequestGatePacesRequests(t *testing.T) {
	const roundCount = 10
	gate, sendText := startGate(t, time.Minute)
	start := time.Now()
	for range gateSlotCount*roundCount + 1 {
		sendText("GET /metrics HTTP/1.1\r\n\r\n")
		accepted, err := gate.Accept()
		require.NoError(t, err)
		require.NoError(t, accepted.Close())
	}
	require.GreaterOrEqual(t, time.Since(start), roundCount*gateInterval)
}
