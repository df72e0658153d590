package httpapi

import (
	"bytes"
	"net/http"
	"time"

	"github.com/tervola/quorate/internal/flow/fairshare"
)

const (
	reportSlotCount, reportInterval = 2, 20 * time.Millisecond
	// maxReportRequestCount bounds the memory of the requests that wait. One address gets most of it, but not all.
	maxReportRequestCount, reportHeadroomDivisor = 512, 16
)

// LimitReports bounds a handler that needs no credentials but takes milliseconds, such as that of the metrics.
// Addresses take turns. The reply is sent after the turn, so a slow reader delays nobody.
func LimitReports(report http.Handler) http.Handler {
	queue := &fairshare.Queue{SlotCount: reportSlotCount, MinHoldTime: reportInterval}
	requests := &fairshare.Budget{Limit: maxReportRequestCount, HeadroomDivisor: reportHeadroomDivisor}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		owner := fairshare.Owner{Address: fairshare.ParseAddress(request.RemoteAddr)}
		if !requests.TryAcquire(owner, 1, 0) {
			http.Error(writer, "overload: too many requests from this address wait", http.StatusServiceUnavailable)
			return
		}
		defer requests.Release(owner, 1)
		release, err := queue.Acquire(request.Context(), owner)
		if err != nil {
			return // The connection has ended.
		}
		reply := bufferedReply{header: writer.Header(), status: http.StatusOK}
		func() {
			defer release()
			report.ServeHTTP(&reply, request)
		}()
		writer.WriteHeader(reply.status)
		writeChunks(writer, reply.Bytes())
	})
}

// bufferedReply implements http.ResponseWriter.
type bufferedReply struct {
	bytes.Buffer
	header http.Header
	status int
}

func (r *bufferedReply) Header() http.Header { return r.header }

func (r *bufferedReply) WriteHeader(status int) { r.status = status }
