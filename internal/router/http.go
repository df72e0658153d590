package router

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
	"github.com/tervola/quorate/internal/frontend/httpapi"
)

// Anyone can open as many HTTP connections as the router has descriptors. Were each to wait in the http.Server, or to
// send maxRequestBytes, they would exceed its memory. So they wait in a clientlistener.RequestGate, and only
// largeRequestSlotCount requests at once are read beyond smallRequestBytes.
const (
	smallRequestBytes, maxRequestBytes = clientlistener.SmallRequestBytes, 16 << 10
	largeRequestSlotCount              = 256
	httpRequestTimeout                 = 10 * time.Second
)

// httpListener accepts *httpConnection values.
type httpListener struct {
	*clientlistener.Listener
	largeRequests *fairshare.UserQueue
}

func (l httpListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &httpConnection{Conn: clientlistener.AdoptHTTPConnection(connection)}
	c.ctx, c.turn = fairshare.WithTurn(fairshare.WithOwner(c.Context, c.GetOwner()), l.largeRequests)
	return c, nil
}

// httpConnection holds turn from the moment at which a request becomes large until its reply.
type httpConnection struct {
	*clientlistener.Conn
	ctx  context.Context
	turn *fairshare.Turn
	// requestBytes have been read since the last write.
	requestBytes atomic.Int64
}

func (c *httpConnection) Read(buffer []byte) (int, error) {
	if freeBytes := smallRequestBytes - int(c.requestBytes.Load()); freeBytes > 0 {
		buffer = buffer[:min(len(buffer), freeBytes)]
	} else if err := c.takeTurn(); err != nil {
		return 0, err
	}
	count, err := c.Conn.Read(buffer)
	c.requestBytes.Add(int64(count))
	if err != nil {
		c.turn.Release() // Close may have preceded takeTurn.
	}
	return count, err
}

func (c *httpConnection) takeTurn() error {
	ctx, cancel := context.WithTimeout(c.ctx, httpRequestTimeout)
	defer cancel()
	return c.turn.Take(ctx)
}

func (c *httpConnection) Write(data []byte) (int, error) {
	c.requestBytes.Store(0)
	c.turn.Release()
	return c.Conn.Write(data)
}

func (c *httpConnection) Close() error {
	defer c.turn.Release()
	return c.Conn.Close()
}

// startHTTP serves the health checks and the metrics, unless socket is nil.
func (r *Router) startHTTP(socket *net.TCPListener, limits *clientlistener.Limits, config *tls.Config) (stop func()) {
	if socket == nil {
		return func() {}
	}
	accepting := clientlistener.New(socket, r.getMaxInputAge(), limits)
	largeRequests := fairshare.NewUserQueue(largeRequestSlotCount, largeRequestSlotCount)
	var listener net.Listener = httpListener{accepting, largeRequests}
	if config != nil {
		listener = tls.NewListener(listener, config)
	}
	mux := httpapi.NewMonitoringMux(r.metrics.registry, r.checkReadiness, r.options.Pprof)
	server := httpapi.NewServer(mux, r.logger)
	server.SetKeepAlivesEnabled(false)
	go func() {
		err := server.Serve(clientlistener.NewRequestGate(listener, maxRequestBytes, httpRequestTimeout))
		if !errors.Is(err, http.ErrServerClosed) {
			r.logger.Error("the HTTP server has stopped", "error", err)
		}
	}()
	return func() { _ = server.Close() }
}
