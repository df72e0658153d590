package frontend_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/frontend/httpapi"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
)

// These benchmarks time one request through a protocol, the service and the gateway. The figures include the client and
// the mock leader, which run in the same process.

var benchmarkValue = strings.Repeat("seat 14C, ", 100)

// BenchmarkRESP keeps a pipeline of 256 commands on one connection.
func BenchmarkRESP(b *testing.B) {
	const pipelineDepth = 256
	for _, arguments := range [][]string{{"PUT", "t", "k", benchmarkValue}, {"GET", "t", "k"}} {
		b.Run(arguments[0], func(b *testing.B) {
			client := respservertest.Dial(b, respservertest.Start(b, respservertest.Config{}))
			pipeline := strings.Repeat(string(resp.AppendCommand(nil, arguments...)), pipelineDepth)
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				if index%pipelineDepth == 0 {
					client.SendText(pipeline)
				}
				if reply, err := client.Reader.ReadValue(); err != nil || reply.Type == resp.TypeError {
					b.Fatal(err, reply.GetText())
				}
			}
		})
	}
}

// BenchmarkHTTP calls the handler without a socket, from 64 goroutines for each core.
func BenchmarkHTTP(b *testing.B) {
	for _, operation := range []struct{ name, body string }{
		{"put", fmt.Sprintf(`{"table": "t", "key": "k", "value": %q}`, benchmarkValue)},
		{"get", `{"table": "t", "key": "k"}`},
	} {
		b.Run(operation.name, func(b *testing.B) {
			handler := httpapi.New(httpapi.Config{Service: respservertest.Start(b, respservertest.Config{}).Service})
			b.ReportAllocs()
			b.SetParallelism(64)
			b.RunParallel(func(iterations *testing.PB) {
				for iterations.Next() {
					request := httptest.NewRequest(http.MethodPost, "http://localhost/v1/"+operation.name,
						strings.NewReader(operation.body))
					request.Header.Set("Content-Type", "application/json")
					recorder := httptest.NewRecorder()
					if handler.ServeHTTP(recorder, request); recorder.Code != http.StatusOK {
						b.Error(recorder.Body)
						return
					}
				}
			})
		})
	}
}
