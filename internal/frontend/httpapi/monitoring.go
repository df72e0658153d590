package httpapi

import (
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tervola/quorate/internal/base/loglimit"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
	"github.com/tervola/quorate/internal/frontend/service"
)

const (
	headerTimeout = 10 * time.Second
	// IdleTimeout is how long a connection stays open between two requests.
	IdleTimeout    = 2 * time.Minute
	maxHeaderBytes = 16 << 10
)

// NewServer returns a server that bounds what an unauthenticated client can make it hold or log.
func NewServer(handler http.Handler, logger *slog.Logger) *http.Server {
	return &http.Server{
		Handler: chargeHeaders(handler), ReadHeaderTimeout: headerTimeout, IdleTimeout: IdleTimeout, MaxHeaderBytes: maxHeaderBytes,
		ErrorLog: slog.NewLogLogger(loglimit.New(logger).Handler(), slog.LevelInfo),
		// net/http would answer "OPTIONS *" itself, outside the limits that handler applies.
		DisableGeneralOptionsHandler: true,
	}
}

// chargeHeaders counts a request's header toward the memory of its connection.
func chargeHeaders(next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if accepted := clientlistener.FindConn(request.Context()); accepted != nil {
			fieldCount := 0
			for _, values := range request.Header {
				fieldCount += len(values)
			}
			if !accepted.AcceptHeader(fieldCount) {
				panic(http.ErrAbortHandler)
			}
			defer accepted.ExpectHeader()
			request.Trailer = nil // It is a map of the names that one field announces, and no handler uses trailers.
			if request.ContentLength < 0 || request.ContentLength > freeBodyBytes {
				copied := *request // The server inspects the type of its own request's body.
				copied.Body = &observedBody{request.Body, request, accepted}
				request = &copied
			}
		}
		next.ServeHTTP(writer, request)
	}
}

// observedBody reports its progress to accepted, and drops the trailer fields that net/http adds to request at its end.
type observedBody struct {
	io.ReadCloser
	request  *http.Request
	accepted *clientlistener.Conn
}

// Read implements io.Reader.
func (b *observedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if b.request.Trailer = nil; count > 0 {
		b.accepted.RecordBodyProgress()
	}
	return count, err
}

// NewMonitoringMux serves /metrics, /healthz and /readyz, and Go's profiles if hasPprof is set. clients decides who gets
// the metrics of which table. If it is nil, nobody gets any.
func NewMonitoringMux(
	registry prometheus.Gatherer, clients *service.Service, checkReadiness func() error, hasPprof bool,
) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", newMetricsHandler(registry, clients))
	mux.Handle("GET /healthz", NewHealthHandler(func() error { return nil }))
	mux.Handle("GET /readyz", NewHealthHandler(checkReadiness))
	if hasPprof {
		mux.Handle("GET /debug/pprof/", LimitReports(http.HandlerFunc(pprof.Index)))
		mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	}
	return mux
}

// NewHealthHandler answers with status 503 and check's error, or with "ok".
func NewHealthHandler(check func() error) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		err := check()
		if err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = fmt.Fprintln(writer, "ok")
	})
}
