package httpapi

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
)

// formatMembers returns an object of at most byteCount bytes, with short names.
func formatMembers(byteCount int) string {
	var text strings.Builder
	for i := 0; text.Len() < byteCount-20; i++ {
		fmt.Fprintf(&text, `,"%x":0`, i)
	}
	return "{" + text.String()[1:] + "}"
}

func TestBodiesAllocateNoMoreThanTheyReserve(t *testing.T) {
	memory := fairshare.NewMemory(50 << 20)
	node := respservertest.Start(t, respservertest.Config{Memory: memory, Respond: func(*api.Request) api.Response { return api.Response{} }})
	root := New(Config{Service: node.Service})
	const put = `{"operations": [{"operation": "put", "table": "t", "key": "k", "value": %s}]}`
	const check = `{"id": "i", "operations": [{"operation": "check", "table": "t", "key": "k",
		"if": [{"pointer": "", "comparison": "ne", "value": %s}]}]}`
	const excessBytes = 2 * api.MaxTransactionBytes
	for name, test := range map[string]struct {
		body   string
		status int
	}{
		"largest operand": {fmt.Sprintf(check, formatMembers(api.MaxTransactionBytes-100)), http.StatusOK},
		"largest value":   {fmt.Sprintf(put, formatMembers(api.MaxValueBytes)), http.StatusOK},
		"escaped value":   {fmt.Sprintf(put, `"`+strings.Repeat(`\u0001`, api.MaxValueBytes)+`"`), http.StatusOK},
		"base64 object":   {fmt.Sprintf(put, `{"base64": `+formatMembers(api.MaxValueBytes)+`}`), http.StatusBadRequest},
		"excess members":  {fmt.Sprintf(put, formatMembers(excessBytes)), http.StatusBadRequest},
		"long name":       {`{"` + strings.Repeat("~", excessBytes) + `": 1}`, http.StatusBadRequest},
		"long raw name":   {fmt.Sprintf(put, `{"`+strings.Repeat("~", excessBytes)+`": x}`), http.StatusBadRequest},
	} {
		writer := httptest.NewRecorder()
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "http://127.0.0.1/v1/txn", strings.NewReader(test.body))
		var before, after runtime.MemStats
		grantedBytes := memory.GetGrantedBytes()
		runtime.ReadMemStats(&before)
		root.ServeHTTP(writer, request)
		runtime.ReadMemStats(&after)
		require.Equal(t, test.status, writer.Code, "%s: %s", name, writer.Body)
		reservedBytes := int(memory.GetGrantedBytes() - grantedBytes)
		// The budgets for input and for requests cover the growing buffer, and the copies of the value.
		require.LessOrEqual(t, int(after.TotalAlloc-before.TotalAlloc), reservedBytes+4*len(test.body), name)
		if test.status != http.StatusOK {
			require.LessOrEqual(t, reservedBytes, 50<<20, name)
		}
		require.Zero(t, memory.GetReservedBytes(), name)
	}
}

func TestTrailersAreNotRetained(t *testing.T) {
	tcp, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		announcedCount := len(request.Trailer)
		body, _ := io.ReadAll(request.Body)
		fmt.Fprint(writer, announcedCount, " ", string(body))
	}), slog.New(slog.DiscardHandler))
	charged := server.Handler
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		charged.ServeHTTP(writer, request)
		fmt.Fprint(writer, " ", len(request.Trailer))
	})
	server.ConnContext = func(_ context.Context, connection net.Conn) context.Context {
		return connection.(*clientlistener.Conn).GetRequestContext()
	}
	go func() {
		_ = server.Serve(clientlistener.New(tcp.(*net.TCPListener), time.Minute, clientlistener.NewLimits(100)))
	}()
	defer server.Close()
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", tcp.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection,
		"POST / HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\nTrailer: a,b\r\n\r\n4\r\nbody\r\n0\r\nc: 1\r\n\r\n")
	require.NoError(t, err)
	reply, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	require.NoError(t, err)
	require.Equal(t, "0 body 0", string(text))
}
