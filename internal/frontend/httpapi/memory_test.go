package httpapi

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
)

// unreadWriter records the output budget while a reply is being written.
type unreadWriter struct {
	*httptest.ResponseRecorder
	pool                    *fairshare.Pool
	chargedBytes, bodyBytes int
}

func (w *unreadWriter) Write(data []byte) (int, error) {
	w.chargedBytes, w.bodyBytes = w.pool.GetTotal(), w.bodyBytes+len(data)
	return len(data), nil
}

func TestRepliesAllocateNoMoreThanTheyReserve(t *testing.T) {
	random := rand.New(rand.NewPCG(945, 2))
	var response api.Response
	memory := fairshare.NewMemory(50 << 20)
	node := respservertest.Start(t, respservertest.Config{Memory: memory, Respond: func(*api.Request) api.Response { return response }})
	root := New(Config{Service: node.Service})
	var pointers []string
	for depth := range 64 {
		pointers = append(pointers, strings.Repeat("/a", depth))
	}
	fields, err := json.Marshal(pointers)
	require.NoError(t, err)
	nested := []byte(strings.Repeat(`{"a":`, 64) + `"` + strings.Repeat("<", 15_000) + `"` + strings.Repeat("}", 64))
	for _, test := range []struct {
		route, arguments string
		rowCount         int
		value            []byte
	}{
		{"range", "", 4, bytes.Repeat([]byte{1}, api.MaxValueBytes-100)},
		{"range", "", 1, bytes.Repeat([]byte{byte(random.IntN(8))}, 20_000+random.IntN(1<<19))},
		{"range", "", 1 + random.IntN(4), bytes.Repeat([]byte{0xff}, api.MaxValueBytes-100)},
		{"range", `, "limit": 10000`, api.MaxRangeRows, []byte{0xff}},
		{"query", `, "index": "i", "fields": ` + string(fields), 8, nested},
	} {
		response = api.Response{Rows: make([]api.Row, test.rowCount)}
		for i := range response.Rows {
			response.Rows[i] = api.Row{Key: []byte{0xff}, Value: test.value}
		}
		writer := &unreadWriter{ResponseRecorder: httptest.NewRecorder(), pool: &node.Service.Output.Pool}
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "http://127.0.0.1/v1/"+test.route,
			strings.NewReader(`{"table": "t"`+test.arguments+`}`))
		var before, after runtime.MemStats
		grantedBytes := memory.GetGrantedBytes()
		runtime.ReadMemStats(&before)
		root.ServeHTTP(writer, request)
		runtime.ReadMemStats(&after)
		description := fmt.Sprintf("%s of %d rows of %d bytes", test.route, test.rowCount, len(test.value))
		require.Equal(t, http.StatusOK, writer.Code, description)
		require.GreaterOrEqual(t, writer.chargedBytes, writer.bodyBytes, description)
		reservedBytes := int(memory.GetGrantedBytes()-grantedBytes) + writer.chargedBytes
		require.LessOrEqual(t, int(after.TotalAlloc-before.TotalAlloc), reservedBytes, description)
		require.Zero(t, memory.GetReservedBytes()+writer.pool.GetTotal(), description)
	}
}

func TestFieldsAreRefusedBeforeTheyAreSelected(t *testing.T) {
	root, node := startHandler(t, func(*api.Request) api.Response {
		// Selecting a field of it would fail with another error.
		return api.Response{Found: true, Value: bytes.Repeat([]byte("x"), 15_000)}
	})
	pool := &node.Service.Output.Pool
	pool.MinAge = math.MaxInt64
	unread := fairshare.Hold{Pool: pool}
	require.True(t, unread.TryResize(fairshare.Owner{Address: fairshare.ParseAddress("192.0.2.1:1")}, pool.Limit-20_000))
	refused := sendRequest(t, root, "POST /v1/get", `{"table": "t", "key": "k", "fields": ["", "/a", "/a/a"]}`)
	require.Equal(t, http.StatusServiceUnavailable, refused.Code)
}

func TestOptionsRequestReachesTheHandler(t *testing.T) {
	server := httptest.NewUnstartedServer(nil)
	server.Config = NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Connection", "close")
	}), slog.New(slog.DiscardHandler))
	server.Start()
	defer server.Close()
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, "OPTIONS * HTTP/1.1\r\nHost: localhost\r\n\r\n")
	require.NoError(t, err)
	reply, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer reply.Body.Close()
	require.True(t, reply.Close)
}
