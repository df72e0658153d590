package router

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	"github.com/tervola/quorate/internal/base/descriptors"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
	"github.com/tervola/quorate/internal/router/takeover"
)

const (
	// firstContactTimeout is how long the router waits for the cluster before it listens, and refuses, nevertheless.
	firstContactTimeout = 3 * time.Second
	// startPollInterval is short because a restarting router refuses connections meanwhile.
	startPollInterval = time.Millisecond
	// drainTimeout covers a command that has just started to wait for a leader. Its first idleCloseTimeout is for
	// respserver.Server.CloseIdleConnections.
	drainTimeout     = requestTimeout + idleCloseTimeout
	idleCloseTimeout = 500 * time.Millisecond
	// The connections to the nodes get 1/upstreamDivisor of the descriptors, and otherDescriptorCount remain unused.
	upstreamDivisor, otherDescriptorCount = 5, 32
)

// Run serves until ctx ends, and then answers the commands that it has read. If another process takes over, it returns
// once the HTTP and TLS connections that it has accepted have ended.
func Run(ctx context.Context, options Options) error {
	relayContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	relay := takeover.NewRelay(relayContext, minClientDelay)
	if err := serve(ctx, options, relay); err != nil || relay.CountStreams() == 0 {
		return err
	}
	options.Logger.Info("decrypting for the new router until these clients disconnect",
		"connections", relay.CountStreams())
	defer context.AfterFunc(ctx, func() {
		// A service manager signals both processes, and the successor then closes each connection at a better moment.
		time.AfterFunc(idleCloseTimeout, relay.StopInput)
		time.AfterFunc(drainTimeout, cancel)
	})()
	relay.Wait(relayContext)
	return nil
}

func serve(ctx context.Context, options Options, relay *takeover.Relay) error {
	previous, err := findPredecessor(&options)
	if err != nil {
		return err
	}
	sockets := new(listeningSockets)
	if previous != nil {
		sockets = &previous.sockets
		defer previous.channel.Close()
	}
	defer sockets.close()
	routerContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	upstreamCount := descriptors.GetLimit() / upstreamDivisor
	r, err := newRouter(routerContext, options, upstreamCount, previous)
	if err != nil {
		return err
	}
	defer r.loop.Close()
	limits := clientlistener.NewLimitsWithin(descriptors.GetLimit()-upstreamCount-otherDescriptorCount,
		clientlistener.Memory{LimitBytes: int(options.MemoryBytes / connectionMemoryDivisor), IsTLS: options.ServerTLS != nil})
	sockets.limits = limits
	serverTLS := fairshare.LimitHandshakes(options.ServerTLS)
	if sockets.http == nil && options.HTTPAddress != "" {
		if sockets.http, err = listenTCP(ctx, options.HTTPAddress); err != nil {
			return err
		}
	}
	web := r.newHTTPServer(sockets.http, limits)
	defer web.close()
	if previous != nil {
		if err := r.prepareTakeover(ctx, previous, limits); err != nil {
			return previous.explainFailure(err)
		}
		web.enableAPI(previous)
		r.isServing.Store(true) // No health check may fail in between.
	}
	web.start(serverTLS)
	r.waitForContact(ctx)
	web.enableAPI(previous)
	listener, err := r.listenForClients(ctx, sockets, limits, previous)
	if err != nil {
		return err
	}
	listener.DefersOpen = serverTLS != nil
	r.isServing.Store(true)
	r.logger.Info("serving", "address", options.ListenAddress, "cluster_id", r.dialer.pin.GetID())
	stopContext := ctx // The new ctx also ends with the listener.
	ctx, stop := context.WithCancel(ctx)
	served := make(chan error, 1)
	go func() {
		defer stop()
		served <- r.server.Serve(listener, serverTLS)
	}()
	if previous != nil {
		err = r.importConnections(previous, listener)
	}
	var successor *takeover.Channel
	if err == nil {
		successor = r.waitForSuccessor(ctx, sockets)
	}
	if successor == nil {
		r.isServing.Store(false)
		_ = listener.Close()
		err = errors.Join(err, <-served)
		defer web.stopAccepting()()
		r.drainConnections()
		return err
	}
	r.logger.Info("passing the clients to another router", "pid", successor.PeerPID)
	defer web.retire()(stopContext)
	if options.OnTakeover != nil {
		options.OnTakeover(successor.PeerPID)
	}
	sockets.close()
	err = <-served
	r.exportConnections(successor, relay)
	return err
}

func (r *Router) drainConnections() {
	ctx, cancel := context.WithTimeout(r.ctx, drainTimeout)
	defer cancel()
	idleContext, cancel := context.WithTimeout(ctx, idleCloseTimeout)
	defer cancel()
	r.server.CloseIdleConnections(idleContext)
	r.server.Shutdown(ctx)
}

// waitForContact spares the first clients a refusal, and the loss of their connections at the first contact.
func (r *Router) waitForContact(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, firstContactTimeout)
	defer cancel()
	waitUntil(ctx, func() bool { return !r.contact.Load().isEmpty() })
}

// waitUntil returns false if ctx ends first.
func waitUntil(ctx context.Context, condition func() bool) bool {
	for !condition() {
		if !sleep.For(ctx, startPollInterval) {
			return false
		}
	}
	return true
}

// listenForClients runs on the loop, so that every connection follows the contact that the router has then.
func (r *Router) listenForClients(
	ctx context.Context, sockets *listeningSockets, limits *clientlistener.Limits, previous *predecessor,
) (listener *clientlistener.Listener, err error) {
	r.runOnLoop(func() {
		if previous == nil {
			if sockets.clients, err = listenTCP(ctx, r.options.ListenAddress); err != nil {
				return
			}
			sockets.successors = r.listenForSuccessors(sockets.clients)
		}
		listener = clientlistener.New(sockets.clients, r.getMaxInputAge(), limits)
		r.discardClients = append(r.discardClients, listener.Discard)
		if previous != nil && previous.inputContext.Err() != nil {
			listener.Discard()
		}
	})
	return listener, err
}

func (r *Router) listenForSuccessors(clients *net.TCPListener) *net.UnixListener {
	listener, err := takeover.Listen(clients.Addr().(*net.TCPAddr))
	if err != nil && !errors.Is(err, errors.ErrUnsupported) {
		r.logger.Warn("no other process can take over from this router", "error", err)
	}
	return listener
}

func listenTCP(ctx context.Context, address string) (*net.TCPListener, error) {
	listener, err := new(net.ListenConfig).Listen(context.WithoutCancel(ctx), "tcp", address)
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil, fmt.Errorf("%w; to replace a running router, give --take-over and the same --listen", err)
	}
	if err != nil {
		return nil, err
	}
	return listener.(*net.TCPListener), nil
}
