package router

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"time"

	"github.com/tervola/quorate/internal/clientlistener"
	"github.com/tervola/quorate/internal/fairshare"
	"github.com/tervola/quorate/internal/httpapi"
)

// maxHTTPConnectionCount bounds the memory of HTTP connections, each of which may hold 40 KiB before it has sent a
// request. A new one replaces the oldest, once that has had minHTTPConnectionAge for its request.
const maxHTTPConnectionCount, minHTTPConnectionAge = 4096, 100 * time.Millisecond

// startHTTP serves the health checks and the metrics, if the router has an address for them.
func (r *Router) startHTTP(ctx context.Context, limits *clientlistener.Limits, config *tls.Config) (func(), error) {
	if r.options.HTTPAddress == "" {
		return func() {}, nil
	}
	var listener net.Listener
	listener, err := r.listen(ctx, r.options.HTTPAddress, limits)
	if err != nil {
		return nil, err
	}
	if config != nil {
		listener = tls.NewListener(listener, config)
	}
	mux := httpapi.NewMonitoringMux(r.metrics.registry, r.checkReadiness, r.options.Pprof)
	server := httpapi.NewServer(mux, r.logger)
	connections := &fairshare.Pool{Limit: maxHTTPConnectionCount, MinAge: minHTTPConnectionAge}
	server.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		accepted := clientlistener.AdoptHTTPConnection(connection)
		hold := &fairshare.Hold{Pool: connections, Revoke: accepted.Abort}
		if !hold.Resize(accepted.GetOwner(), 1) {
			accepted.Abort()
		}
		context.AfterFunc(accepted.Context, func() { hold.Release() })
		return ctx
	}
	go func() {
		err := server.Serve(listener)
		if !errors.Is(err, http.ErrServerClosed) {
			r.logger.Error("the HTTP server has stopped", "error", err)
		}
	}()
	return func() { _ = server.Close() }, nil
}
