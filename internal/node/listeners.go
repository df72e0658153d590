package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tervola/quorate/internal/base/descriptors"
	"github.com/tervola/quorate/internal/base/tlsinput"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
	"github.com/tervola/quorate/internal/frontend/linkserver"
	"github.com/tervola/quorate/internal/frontend/respserver"
	"github.com/tervola/quorate/internal/transport"
)

const (
	acceptBackoff = 20 * time.Millisecond
	// refusalTimeout bounds the life of a client connection that the node cannot serve yet.
	refusalTimeout = time.Second
)

// startServers listens on the node's addresses. The returned function closes them and their connections.
func (n *node) startServers(ctx context.Context) (stop func(), err error) {
	var listeners [3]net.Listener
	closeListeners := func() {
		for _, listener := range listeners {
			if listener != nil {
				_ = listener.Close()
			}
		}
	}
	for i, address := range getListenAddresses(n.self) {
		if address == "" {
			continue
		}
		if listeners[i], err = listenWhenAvailable(ctx, new(net.ListenConfig).Listen, address, n.logger); err != nil {
			closeListeners()
			return nil, err
		}
	}
	peerListener, clientListener, httpListener := listeners[0], listeners[1], listeners[2]
	if peerListener == nil {
		closeListeners()
		return nil, fmt.Errorf("node %q has no peer address", n.self.Name)
	}
	n.transport = transport.New(transport.Config{
		Name: n.self.Name, Listener: peerListener, TLS: n.options.TLS.NewConfig(), DialAddresses: n.getDialAddresses(),
		Receive: n.receiveMessage, FlushReceived: n.flushReceived, HandleCall: n.handleCall, Logger: n.logger,
		OnRelease: n.releases.recordRelease, OnProgress: n.dispatchProgress,
		// A leader with a longer lease than its peers' promises could overlap its successor.
		Settings: "lease=" + n.options.Control.WithDefaults().Lease.String(),
	})
	var servers sync.WaitGroup
	limits := clientlistener.NewLimitsWithin(descriptors.Divide(descriptors.GetLimit()).Clients,
		clientlistener.Memory{LimitBytes: n.options.Memory.GetConnectionBytes(), IsTLS: n.options.TLS != nil})
	n.clientTLS = linkserver.RequestRouterCertificate(fairshare.LimitHandshakes(n.options.TLS.NewConfig()))
	if clientListener != nil {
		clientListener = n.wrapClientListener(clientListener, limits)
		servers.Go(func() { n.acceptClients(clientListener) })
	}
	httpServer := n.newHTTPServer()
	if httpListener != nil {
		wrapped := n.wrapClientListener(httpListener, limits)
		wrapped.IsHTTP, httpListener = true, wrapped
		servers.Go(func() { n.serveHTTP(httpServer, httpListener) })
	}
	return func() {
		_ = httpServer.Close()
		closeListeners()
		n.transport.Close()
		servers.Wait()
	}, nil
}

func (n *node) requiresAuthentication() bool {
	return findExposedAddress(n.self) != "" && !n.options.Insecure
}

// acceptClients passes each client connection to the current instance.
func (n *node) acceptClients(listener net.Listener) {
	warnings := rate.Sometimes{Interval: 10 * time.Second}
	for {
		connection, err := listener.Accept()
		current := n.instance.Load()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			warnings.Do(func() { n.logger.Warn("cannot accept client connections; retrying", "error", err) })
			time.Sleep(acceptBackoff)
		case !n.self.Role.HasData():
			go n.refuseClient(connection, errors.New("this node is a witness: connect to a data node"))
		case current == nil || !current.data.clients.handOff(connection):
			go n.refuseClient(connection, cmp.Or(n.checkReadiness(), errStarting))
		}
	}
}

// refuseClient answers the first command with reason, and closes the connection. While the node restarts, a handshake
// gets no answer: a library would report it as the result of a command that it is about to resend.
func (n *node) refuseClient(connection net.Conn, reason error) {
	accepted := connection.(*clientlistener.Conn)
	accepted.OnDiscard(func() { _ = accepted.Close() })
	if n.clientTLS != nil {
		connection = tlsinput.NewServer(connection, n.clientTLS)
	}
	// A failure of any step leaves the client with a closed connection, which it must handle anyway.
	ctx, cancel := context.WithTimeout(accepted.Context, refusalTimeout)
	defer cancel()
	_ = connection.SetDeadline(time.Now().Add(refusalTimeout))
	reply, isHandshake, err := respserver.RefuseCommand(ctx, connection, reason)
	isRestarting := (n.isRestart && errors.Is(reason, errStarting)) || errors.Is(reason, errShuttingDown)
	if err == nil && (!isRestarting || !isHandshake) {
		_, _ = connection.Write(reply)
	}
	_ = connection.Close()
}

// handoffListener gives one instance the connections of the process's client listener.
type handoffListener struct {
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func newHandoffListener() *handoffListener {
	return &handoffListener{connections: make(chan net.Conn), closed: make(chan struct{})}
}

// handOff reports whether Accept has taken connection.
func (l *handoffListener) handOff(connection net.Conn) bool {
	select {
	case l.connections <- connection:
		return true
	case <-l.closed:
		return false
	}
}

// Accept implements net.Listener.
func (l *handoffListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (l *handoffListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

// Addr implements net.Listener. The listener has no address of its own.
func (l *handoffListener) Addr() net.Addr { return &net.TCPAddr{} }
