package httpapi

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/strictjson"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

const putBody = `{"table": "t", "key": "k", "value": "v"}`

func startHandler(t testing.TB, respond func(*api.Request) api.Response) (http.Handler, *respservertest.Node) {
	node := respservertest.Start(t, respservertest.Config{Respond: respond})
	return New(Config{Service: node.Service, Fallback: http.NotFoundHandler(), AllowedHosts: []string{"a1.test"}}), node
}

// sendRequest calls the handler in process. headers alternates names and values.
func sendRequest(
	t *testing.T, root http.Handler, methodAndPath, body string, headers ...string,
) *httptest.ResponseRecorder {
	method, path, _ := strings.Cut(methodAndPath, " ")
	request := httptest.NewRequestWithContext(t.Context(), method, path, strings.NewReader(body))
	request.Header.Set("Host", "127.0.0.1:7500")
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	request.Host = request.Header.Get("Host")
	recorder := httptest.NewRecorder()
	root.ServeHTTP(recorder, request)
	return recorder
}

func TestTransactionReachesTheLeaderAndUnknownCarriesItsID(t *testing.T) {
	var received api.Request
	root, _ := startHandler(t, func(request *api.Request) api.Response {
		received = *request
		return api.Response{Error: api.Errorf(api.CodeUnknown, "cause")}
	})
	sendRequest(t, root, "POST /v1/txn", "\ufeff"+`{"id": "r", "scope": "all", "operations": [
		{"operation": "ADD", "table": "t", "key": "k", "delta": -1, "min": 0},
		{"operation": "put", "table": "t", "key": "k", "value": {"base64": "/wA="}, "if_version": "1:2", "ttl_seconds": 5}]}`)
	table, key := []byte("t"), []byte("k")
	require.Equal(t, api.HashRequestID([]byte("r")), received.ID)
	require.Equal(t, "all", string(received.Scope))
	require.Equal(t, []api.Operation{
		{Kind: api.OpAdd, Table: table, Key: key, Delta: -1, Max: math.MaxInt64},
		{
			Table: table, Key: key, Value: []byte{0xff, 0}, Condition: api.IfVersion, Version: api.Position{Epoch: 1, Index: 2},
			TTLSeconds: 5,
		},
	}, received.Operations)
	require.Equal(t, api.ComputeFingerprint(received.Operations), received.Fingerprint)

	recorder := sendRequest(t, root, "POST /v1/put", putBody)
	require.Equal(t, http.StatusGatewayTimeout, recorder.Code)
	var reply errorReply
	require.NoError(t, json.Unmarshal(recorder.Body.Bytes(), &reply))
	require.Equal(t, received.ID, api.HashRequestID([]byte(reply.ID)))
}

func TestWriteWithoutAnIDReachesATableThatIsWritableWhileFenced(t *testing.T) {
	root, node := startHandler(t, func(request *api.Request) api.Response {
		if request.FirstEpoch == 0 {
			return api.Response{Error: api.Errorf(api.CodeRefused, "fenced").WithReason(api.ErrorFencedResend)}
		}
		return respservertest.EchoKey(request)
	})
	node.SetState(metadata.State{Epoch: 2})
	assert.Equal(t, http.StatusOK, sendRequest(t, root, "POST /v1/put", putBody).Code)
	const withID = `{"table": "t", "key": "k", "value": "v", "id": "r"}`
	refused := sendRequest(t, root, "POST /v1/put", withID)
	assert.Equal(t, http.StatusGatewayTimeout, refused.Code)
	assert.Contains(t, refused.Body.String(), "REFUSED fenced")
	assert.Contains(t, refused.Body.String(), `"reason":"fenced_resend"`)
}

// The handler sends such a write twice, and the first attempt has compressed its value (F357).
func TestWriteWithoutAnIDKeepsItsValueOnAFencedTable(t *testing.T) {
	var received []byte
	root, node := startHandler(t, func(request *api.Request) api.Response {
		if request.FirstEpoch == 0 {
			return api.Response{Error: api.Errorf(api.CodeRefused, "fenced").WithReason(api.ErrorFencedResend)}
		}
		received = bytes.Clone(request.Operations[0].Value)
		return respservertest.EchoKey(request)
	})
	node.SetState(metadata.State{Epoch: 2})
	value := strings.Repeat("confirmed ", 100)
	recorder := sendRequest(t, root, "POST /v1/put", `{"table": "t", "key": "k", "value": "`+value+`"}`)
	require.Equal(t, http.StatusOK, recorder.Code)
	require.Less(t, len(received), len(value), "the value is compressed")
	decoded, err := node.Service.DecodeValue(received)
	require.Nil(t, err)
	require.Equal(t, value, string(decoded))
}

func TestReplyFormats(t *testing.T) {
	root, _ := startHandler(t, nil)
	for _, test := range [][3]string{
		{"POST /v1/put", putBody, `{"position": "3:1042", "rule": "ANY 2 CLUSTER", "degraded": true, "reason": "monitor",
			"confirmed_by": ["a1", "a2"], "at_risk": false, "leader": "a1", "results": [], "replayed": false}`},
		{"POST /v1/get", `{"table": "t", "key": {"base64": "/wA="}}`, `{"value": {"base64": "/wA="}, "version": "3:1042", "in_doubt": false,
			"ttl_ms": null}`},
		{"POST /v1/range", `{"table": "t", "start": "a"}`, `{"rows": [{"key": "a", "value": "a", "version": "3:1042", "ttl_ms": null}],
			"next": null, "in_doubt": false}`},
		{"POST /v1/cancel", `{"id": "r"}`, `{"state": "committed", "position": "3:1042", "rule": "ANY 2 CLUSTER",
			"confirmed_by": ["a1", "a2"], "at_risk": false, "user": null}`},
		{"POST /v1/admin/table.list", `{}`, `["", "table.list", "{}"]`},
		{"GET /v1/losses", "", `{"losses": []}`},
	} {
		assert.JSONEq(t, test[2], sendRequest(t, root, test[0], test[1]).Body.String())
	}
}

func TestLargeReadIsRefusedWhileRepliesAreUnread(t *testing.T) {
	root, node := startHandler(t, func(*api.Request) api.Response {
		return api.Response{Found: true, Value: make([]byte, 100<<10)}
	})
	const getBody = `{"table": "t", "key": "k"}`
	access, err := node.Service.GetAccess(auth.Identity{})
	require.NoError(t, err)
	access.Address = fairshare.ParseAddress("192.0.2.1:1") // As in httptest.
	unread := access.NewOutputHold(func() {})
	require.Nil(t, unread.Resize(512<<20))
	require.Equal(t, http.StatusServiceUnavailable, sendRequest(t, root, "POST /v1/get", getBody).Code)
	require.Equal(t, http.StatusOK, sendRequest(t, root, "POST /v1/put", putBody).Code)
	unread.Release()
	require.Equal(t, http.StatusOK, sendRequest(t, root, "POST /v1/get", getBody).Code)
	require.Zero(t, node.Service.GetStats().OutputBytes)
}

func TestInvalidBodiesNameTheCause(t *testing.T) {
	root, node := startHandler(t, nil)
	for _, test := range [][3]string{
		{"put", `{"table": "t", "key": "k", "value": "v", "ifabsent": true}`, "unknown field"},
		{"put", `{"table": "t", "key": "k"}`, "put requires value"},
		{"put", `{"table": "t", "key": "k", "value": 1}`, "expected a string or"},
		{"put", `{"table": "t", "key": "k", "value": "\ud800"}`, "surrogate"},
		{"put", "{\"key\": \"\xff\"}", "invalid UTF-8"},
		{"put", putBody + "{}", "after top-level value"},
		{"put", strings.Repeat(" ", maxBodyBytes+1), "too large"},
		{"add", `{"table": "t", "key": "k", "delta": 1}`, "needs an ID"},
		{"delete", `{"table": "t", "key": "k", "if_absent": true}`, "if_absent"},
		{"range", `{"table": "t", "limit": 0}`, "LIMIT"},
		{"put", `{"table": "t", "key": "k", "value": "v", "if_absent": true, "if_exists": true}`, "mutually exclusive"},
		{"put", `{"table": "t", "key": "k", "value": "v", "if_exists": true, "if_version": "1:2"}`, "mutually exclusive"},
		{"put?if_absent=true", putBody, "unexpected query"},
		{"get", `{"table": "t", "key": "k", "stale_ms": 0, "after": "1:2"}`, "mutually exclusive"},
		{"add", `{"table": "t", "key": "k", "id": "r", "delta": 010}`, "invalid character '1'"},
		{"await", `{}`, "position is required"},
		{"outcome", `{}`, "request ID has 0 bytes"},
	} {
		recorder := sendRequest(t, root, "POST /v1/"+test[0], test[1])
		assert.Equal(t, http.StatusBadRequest, recorder.Code)
		assert.Contains(t, recorder.Body.String(), test[2])
	}
	assert.Contains(t, sendRequest(t, root, "POST /v1/put", putBody, "If-None-Match", "*").Body.String(), "use if_version")
	require.Zero(t, node.Service.GetStats().SuccessCount)
}

func TestOtherOriginsAndHostNamesAreRejected(t *testing.T) {
	root, _ := startHandler(t, nil)
	for header, expected := range map[[2]string]int{
		{"Origin", "http://other.test"}:     http.StatusForbidden,
		{"Origin", "http://127.0.0.1:8080"}: http.StatusForbidden,
		{"Sec-Fetch-Site", "cross-site"}:    http.StatusForbidden,
		{"Host", "other.test:7500"}:         http.StatusForbidden,
		{"Origin", "http://127.0.0.1:7500"}: http.StatusOK,
		{"Host", "A1.test:7500"}:            http.StatusOK,
		{"Host", "[::1]:7500"}:              http.StatusOK,
		{"Host", "localhost"}:               http.StatusOK,
	} {
		assert.Equal(t, expected, sendRequest(t, root, "POST /v1/put", putBody, header[:]...).Code, header)
		assert.Equal(t, expected, sendRequest(t, root, "GET /v1/openapi.json", "", header[:]...).Code, header)
	}
	require.Equal(t, http.StatusForbidden, sendRequest(t, root, "GET /metrics", "", "Host", "other.test").Code)
}

func TestBasicAuthenticationAndRights(t *testing.T) {
	root, node := startHandler(t, nil)
	hash, err := auth.HashPassword("secret")
	require.NoError(t, err)
	node.SetState(metadata.State{
		Users: []metadata.User{{Name: "app", PasswordHash: hash, Rights: map[string]string{"t": "read"}}},
	})
	credentials := []string{"Authorization", "Basic " + base64.StdEncoding.EncodeToString([]byte("app:secret"))}
	require.Equal(t, http.StatusUnauthorized, sendRequest(t, root, "GET /v1/status", "").Code)
	require.Equal(t, http.StatusForbidden, sendRequest(t, root, "POST /v1/put", putBody, credentials...).Code)
	require.Equal(t, http.StatusOK, sendRequest(t, root, "POST /v1/range", `{"table": "t"}`, credentials...).Code)
}

func FuzzByteStringRoundTrip(f *testing.F) {
	f.Add([]byte("\xff"))
	f.Add([]byte("<\ufffd\x00\\ufffd>"))
	f.Fuzz(func(t *testing.T, data []byte) {
		encoded, err := json.Marshal(byteString(data))
		require.NoError(t, err)
		var decoded byteString
		require.NoError(t, strictjson.Decode(encoded, &decoded))
		require.Equal(t, string(data), string(decoded))
	})
}

func FuzzTransactionBody(f *testing.F) {
	root, _ := startHandler(f, nil)
	f.Add(`{"id": "r", "operations": [{"operation": "check", "table": "t", "key": {"base64": "AA=="}, "if_version": "1:2"}]}`)
	f.Fuzz(func(t *testing.T, body string) {
		recorder := sendRequest(t, root, "POST /v1/txn", body)
		require.Contains(t, []int{http.StatusOK, http.StatusBadRequest}, recorder.Code)
		require.True(t, json.Valid(recorder.Body.Bytes()))
	})
}
