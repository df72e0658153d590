package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"time"

	"github.com/tervola/quorate/internal/frontend/clientlistener"
	"github.com/tervola/quorate/internal/frontend/httpapi"
	"github.com/tervola/quorate/internal/node/dashboard"
)

var (
	errStarting     = errors.New("this node is opening or closing its files")
	errShuttingDown = errors.New("this node is shutting down")
)

func (n *node) newHTTPServer() *http.Server {
	idleHandler := n.newHandler(nil)
	getLimits := func() (maxBusy, maxAge time.Duration) { return n.getMaxUnstampedWait(), n.getMaxClientDelay() }
	handler := n.httpClients.TrackRequests(func(writer http.ResponseWriter, request *http.Request) {
		if current := n.instance.Load(); current != nil {
			current.handler.ServeHTTP(writer, request)
		} else {
			idleHandler.ServeHTTP(writer, request)
		}
	})
	server := httpapi.NewServer(httpapi.LimitConnectionAge(getLimits, handler), n.logger)
	server.ConnContext = func(_ context.Context, connection net.Conn) context.Context {
		accepted := clientlistener.AdoptHTTPConnection(connection)
		accepted.ExpectHeader()
		return httpapi.NewConnectionContext(accepted)
	}
	return server
}

func (n *node) serveHTTP(server *http.Server, listener net.Listener) {
	if n.clientTLS != nil {
		listener = tls.NewListener(listener, n.clientTLS)
	}
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		n.logger.Error("the HTTP server has stopped", "error", err)
	}
}

// newHandler returns the root HTTP handler for current, which is nil between instances.
func (n *node) newHandler(current *instance) http.Handler {
	config := httpapi.Config{AllowedHosts: n.listHostNames(), TLS: n.options.TLS}
	if current != nil && current.data != nil {
		config.Service = current.data.frontend.Service
	} else if n.self.Role.HasData() {
		config.ExplainOutage = func() error { return cmp.Or(n.checkReadiness(), errStarting) }
	}
	mux := httpapi.NewMonitoringMux(n.metrics.registry, config.Service, n.checkReadiness, n.options.Pprof)
	mux.Handle("GET /", dashboard.NewHandler())
	mux.Handle("GET /readyz/reads", httpapi.NewHealthHandler(n.checkReadPath))
	if n.options.Pprof && current != nil && current.data != nil {
		mux.HandleFunc("GET /debug/confirmations", current.data.serveConfirmationTrace)
	}
	config.Fallback = n.appendReleaseConflict(mux)
	return httpapi.New(config)
}

// listHostNames returns the names in this node's addresses.
func (n *node) listHostNames() (names []string) {
	for _, address := range getListenAddresses(n.self) {
		if name, _, err := net.SplitHostPort(address); err == nil {
			names = append(names, name)
		}
	}
	return names
}
