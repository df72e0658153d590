package httpapi

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

func formatTransaction(operation string, count int) string {
	return `{"id": "r", "operations": [` + strings.Repeat(operation+",", count-1) + operation + "]}"
}

func TestBodyIsRefusedBeforeItIsDecoded(t *testing.T) {
	root, node := startHandler(t, nil)
	hash, err := auth.HashPassword("secret")
	require.NoError(t, err)
	node.SetState(metadata.State{Users: []metadata.User{
		{Name: "none", PasswordHash: hash},
		{Name: "writer", PasswordHash: hash, Rights: map[string]string{"t": "write"}},
	}})
	var names strings.Builder
	for i := range 100_000 {
		fmt.Fprintf(&names, `"%d":0,`, i)
	}
	emptyOperations, padding := formatTransaction("{}", 9_000_000), strings.Repeat(" ", 100_000)
	for _, test := range []struct{ user, path, body, expected string }{
		{"none", "txn", emptyOperations, "the limit for this operation and user is 65536 bytes"},
		{"none", "txn", formatTransaction("{}", 20_000), "more than 1000 elements"},
		{"none", "put", putBody + padding, "NOPERM"},
		{"writer", "txn", emptyOperations, `field \"operations\" has more than 1000 elements`},
		{"writer", "put", `{"key": {` + names.String() + `"base64": ""}}`, "JSON tokens"},
		{"writer", "get", "{}" + padding, "too large"},
		{"writer", "admin/user.create", "{}" + padding, "too large"},
	} {
		credentials := "Basic " + base64.StdEncoding.EncodeToString([]byte(test.user+":secret"))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		recorder := sendRequest(t, root, "POST /v1/"+test.path, test.body, "Authorization", credentials)
		runtime.ReadMemStats(&after)
		assert.Contains(t, recorder.Body.String(), test.expected)
		assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(3*len(test.body)+1<<20), "allocation is linear")
	}
}

func TestLargestTransactionIsAccepted(t *testing.T) {
	root, _ := startHandler(t, nil)
	operation := fmt.Sprintf(`{"operation": "put", "table": "t", "key": {"base64": "aw=="}, "value": "%s",
		"if_absent": false, "if_exists": false, "if_version": "1:1", "ttl_seconds": 1}`, strings.Repeat(`\u0001`, 4000))
	recorder := sendRequest(t, root, "POST /v1/txn", formatTransaction(operation, api.MaxOperations))
	require.Equal(t, http.StatusOK, recorder.Code, recorder.Body.String())
}

// blockedWriter stands for a client that does not read.
type blockedWriter struct {
	http.ResponseWriter
	started, unblocked chan struct{}
}

func (w blockedWriter) Write(data []byte) (int, error) {
	w.started <- struct{}{}
	<-w.unblocked
	return len(data), nil
}

func TestUnreadReportsDelayNoOther(t *testing.T) {
	root := LimitReports(http.NotFoundHandler())
	started, unblocked := make(chan struct{}), make(chan struct{})
	defer close(unblocked)
	for range 5 * reportSlotCount {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", nil)
		go root.ServeHTTP(blockedWriter{httptest.NewRecorder(), started, unblocked}, request)
		<-started
	}
	require.Equal(t, http.StatusNotFound, sendRequest(t, root, "GET /metrics", "").Code)
}
