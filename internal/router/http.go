package router

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
	"github.com/tervola/quorate/internal/frontend/httpapi"
)

// Anyone can open as many HTTP connections as the router has descriptors. Were each to wait in the http.Server, or to
// send maxRequestBytes, they would exceed its memory. So they wait in a clientlistener.RequestGate, and only
// largeRequestSlotCount requests at once are read beyond smallRequestBytes. A connection that has logged in to the API is
// exempt from both, because the service then bounds it as a node does.
const (
	smallRequestBytes, maxRequestBytes = clientlistener.SmallRequestBytes, 16 << 10
	largeRequestSlotCount              = 256
	httpRequestTimeout                 = 10 * time.Second
	// deniedRequestTimeout is how long a request without a valid login may go on sending its body.
	deniedRequestTimeout = time.Second
	// httpRetirementTimeout lets a connection be idle for its whole time, and then wait for a page of the feed.
	httpRetirementTimeout = httpapi.IdleTimeout + time.Minute
)

var (
	errNotServing    = api.Errorf(api.CodeRefused, "this router is starting").WithReason(api.ErrorClosing)
	errAnonymousHTTP = api.Errorf(api.CodeNoAuth, "authentication is required on this address, but the cluster has no users")
)

// httpConnectionKey selects the *httpConnection of a request's context.
type httpConnectionKey struct{}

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
	hasLoggedIn  atomic.Bool
}

func (c *httpConnection) Read(buffer []byte) (int, error) {
	if c.hasLoggedIn.Load() {
		return c.Conn.Read(buffer)
	}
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

func newHTTPConnectionContext(_ context.Context, connection net.Conn) context.Context {
	for {
		if c, isBottom := connection.(*httpConnection); isBottom {
			return context.WithValue(httpapi.NewConnectionContext(c.Conn), httpConnectionKey{}, c)
		}
		connection = connection.(interface{ NetConn() net.Conn }).NetConn() // The gate's, and then that of TLS.
	}
}

// httpServer serves the health checks, the metrics and the API. A nil one serves nothing.
type httpServer struct {
	router   *Router
	server   *http.Server
	listener *clientlistener.Listener
	// servesAPI is set once a contact gap discards the listener's connections.
	servesAPI atomic.Bool
	// isRetiring makes every reply the last of its connection.
	isRetiring atomic.Bool
	// activity counts the accepting goroutine and the server's connections.
	activity sync.WaitGroup
}

// newHTTPServer returns nil if socket is.
func (r *Router) newHTTPServer(socket *net.TCPListener, limits *clientlistener.Limits) *httpServer {
	if socket == nil {
		return nil
	}
	s := &httpServer{router: r, listener: clientlistener.New(socket, r.getMaxInputAge(), limits)}
	s.listener.IsHTTP = true
	monitoring := httpapi.NewMonitoringMux(r.metrics.registry, nil, r.checkReadiness, r.options.Pprof)
	config := httpapi.Config{Service: r.service, AllowedHosts: r.listHostNames(), ReviewLogin: s.reviewLogin}
	if r.options.ServerTLS != nil {
		config.TLS = r.options.TLSSource
	}
	apiHandler := httpapi.New(config)
	getLimits := func() (maxBusy, maxAge time.Duration) { return r.getMaxUnstampedWait(), r.getMaxInputAge() }
	handler := r.httpClients.TrackRequests(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Connection", "close") // Only reviewLogin keeps it open.
		if clientlistener.IsAPIRequest(request) {
			defer s.closeUnlessLoggedIn(request)
			apiHandler.ServeHTTP(writer, request)
		} else {
			monitoring.ServeHTTP(writer, request)
		}
	})
	s.server = httpapi.NewServer(httpapi.LimitConnectionAge(getLimits, handler), r.logger)
	s.server.ConnContext = newHTTPConnectionContext
	s.server.ConnState = func(_ net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			s.activity.Add(1)
		case http.StateClosed, http.StateHijacked:
			s.activity.Done()
		default:
		}
	}
	return s
}

// listHostNames returns the names in the router's addresses.
func (r *Router) listHostNames() (names []string) {
	for _, address := range []string{r.options.ListenAddress, r.options.HTTPAddress} {
		if name, _, err := net.SplitHostPort(address); err == nil {
			names = append(names, name)
		}
	}
	return names
}

// reviewLogin implements httpapi.Config.ReviewLogin.
func (s *httpServer) reviewLogin(writer http.ResponseWriter, request *http.Request, user string, err error) error {
	switch {
	case err != nil:
	case !s.servesAPI.Load():
		err = errNotServing
	case user == "" && s.router.options.RequireHTTPAuth:
		err = errAnonymousHTTP
	}
	c := request.Context().Value(httpConnectionKey{}).(*httpConnection)
	if c.hasLoggedIn.Store(err == nil); err != nil {
		s.closeUnlessLoggedIn(request)
		return err
	}
	c.turn.Release()
	if !s.isRetiring.Load() {
		writer.Header().Del("Connection")
	}
	return nil
}

// closeUnlessLoggedIn bounds the time for which the handler or the server reads a body in order to refuse it.
func (*httpServer) closeUnlessLoggedIn(request *http.Request) {
	if c := request.Context().Value(httpConnectionKey{}).(*httpConnection); !c.hasLoggedIn.Load() {
		time.AfterFunc(deniedRequestTimeout, c.Abort)
	}
}

func (s *httpServer) start(config *tls.Config) {
	if s == nil {
		return
	}
	largeRequests := fairshare.NewUserQueue(largeRequestSlotCount, largeRequestSlotCount)
	var listener net.Listener = httpListener{s.listener, largeRequests}
	if config != nil {
		listener = tls.NewListener(listener, config)
	}
	s.activity.Go(func() {
		err := s.server.Serve(clientlistener.NewRequestGate(listener, maxRequestBytes, httpRequestTimeout))
		if !errors.Is(err, http.ErrServerClosed) && !s.isRetiring.Load() {
			s.router.logger.Error("the HTTP server has stopped", "error", err)
		}
	})
}

// enableAPI does for HTTP what listenForClients does. The socket has been open before the router had a contact, so its
// connections so far are discarded, unless they follow the predecessor's.
func (s *httpServer) enableAPI(previous *predecessor) {
	if s == nil || s.servesAPI.Load() {
		return
	}
	s.router.runOnLoop(func() {
		s.router.discardClients = append(s.router.discardClients, s.listener.Discard)
		if previous == nil || previous.inputContext.Err() != nil {
			s.listener.Discard()
		}
		s.servesAPI.Store(true)
	})
}

// retire leaves new connections to a successor. An open one cannot move, because neither net/http nor crypto/tls exports
// its state, and closing it could cross a request. So it ends with its next reply, whose "Connection: close" makes the
// client dial again, or at its usual timeout. The result waits for the last, or until ctx ends and stopAccepting is done.
func (s *httpServer) retire() (wait func(ctx context.Context)) {
	if s == nil {
		return func(context.Context) {}
	}
	s.isRetiring.Store(true)
	startShutdown := s.router.service.DetachHTTP()
	_ = s.listener.Close() // The successor's duplicate stays open.
	return func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, httpRetirementTimeout)
		go func() {
			defer cancel()
			s.activity.Wait()
		}()
		select {
		case <-ctx.Done():
		case <-s.router.service.GetAbortContext().Done(): // The export of the RESP connections has timed out.
		}
		startShutdown()
		s.stopAccepting()()
	}
}

// stopAccepting closes the idle connections, and each other one after its reply. The result waits for the last, for at
// most drainTimeout after the call.
func (s *httpServer) stopAccepting() (wait func()) {
	if s == nil {
		return func() {}
	}
	var shutdown sync.WaitGroup
	shutdown.Go(func() {
		ctx, cancel := context.WithTimeout(s.router.ctx, drainTimeout)
		defer cancel()
		_ = s.server.Shutdown(ctx) // close ends the rest.
	})
	return shutdown.Wait
}

func (s *httpServer) close() {
	if s != nil {
		_ = s.server.Close()
	}
}
