package respserver

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/base/tlsinput"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata/auth"
)

const (
	// readTimeout bounds the TLS handshake, authentication, and the upload of one large command.
	readTimeout = 30 * time.Second
	// closeTimeout bounds how long a closing connection waits for a blocked CHANGES, or discards input.
	closeTimeout = 5 * time.Second
	// discardIdleTimeout ends the discarding of input once the client has stopped sending.
	discardIdleTimeout = 100 * time.Millisecond
)

// errQuit ends a connection after its outstanding replies.
var errQuit = errors.New("connection closing")

// connection is one client connection.
type connection struct {
	server   *Server
	service  *service.Service
	accepted *clientlistener.Conn
	// context is that of accepted, whose memory a command then need not touch.
	context context.Context
	// footprints does not change once the connection has started.
	footprints footprints
	socket     socket
	// stream is socket, or TLS over it.
	stream   io.ReadWriter
	pipeline pipeline
	// flushMutex keeps concurrent flushes in order.
	flushMutex sync.Mutex
	// chargedBytes is the size of the large replies that are not yet encoded.
	chargedBytes atomic.Int64
	// outputMutex guards outputHold and outputBytes, which is the sum of chargedBytes and the socket's backlog.
	outputMutex sync.Mutex
	outputHold  fairshare.Hold
	outputBytes int
	// outputRefusedAt is the host.Time at which the output budget last refused a reply, or 0.
	outputRefusedAt atomic.Int64
	// abandonedCount counts the revoked commands whose calls the gateway still holds. Until it is 0, the gateway may
	// hold the later calls of session too, so no command is recycled.
	abandonedCount atomic.Int32
	// publishedIdentity is identity for other goroutines, or nil before the first login.
	publishedIdentity atomic.Pointer[auth.Identity]
	// hasStarted says that the TLS handshake, if any, is complete.
	hasStarted atomic.Bool
	// isLink says that the connection has become a router's link.
	isLink   atomic.Bool
	activity activity

	// These fields belong to the loop.
	session        gateway.Session
	listedForFlush bool
	// readyBytes estimates the replies that have become ready since the connection was listed.
	readyBytes int

	// These fields belong to the reader.
	connectionMode
	parser    resp.Parser
	inputAge  inputAge
	admission service.Admission
	// worker is the poller's goroutine while that acts as the reader, and otherwise nil.
	worker *pollWorker
	// inputDelay is how long the input that worker reads has waited in its readQueue. It is 0 without a worker.
	inputDelay time.Duration
	// readableAt is the time at which the connection entered a readQueue, or 0 if it is in none.
	readableAt host.Time
	// hasHungUp says that the poller has seen an error, an urgent byte or the end of input, which no further event will report.
	hasHungUp bool
	// readsBeforePolling is the number of small reads after which the connection enters the poller.
	readsBeforePolling int
	// owner is that of accepted, whose memory a command then need not touch. isIdentified says that it has a user.
	owner        fairshare.Owner
	isIdentified bool
	// hasReplyTimeout says that the client's library gives up on a reply after a few seconds.
	hasReplyTimeout bool
	// hasReadTimeout says that a read deadline is set.
	hasReadTimeout bool
	// forwardedIdentity sent the last data command, if hasForwarded.
	forwardedIdentity auth.Identity
	hasForwarded      bool
	loginReview       *service.LoginReview
	// hookContext is created by the first ADMIN, LOSSES or CHANGES.
	hookContext context.Context
	cancelHooks context.CancelFunc
	// endBlocks ends the result of GetBlockContext for hookContext.
	endBlocks context.CancelFunc
	// localBytes is the cost of the commands that were not forwarded since the socket was empty, less their turns.
	localBytes int
}

func newConnection(server *Server, accepted *clientlistener.Conn, tlsConfig *tls.Config) (*connection, error) {
	c := &connection{server: server, service: server.service, accepted: accepted, connectionMode: newConnectionMode()}
	c.context = accepted.Context
	c.activity.openedAt = server.service.ReadClock()
	c.admission = c.service.NewAdmission(accepted)
	c.owner = accepted.GetOwner()
	c.pipeline.shrunk.L = &c.pipeline.mutex
	c.stream = &c.socket
	c.session.Output = c
	c.outputHold = fairshare.Hold{Pool: &server.service.Output.Pool, Revoke: accepted.Abort}
	if tlsConfig != nil {
		c.stream = tlsinput.NewServer(&c.socket, tlsConfig)
	}
	return c, c.socket.initialize(accepted.Socket, c)
}

func (c *connection) start(handshakeContext context.Context) {
	c.accepted.OnDiscard(c.abort)
	if secure, ok := c.stream.(*tlsinput.Conn); ok {
		c.setReadTimeout(true)
		if err := secure.HandshakeContext(handshakeContext); err != nil {
			c.finish(err)
			return
		}
	}
	c.findFootprints()
	c.markStarted()
	// A new goroutine leaves the handshake's large stack behind.
	go c.runReader()
}

// setReadTimeout starts readTimeout unless it is running, or stops it.
func (c *connection) setReadTimeout(enabled bool) {
	if enabled == c.hasReadTimeout {
		return
	}
	c.hasReadTimeout = enabled
	var deadline time.Time
	if enabled {
		deadline = time.Now().Add(readTimeout)
	}
	_ = c.socket.SetReadDeadline(deadline) // On a closed socket the next read fails too.
}

// abort ends the connection without its outstanding replies. It is safe on any goroutine.
func (c *connection) abort() {
	c.socket.abort()
	c.pipeline.abort()
}

func (c *connection) getHookContext() context.Context {
	if c.hookContext == nil {
		ctx, cancel := context.WithCancel(c.context)
		endContext := c.service.GetShutdownContext()
		if c.server.config.IsOnlyAddress {
			endContext = c.service.GetAbortContext()
		}
		stop := context.AfterFunc(endContext, cancel)
		blockContext, endBlocks := context.WithCancel(c.service.GetShutdownContext())
		c.hookContext = context.WithValue(ctx, blockKey{}, blockContext)
		c.endBlocks = endBlocks
		c.cancelHooks = func() {
			stop()
			cancel()
			endBlocks()
		}
	}
	return c.hookContext
}

func (c *connection) closeSocket() {
	_, _ = c.socket.Close(), c.accepted.Close()
}

// finish closes a connection whose reader stopped with err.
func (c *connection) finish(err error) {
	defer c.server.registry.removeConnection(c)
	defer c.closeSocket()
	defer c.service.GetAuthenticator().RecordUse(c.identity)
	defer c.abandonCalls()
	if c.mayHaveTimedOut(err) {
		c.endInput()
	}
	c.endRelayedBlocks()
	if c.cancelHooks != nil {
		defer c.cancelHooks()
		defer time.AfterFunc(closeTimeout, c.cancelHooks).Stop()
	}
	if !errors.Is(err, io.EOF) && !errors.Is(err, errQuit) && !errors.Is(err, os.ErrDeadlineExceeded) {
		return
	}
	c.pipeline.waitForWeight(0)
	if secure, ok := c.stream.(*tlsinput.Conn); ok {
		_ = secure.CloseWrite()
	}
	c.socket.waitForEmptyBacklog()
	if !errors.Is(err, io.EOF) {
		c.socket.discardInput()
	}
}
