package httpapi

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
)

func TestValueMayBeADocument(t *testing.T) {
	var stored []byte
	root, _ := startHandler(t, func(request *api.Request) api.Response {
		response := respservertest.EchoKey(request)
		if request.Kind == api.KindWrite {
			stored = request.Operations[0].Value
		}
		response.Value = stored
		return response
	})
	longArray := "[" + strings.Repeat("0,", 100*api.MaxOperations) + "0]"
	for _, value := range []string{
		`{"z":1.10,"a":null}`, longArray, `{"base64":"/w==","n":1}`, `{"base64":"/w=="}`, `"text"`, `"1"`,
		`{"Base64":"aGk="}`, `{"xml":"<a>&</a>` + "\u2028" + `"}`,
	} {
		for _, name := range []string{"value", "Value"} {
			recorder := sendRequest(t, root, putPattern, `{"table": "t", "key": "k", "`+name+`": `+value+`}`)
			require.Equal(t, http.StatusOK, recorder.Code, recorder.Body)
			recorder = sendRequest(t, root, "POST /v1/get", `{"table": "t", "key": "k", "as_json": true}`)
			assert.True(t, strings.HasPrefix(recorder.Body.String(), `{"value":`+value+`,`), "%.100s", recorder.Body)
		}
	}

	sendRequest(t, root, putPattern, `{"table": "t", "key": "k", "value": {"a": [1.10]}}`)
	assert.Contains(t, sendRequest(t, root, "POST /v1/get", `{"table": "t", "key": "k"}`).Body.String(), `"value":"{\"a\": [1.10]}"`)
	const getFields = `{"table": "t", "key": "k", "fields": ["/a/0", "/b"]}`
	assert.Contains(t, sendRequest(t, root, "POST /v1/get", getFields).Body.String(), `"value":{"/a/0":1.10,"/b":null}`)
	sendRequest(t, root, putPattern, `{"table": "t", "key": "k", "value": "{not json"}`)
	assert.Contains(t, sendRequest(t, root, "POST /v1/get", getFields).Body.String(), `"reason":"not_json"`)
}

// The projection has one level more than any row may have (F1011).
func TestProjectionOfARowAtTheNestingLimitIsAnObject(t *testing.T) {
	row := strings.Repeat("[", 128) + strings.Repeat("]", 128)
	root, _ := startHandler(t, func(request *api.Request) api.Response {
		response := respservertest.EchoKey(request)
		response.Value = []byte(row)
		return response
	})
	recorder := sendRequest(t, root, "POST /v1/get", `{"table": "t", "key": "k", "fields": [""]}`)
	assert.Contains(t, recorder.Body.String(), `"value":{"":`+row+`}`)
}
