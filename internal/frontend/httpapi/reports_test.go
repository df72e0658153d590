package httpapi

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestLimitReportsBoundsTheRequestsThatWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const floodCount = 2000
		handler := LimitReports(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(time.Second) }))
		fetchStatus := func(address string) int {
			request, reply := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), httptest.NewRecorder()
			request.RemoteAddr = address
			handler.ServeHTTP(reply, request)
			return reply.Code
		}
		var flood sync.WaitGroup
		var refusedCount atomic.Int64
		for range floodCount {
			flood.Go(func() {
				if fetchStatus("127.0.0.1:1") == http.StatusServiceUnavailable {
					refusedCount.Add(1)
				}
			})
		}
		synctest.Wait()
		assert.Less(t, floodCount-refusedCount.Load(), int64(maxReportRequestCount))
		assert.Equal(t, http.StatusOK, fetchStatus("127.0.0.2:1"))
		flood.Wait()
		assert.Equal(t, http.StatusOK, fetchStatus("127.0.0.1:1"))
		time.Sleep(reportInterval)
	})
}
