package httpapi

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
)

// F288.
func TestDrainWaitsForTheReplyToARequestAndRefusesNewOnes(t *testing.T) {
	isReceived, isReleased := make(chan struct{}), make(chan struct{})
	markReceived, release := sync.OnceFunc(func() { close(isReceived) }), sync.OnceFunc(func() { close(isReleased) })
	root, node := startHandler(t, func(request *api.Request) api.Response {
		markReceived()
		<-isReleased
		return respservertest.EchoKey(request)
	})
	defer release()
	recorder := httptest.NewRecorder()
	request := httptest.NewRequestWithContext(t.Context(), "POST", "http://localhost/v1/put", strings.NewReader(putBody))
	go root.ServeHTTP(recorder, request)
	<-isReceived

	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	node.RESP.DrainClients(ctx)
	require.Error(t, ctx.Err(), "DrainClients has returned while a write was unanswered")

	refusal := sendRequest(t, root, "POST /v1/put", putBody)
	require.Equal(t, http.StatusServiceUnavailable, refusal.Code)
	require.Contains(t, refusal.Body.String(), `"reason":"closing"`)
	require.Equal(t, "close", refusal.Header().Get("Connection"))
	// An earlier attempt under the same ID may have committed.
	refusal = sendRequest(t, root, "POST /v1/put", `{"table": "t", "key": "k", "value": "v", "id": "r"}`)
	require.Equal(t, http.StatusGatewayTimeout, refusal.Code)
	require.Contains(t, refusal.Body.String(), `"reason":"closing"`)

	release()
	node.RESP.DrainClients(t.Context())
	require.True(t, recorder.Flushed)
	require.Equal(t, http.StatusOK, recorder.Code)
}

func TestDrainWaitsForNoBlockedFeedReadAndNoIncompleteBody(t *testing.T) {
	root, node := startHandler(t, nil)
	body, bodyWriter := io.Pipe()
	defer bodyWriter.Close()
	request := httptest.NewRequestWithContext(t.Context(), "POST", "http://localhost/v1/put", body)
	go root.ServeHTTP(httptest.NewRecorder(), request)
	_, err := bodyWriter.Write([]byte("{"))
	require.NoError(t, err)
	replies := make(chan *httptest.ResponseRecorder, 1)
	go func() { replies <- sendRequest(t, root, "POST /v1/changes", `{"position": "0:0", "block_ms": 60000}`) }()
	time.Sleep(50 * time.Millisecond) // A read that has not started by then gets the same refusal.

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	node.RESP.DrainClients(ctx)
	require.NoError(t, ctx.Err())
	require.Contains(t, (<-replies).Body.String(), `"reason":"closing"`)
}
