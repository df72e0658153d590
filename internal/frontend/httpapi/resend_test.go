package httpapi

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/metadata/auth"
)

func TestRefusalIsDefiniteOnlyWithoutAClientID(t *testing.T) {
	const withID = `{"table": "t", "key": "k", "value": "v", "id": "r"}`
	overloaded, _ := startHandler(t, func(*api.Request) api.Response {
		return api.Response{Error: api.Errorf(api.CodeRefused, "overload")}
	})
	unjoined := New(Config{Service: respservertest.Start(t, respservertest.Config{IsUnjoined: true}).Service})
	handlers := map[string]http.Handler{"overloaded": overloaded, "unjoined": unjoined, "witness": New(Config{})}
	for name, root := range handlers {
		assert.Equal(t, http.StatusServiceUnavailable, sendRequest(t, root, "POST /v1/put", putBody).Code, name)
		resend := sendRequest(t, root, "POST /v1/put", withID)
		assert.Equal(t, http.StatusGatewayTimeout, resend.Code, name)
		assert.Contains(t, resend.Body.String(), `"id":"r"`, name)
		large := strings.Replace(withID, `"v"`, `"`+strings.Repeat("v", 2*freeBodyBytes)+`"`, 1)
		resend = sendRequest(t, root, "POST /v1/put", large)
		assert.Equal(t, http.StatusGatewayTimeout, resend.Code, name)
		assert.Contains(t, resend.Body.String(), `"id":"r"`, name)
	}
}

// checkRefusalsOfPuts expects refusals of puts of valueBytes, with the ID before the value, after it, and without one.
func checkRefusalsOfPuts(t *testing.T, valueBytes int, sendPut func(body string) (status int, reply string)) {
	fields := `"table": "t", "key": "k", "value": "` + strings.Repeat("v", valueBytes) + `"`
	for _, body := range []string{`{"id": "r", ` + fields + `}`, `{` + fields + `, "id": "r"}`} {
		status, reply := sendPut(body)
		assert.Equal(t, http.StatusGatewayTimeout, status, reply)
		assert.Contains(t, reply, `"message":"id=r `)
		assert.Contains(t, reply, `"id":"r"`)
	}
	status, reply := sendPut(`{` + fields + `}`)
	assert.Equal(t, http.StatusServiceUnavailable, status, reply)
}

func TestRefusalForTheInputBudgetFindsTheRequestID(t *testing.T) {
	const budgetBytes = 10 * freeBodyBytes
	node := respservertest.Start(t, respservertest.Config{InputBudgetBytes: budgetBytes})
	root := New(Config{Service: node.Service})
	checkRefusalsOfPuts(t, 10*budgetBytes, func(body string) (int, string) {
		recorder := sendRequest(t, root, "POST /v1/put", body)
		return recorder.Code, recorder.Body.String()
	})
	withinBudget := strings.Replace(putBody, `"v"`, `"`+strings.Repeat("v", budgetBytes-100)+`"`, 1)
	assert.Equal(t, http.StatusOK, sendRequest(t, root, "POST /v1/put", withinBudget).Code, "the budget is free again")
}

// ERR would say that no attempt of the request has taken effect.
func TestUnreadableBodyOfAWriteIsUnknown(t *testing.T) {
	root, _ := startHandler(t, nil)
	for _, cause := range []error{context.Canceled, os.ErrDeadlineExceeded} {
		for path, expectedStatus := range map[string]int{
			"put": http.StatusGatewayTimeout, "get": http.StatusServiceUnavailable,
		} {
			body := io.MultiReader(strings.NewReader(`{"table": "t", "key": `), iotest.ErrReader(cause))
			recorder := httptest.NewRecorder()
			root.ServeHTTP(recorder, httptest.NewRequestWithContext(
				t.Context(), http.MethodPost, "http://127.0.0.1/v1/"+path, body))
			assert.Equal(t, expectedStatus, recorder.Code, recorder.Body.String())
			assert.Contains(t, recorder.Body.String(), cause.Error())
		}
	}
}

func TestWriteWhoseWaitForADecoderEndsIsUnknown(t *testing.T) {
	node := respservertest.Start(t, respservertest.Config{})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, "http://127.0.0.1/v1/put", nil)
	request.Pattern = putPattern
	access, err := node.Service.GetAccess(auth.Identity{})
	require.NoError(t, err)
	e := &exchange{handler: &handler{}, request: request, access: access, body: make([]byte, largeMessageBytes+1)}
	e.bodyHold = access.NewInputHold(func() {})
	require.Equal(t, api.CodeUnknown, service.ConvertError(e.decodeBody(new(writeRequest))).Code)
}

func TestRefusalForTheConnectionLimitFindsTheRequestID(t *testing.T) {
	root, _ := startHandler(t, nil)
	socket, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener := clientlistener.New(socket.(*net.TCPListener), time.Minute, clientlistener.NewLimits(100))
	defer listener.Close()
	var accepted *clientlistener.Conn
	for isIdentified := true; isIdentified; isIdentified = accepted.Identify("") {
		client, err := new(net.Dialer).DialContext(t.Context(), "tcp", socket.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = client.Close() })
		connection, err := listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		accepted = connection.(*clientlistener.Conn)
	}
	checkRefusalsOfPuts(t, 1, func(body string) (int, string) {
		recorder := httptest.NewRecorder()
		root.ServeHTTP(recorder, httptest.NewRequestWithContext(
			accepted.GetRequestContext(), http.MethodPost, "http://127.0.0.1/v1/put", strings.NewReader(body)))
		assert.Contains(t, recorder.Body.String(), "max number of clients reached")
		return recorder.Code, recorder.Body.String()
	})
}

func TestRequestIDIsFoundInABodyOfAnySize(t *testing.T) {
	long := strings.Repeat(`\"{[`, maxKeptStringBytes)
	for body, expected := range map[string]string{
		`{"value": "` + long + `", "id": "a\u0062\\"}`:                     `ab\`,
		`{"id": "r", "operations": [{"id": "no", "key": "` + long + `"}]}`: "r",
		`{"operations": [{"id": "no"}], "value": "` + long + `"}`:          "",
		"\ufeff{\n" + strings.Repeat(" ", 100_000) + `"id": "r"}`:          "r",
	} {
		id, isKnown := findRequestID(strings.NewReader(body))
		assert.True(t, isKnown, "%.40s", body)
		assert.Equal(t, expected, id, "%.40s", body)
		_, isKnown = findRequestID(strings.NewReader(body[:len(body)-1]))
		assert.False(t, isKnown, "%.40s", body)
	}
}
