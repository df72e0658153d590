package router

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/base/descriptors"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
	"github.com/tervola/quorate/internal/frontend/respserver"
	"github.com/tervola/quorate/internal/router/takeover"
)

// This file holds what a router does for the one that replaces it; see package takeover.

// relaySlackCount descriptors are for the connections that open between checkRelayCapacity and the export.
const relaySlackCount = 64

var errUnorderedSession = errors.New("the leader may still sequence a write that has been answered with UNKNOWN")

// waitForSuccessor returns the channel to a process that accepts on sockets too, or nil when ctx ends.
func (r *Router) waitForSuccessor(ctx context.Context, sockets *listeningSockets) *takeover.Channel {
	if sockets.successors == nil {
		<-ctx.Done()
		return nil
	}
	defer sockets.successors.Close()
	takeover.AdoptListener(sockets.successors)
	var offers sync.WaitGroup
	defer offers.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(takeover.ErrSuperseded)
	context.AfterFunc(ctx, func() { _ = sockets.successors.SetDeadline(time.Now()) })
	// Each process gets its offer at once, so one that is paused or reaches no node delays no other.
	ready := make(chan *takeover.Channel)
	offers.Go(func() {
		for hasTime := true; hasTime; hasTime = sleep.For(ctx, retryInterval) {
			connection, err := sockets.successors.AcceptUnix()
			offers.Go(func() {
				if err == nil {
					err = r.serveCandidate(ctx, connection, sockets, ready)
				}
				if err != nil && ctx.Err() == nil {
					r.failureLog.Do(func() { r.logger.Warn("another process has failed to take over", "error", err) })
				}
			})
		}
	})
	select {
	case channel := <-ready:
		return channel
	case <-ctx.Done():
		return nil
	}
}

// serveCandidate sends the channel to ready once its process has answered the offer, and otherwise closes it.
func (r *Router) serveCandidate(
	ctx context.Context, connection *net.UnixConn, sockets *listeningSockets, ready chan<- *takeover.Channel,
) error {
	channel, err := takeover.NewChannel(connection)
	if err != nil {
		return err
	}
	stopInterruption := context.AfterFunc(ctx, func() { channel.Dismiss(context.Cause(ctx)) })
	err = r.offerSockets(channel, sockets)
	switch {
	case !stopInterruption():
		return nil
	case err != nil:
		return errors.Join(err, channel.Close())
	}
	if err := r.checkRelayCapacity(); err != nil { // Further clients may have connected since the offer.
		channel.Refuse(err)
		return err
	}
	select {
	case ready <- channel:
	case <-ctx.Done():
		channel.Dismiss(context.Cause(ctx))
	}
	return nil
}

// checkRelayCapacity fails unless the process can open a second descriptor for each TLS connection.
func (r *Router) checkRelayCapacity() error {
	tlsCount := r.server.CountTLSConnections()
	if tlsCount == 0 {
		return nil
	}
	openCount, err := descriptors.CountOpen()
	if err != nil {
		return fmt.Errorf("count the open files: %w", err)
	}
	if requiredCount, limit := openCount+tlsCount+relaySlackCount, descriptors.GetLimit(); requiredCount > limit {
		return fmt.Errorf("decrypting its %d TLS connections for another router takes %d open files, but its limit is %d: "+
			"raise that with prlimit, or restart it", tlsCount, requiredCount, limit)
	}
	return nil
}

func (r *Router) offerSockets(channel *takeover.Channel, sockets *listeningSockets) error {
	if err := r.checkRelayCapacity(); err != nil {
		return errors.Join(err, channel.Send(takeover.Offer{Version: takeover.Version, Refusal: err.Error()}))
	}
	contact := r.contact.Load()
	offer := takeover.Offer{
		Version: takeover.Version, ClusterID: r.dialer.pin.GetID(), HTTPAddress: r.options.HTTPAddress,
		Contact: contact.position, SealedContact: contact.sealed, BackupNodes: r.backupNodes.listEntries(),
		ConnectionCount: sockets.limits.CountIdentified(),
	}
	for _, l := range r.logins.Load().listLogins() {
		offer.Logins = append(offer.Logins, l.exportLogin())
	}
	listeners := []int{takeover.GetDescriptor(sockets.successors), takeover.GetDescriptor(sockets.clients)}
	if sockets.http != nil {
		listeners = append(listeners, takeover.GetDescriptor(sockets.http))
	}
	err := channel.Send(offer, listeners...)
	if err == nil {
		_, err = channel.Receive(new(takeover.Ready))
	}
	return err
}

func (l *login) exportLogin() takeover.Login {
	return takeover.Login{User: l.credentials.user, Password: []byte(l.credentials.password)}
}

// exportConnections leaves the TLS connections in relay.
func (r *Router) exportConnections(channel *takeover.Channel, relay *takeover.Relay) {
	ctx, cancel := context.WithTimeout(r.ctx, takeover.Timeout)
	defer cancel()
	defer channel.Close()
	defer context.AfterFunc(ctx, func() { _ = channel.Close() })()
	var failureCount atomic.Int64
	var lastFailure atomic.Pointer[error]
	defer func() {
		if count := failureCount.Load(); count > 0 {
			r.logger.Warn("closed connections that could not be passed on", "connections", count, "error", *lastFailure.Load())
		}
	}()
	r.server.ExportConnections(ctx, func(c *respserver.ExportedConnection) (err error) {
		defer func() {
			if err != nil {
				lastFailure.Store(new(err))
				failureCount.Add(1)
			}
		}()
		isReleased := false
		r.runOnLoop(func() { isReleased = r.forwarder.gateway.ReleaseSession(c.Session) })
		if !isReleased {
			return errUnorderedSession
		}
		message := takeover.Connection{ConnectionState: c.ConnectionState}
		if l := r.getIdentityLogin(c.Identity); l != nil {
			message.Login = l.exportLogin()
		}
		send := func(descriptor int) error { return channel.Send(message, descriptor) }
		if c.PlainText != nil {
			return relay.AddStream(c.PlainText, r.getMaxUnstampedWait(), send)
		}
		return send(c.Descriptor)
	})
}

// listeningSockets has nil for each socket that is not open.
type listeningSockets struct {
	clients, http *net.TCPListener
	successors    *net.UnixListener
	// limits counts the connections of clients and http.
	limits *clientlistener.Limits
}

// close leaves open the duplicates that another process holds.
func (s *listeningSockets) close() {
	for _, listener := range []*net.TCPListener{s.clients, s.http} {
		if listener != nil {
			_ = listener.Close()
		}
	}
	if s.successors != nil {
		_ = s.successors.Close()
	}
}
