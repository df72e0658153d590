package fairshare

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/tervola/quorate/internal/base/tlsreload"
)

const (
	// A TLS handshake computes for 0.25 to 0.6 ms, so these allow it at least half of the cores of an idle server.
	handshakeInterval, handshakeSlotsPerCore = time.Millisecond, 2
	// On a busy server a turn lasts backoffFactor times the wait for a core longer, up to maxHandshakeInterval in all.
	backoffFactor, maxHandshakeInterval = 2, 8 * time.Millisecond
	handshakeQueueTimeout               = 3 * time.Second
)

var errClientDisconnected = errors.New("the client closed the connection before its TLS handshake")

// Handshakes makes TLS handshakes take turns by address, and yield to all other work. Thousands of runnable handshakes
// would starve the established connections, and delay a node's heartbeats beyond its lease.
type Handshakes struct{ queue Queue }

// turnTimeKey is the context key of the time at which Schedule got its turn.
type turnTimeKey struct{}

// NewHandshakes returns a limit for the cores of this process.
func NewHandshakes() *Handshakes {
	// In order of arrival, each turn would go to a client whose timeout is about to end.
	return &Handshakes{Queue{SlotCount: handshakeSlotsPerCore * runtime.GOMAXPROCS(0), IsLIFO: true}}
}

// LimitHandshakes returns a copy of config for a server, whose handshakes wait for a turn after the client's first
// message, and end there if the client has gone. It returns nil for nil.
func LimitHandshakes(config *tls.Config) *tls.Config {
	if config == nil {
		return nil
	}
	handshakes, limited := NewHandshakes(), config.Clone()
	limited.GetConfigForClient = func(hello *tls.ClientHelloInfo) (_ *tls.Config, err error) {
		// A client must not save its turn by delaying its first message.
		turnTime, _ := hello.Context().Value(turnTimeKey{}).(time.Time)
		if time.Since(turnTime) > maxHandshakeInterval {
			err = handshakes.waitForTurn(hello.Context(), hello.Conn)
		}
		if err == nil && isClosedByPeer(hello.Conn) {
			err = errClientDisconnected
		}
		return tlsreload.GetCurrent(config), err
	}
	return limited
}

// Schedule calls start on a new goroutine at the next turn of address, or with an error once ctx or the wait has ended.
// start should pass its context to HandshakeContext, which then takes no further turn in LimitHandshakes.
// Clients that time out and dial again cost much less that way.
func (h *Handshakes) Schedule(ctx context.Context, address netip.Addr, start func(context.Context, error)) {
	h.queue.AcquireAsync(ctx, Owner{Address: address}, handshakeQueueTimeout, func(release func(), err error) {
		if err != nil {
			start(ctx, err)
			return
		}
		endTurnLater(release)
		start(context.WithValue(ctx, turnTimeKey{}, time.Now()), nil)
	})
}

func (h *Handshakes) waitForTurn(ctx context.Context, connection net.Conn) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeQueueTimeout)
	defer cancel()
	release, err := h.queue.Acquire(ctx, Owner{Address: ParseAddress(connection.RemoteAddr().String())})
	if err == nil {
		endTurnLater(release)
	}
	return err
}

func endTurnLater(release func()) {
	release = sync.OnceFunc(release)
	time.AfterFunc(maxHandshakeInterval, release)
	time.AfterFunc(handshakeInterval, func() {
		// Every runnable goroutine runs first. That takes no time while a core is idle.
		startTime := time.Now()
		runtime.Gosched()
		time.Sleep(min(backoffFactor*time.Since(startTime), maxHandshakeInterval))
		release()
	})
}

// isClosedByPeer reports whether the next read would end or fail. It neither waits nor consumes input.
func isClosedByPeer(connection net.Conn) (isClosed bool) {
	if wrapper, isWrapper := connection.(interface{ NetConn() net.Conn }); isWrapper {
		connection = wrapper.NetConn()
	}
	socket, hasDescriptor := connection.(syscall.Conn)
	if !hasDescriptor {
		return false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return true
	}
	err = raw.Control(func(descriptor uintptr) {
		count, _, err := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
		isClosed = (err == nil && count == 0) || errors.Is(err, syscall.ECONNRESET)
	})
	return isClosed || err != nil
}
