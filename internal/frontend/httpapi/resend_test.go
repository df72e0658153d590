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
		assert.Equal(t, http.StatusGatewayTimeout, sendRequest(t, root, "POST /v1/put", large).Code, name)
	}
}
