package respserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
)

const acceptBackoff = 20 * time.Millisecond

// registry tracks the open connections.
type registry struct {
	handshakes *fairshare.Handshakes
	// export is nil until ExportConnections.
	export atomic.Pointer[ExportFunc]
	// exportingCount counts the calls of export that have not returned.
	exportingCount atomic.Int32
	// startGroup counts the connections that have been accepted, but not yet added.
	startGroup sync.WaitGroup

	mutex       sync.Mutex
	connections map[*connection]struct{}
	openGroup   sync.WaitGroup
}

func newRegistry() *registry {
	return &registry{connections: map[*connection]struct{}{}, handshakes: fairshare.NewHandshakes()}
}

func (r *registry) addConnection(c *connection) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if c.service.GetShutdownContext().Err() != nil && r.export.Load() == nil {
		return false
	}
	r.connections[c] = struct{}{}
	r.openGroup.Add(1)
	return true
}

func (r *registry) removeConnection(c *connection) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.connections, c)
	r.openGroup.Done()
}

// identifyConnection does nothing while the user stays the same. After an error the connection closes.
func (d *dispatcher) identifyConnection() error {
	c := d.connection
	if c.isIdentified && c.owner.User == c.identity.Name {
		return nil
	}
	err := c.service.IdentifyConnection(c.accepted, c.identity.Name)
	c.owner, c.isIdentified = c.accepted.GetOwner(), err == nil
	if err != nil {
		d.closeConnection()
	}
	return err
}

func (r *registry) listConnections() []*connection {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Keys(r.connections))
}

// Serve accepts connections of type *clientlistener.Conn, with TLS unless tlsConfig is nil. It returns nil once
// listener is closed, which Shutdown does. It outlasts temporary errors, such as the open file limit.
func (s *Server) Serve(listener net.Listener, tlsConfig *tls.Config) error {
	defer context.AfterFunc(s.service.GetShutdownContext(), func() { _ = listener.Close() })()
	logLimiter := rate.Sometimes{Interval: 10 * time.Second}
	for {
		accepted, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		if err != nil {
			logLimiter.Do(func() { s.service.GetLogger().Warn("cannot accept client connections; retrying", "error", err) })
			time.Sleep(acceptBackoff)
			continue
		}
		tcp, ok := accepted.(*clientlistener.Conn)
		if !ok {
			_ = accepted.Close()
			return fmt.Errorf("listener returned a %T, expected a *clientlistener.Conn", accepted)
		}
		s.registry.startGroup.Add(1)
		// Clients that time out dial again, and even a connection without TLS costs as much as several requests. While
		// that happens, or requests are refused, it takes its turn like a handshake, so the others keep their CPU time.
		if tlsConfig == nil && !s.service.MustPaceConnections() {
			go s.startConnection(tcp.Context, tcp, nil)
			continue
		}
		tcp.MarkQueued("handshake")
		s.registry.handshakes.Schedule(tcp.Context, tcp.GetOwner().Address, func(ctx context.Context, err error) {
			if err != nil {
				_ = tcp.Close()
				s.registry.startGroup.Done()
				return
			}
			tcp.MarkSilent()
			s.startConnection(ctx, tcp, tlsConfig)
		})
	}
}

func (s *Server) startConnection(handshakeContext context.Context, tcp *clientlistener.Conn, tlsConfig *tls.Config) {
	var c *connection
	err := tcp.Open()
	if err == nil {
		c, err = newConnection(s, tcp, tlsConfig)
	}
	isAdded := err == nil && s.registry.addConnection(c)
	s.registry.startGroup.Done()
	if !isAdded {
		_ = tcp.Close()
		return
	}
	c.start(handshakeContext)
}

// Shutdown stops accepting and reading, answers the commands that were already read, and closes every
// connection. The loop must keep running meanwhile. When ctx ends, the remaining replies are dropped.
func (s *Server) Shutdown(ctx context.Context) {
	s.service.StartShutdown()
	for _, c := range s.registry.listConnections() {
		c.socket.stopReading()
	}
	s.endConnections(ctx)
}

// endConnections waits for the connections whose readers have been stopped or interrupted.
func (s *Server) endConnections(ctx context.Context) {
	r := s.registry
	s.service.StartShutdown()
	defer context.AfterFunc(ctx, func() {
		for _, c := range r.listConnections() {
			c.abort()
		}
		s.service.AbortCalls()
	})()
	if r.export.Load() != nil {
		r.startGroup.Wait()
	}
	r.openGroup.Wait()
}
