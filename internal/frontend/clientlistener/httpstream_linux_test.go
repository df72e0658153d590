package clientlistener

import (
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/frontend/arrival"
	"github.com/tervola/quorate/internal/frontend/arrival/tlstest"
	"github.com/tervola/quorate/internal/host"
)

// streamFixture has a clock that stands at one hour until serveRequests, so an arrival time shows which rule gave it.
type streamFixture struct {
	t            *testing.T
	client       net.Conn
	listener     *HTTPListener
	stream       *HTTPStream
	now          atomic.Int64
	arrivalTimes chan host.Time
}

func newStreamFixture(t *testing.T) *streamFixture {
	tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	f := &streamFixture{t: t, arrivalTimes: make(chan host.Time, 10)}
	f.now.Store(int64(time.Hour))
	f.listener = &HTTPListener{
		Listener: New(tcp, time.Minute, NewLimits(1000)),
		Monitor:  &arrival.Monitor{ReadClock: func() host.Time { return host.Time(f.now.Load()) }, IsManual: true},
		Server:   &http.Server{ReadHeaderTimeout: time.Minute, ErrorLog: log.New(io.Discard, "", 0)},
	}
	f.client, err = net.Dial("tcp", tcp.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _, _, _ = f.client.Close(), f.listener.Server.Close(), tcp.Close() })
	return f
}

func (f *streamFixture) acceptStream(config *tls.Config) error {
	f.listener.TLS = config
	accepted, err := f.listener.Accept()
	require.NoError(f.t, err)
	f.stream = accepted.(*HTTPStream)
	if f.stream.needsHandshake {
		f.stream.needsHandshake = false
		require.True(f.t, f.stream.runHandshake())
	}
	return nil
}

// acceptedListener returns stream first.
type acceptedListener struct {
	net.Listener
	stream net.Conn
}

func (l *acceptedListener) Accept() (stream net.Conn, err error) {
	if stream, l.stream = l.stream, nil; stream != nil {
		return stream, nil
	}
	return l.Listener.Accept()
}

// serveRequests starts after the client's input has waited for an hour.
func (f *streamFixture) serveRequests(afterBody func()) {
	f.now.Add(int64(time.Hour))
	f.listener.Server.Handler = http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, err := io.Copy(io.Discard, request.Body)
		if f.t.Context().Err() != nil {
			return // The test has not awaited this request, and closes its connection.
		}
		assert.NoError(f.t, err)
		afterBody()
		f.arrivalTimes <- f.stream.GetArrivalTime()
	})
	go func() { _ = f.listener.Server.Serve(&acceptedListener{f.listener, f.stream}) }()
}

func (f *streamFixture) sendText(text string) {
	_, err := io.WriteString(f.client, text)
	assert.NoError(f.t, err)
}

func formatRequest(bodyBytes int) string {
	return fmt.Sprintf("POST / HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s",
		bodyBytes, strings.Repeat("x", bodyBytes))
}

func TestHTTPRequestIsDatedByItsOwnLastByteOnly(t *testing.T) {
	for _, bodyBytes := range []int{0, 100, 20_000} {
		request := formatRequest(bodyBytes)
		for _, trailer := range []string{"", "P", "\r\n", request} {
			t.Run(fmt.Sprint(bodyBytes, "/", len(trailer)), func(t *testing.T) {
				f := newStreamFixture(t)
				require.NoError(t, f.acceptStream(nil))
				f.sendText(request + trailer)
				f.serveRequests(func() {})
				require.Equal(t, trailer == "", <-f.arrivalTimes > time.Hour)
			})
		}
		for _, trailer := range append(tlstest.ListTrailers(), "nothing", "request") {
			t.Run(fmt.Sprint(bodyBytes, "/TLS/", trailer), func(t *testing.T) {
				f, input := newStreamFixture(t), request
				if trailer == "request" {
					input += request
				}
				tlstest.Connect(t, f.client, f.acceptStream).Send(input, trailer)
				f.serveRequests(func() {})
				require.Equal(t, trailer == "nothing", <-f.arrivalTimes > time.Hour)
			})
		}
	}
}

// net/http has buffered the second request when it reads the first byte of the third.
func TestBufferedHTTPRequestIsNotDatedByALaterRead(t *testing.T) {
	f, request := newStreamFixture(t), formatRequest(10)
	require.NoError(t, f.acceptStream(nil))
	f.sendText(request + request + request[:2])
	f.serveRequests(func() {
		f.now.Add(int64(time.Hour))
		f.listener.Monitor.Poll()
		f.sendText("S")
		time.Sleep(20 * time.Millisecond) // The background read may run.
	})
	for range 2 {
		require.LessOrEqual(t, <-f.arrivalTimes, time.Hour)
	}
}

func TestHTTPStreamSeesThatItsClientHasClosed(t *testing.T) {
	f := newStreamFixture(t)
	require.NoError(t, f.acceptStream(nil))
	f.sendText("unread")
	require.False(t, f.stream.HasClosed())
	require.NoError(t, f.client.Close())
	require.Eventually(t, f.stream.HasClosed, time.Minute, time.Millisecond)
}

func TestHTTPStreamSeesACloseNotifyWithoutFIN(t *testing.T) {
	f := newStreamFixture(t)
	require.NoError(t, tlstest.Connect(t, f.client, f.acceptStream).CloseWrite())
	_, err := f.stream.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	require.True(t, f.stream.HasClosed())
}

func TestPlainRequestToAnHTTPSListenerGetsAnExplanation(t *testing.T) {
	f, certificateSource := newStreamFixture(t), httptest.NewTLSServer(nil)
	certificateSource.Close()
	f.listener.TLS = certificateSource.TLS
	go func() { _ = f.listener.Server.Serve(f.listener) }()
	f.sendText(formatRequest(0))
	reply, err := io.ReadAll(f.client)
	require.NoError(t, err)
	require.Equal(t, plainRequestReply, string(reply))
}

func TestIdleHTTPConnectionClosesWithoutAReply(t *testing.T) {
	f := newStreamFixture(t)
	f.listener.Server.ReadHeaderTimeout = time.Millisecond
	go func() { _ = f.listener.Server.Serve(f.listener) }()
	reply, err := io.ReadAll(f.client)
	require.NoError(t, err)
	require.Empty(t, reply)
}
