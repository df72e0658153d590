package httpapi

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
)

func TestRefusalIsDefiniteOnlyWithoutAClientID(t *testing.T) {
	const withID = `{"table": "t", "key": "k", "value": "v", "id": "r"}`
	overloaded, _ := startHandler(t, func(*api.Request) api.Response {
		return api.Response{Error: api.Errorf(api.CodeRefused, "overload")}
	})
	unjoined := New(Config{Backend: respservertest.Start(t, respservertest.Config{IsUnjoined: true}).Server})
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
