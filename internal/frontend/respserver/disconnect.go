package respserver

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tervola/quorate/internal/flow/overload"
)

// Only a read shows that a client has gone, and a reader that waits for earlier commands does not read. Those may block
// for minutes, so it asks the socket meanwhile.

const disconnectPollInterval = 500 * time.Millisecond

// waitForReplies blocks the reader until the unanswered commands weigh at most maxWeight, or the connection is aborted.
func (c *connection) waitForReplies(maxWeight int) {
	var closedAt time.Time
	for !c.pipeline.tryWaitForWeight(maxWeight, disconnectPollInterval) {
		switch {
		case hasSocketError(c.socket.descriptor):
			c.abort()
		case !c.socket.hasClientClosed():
		case closedAt.IsZero():
			closedAt = time.Now()
			c.observeClose()
			c.endRelayedBlocks()
		case time.Since(closedAt) >= closeTimeout && c.cancelHooks != nil:
			// A client that has closed only its sending half gets these errors, and its later commands still run. One that
			// has gone answers them with a reset.
			c.cancelHooks()
			c.hookContext, c.cancelHooks = nil, nil
		}
	}
}

// observeClose follows a close that a waiting reader has found. Its unread commands are then dropped like those that it has
// started, if the user's clients are timing out. The time since its last command is the reader's own wait, so only the
// kernel can tell a timeout from a client that has closed its sending half at once.
func (c *connection) observeClose() {
	if getCloseDelay(c.socket.descriptor) >= overload.MinClientTimeout {
		c.endInput()
	}
}

// hasClientClosed reports whether the client has closed its connection, or at least its sending half.
func (s *socket) hasClientClosed() bool { return s.hasInputEnded || hasPeerClosed(s.descriptor) }

func hasSocketError(descriptor int) bool {
	polled := []unix.PollFd{{Fd: int32(descriptor)}}
	_, _ = unix.Poll(polled, 0) // After a failure, the next call finds the error.
	return polled[0].Revents&unix.POLLERR != 0
}

// tryWaitForWeight is waitForWeight that returns false after timeout.
func (p *pipeline) tryWaitForWeight(maxWeight int, timeout time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	mustWait := func() bool { return p.commands.weight > maxWeight && !p.aborted.Load() }
	if !mustWait() {
		return true
	}
	hasTimedOut := false
	defer time.AfterFunc(timeout, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		hasTimedOut = true
		p.shrunk.Broadcast()
	}).Stop()
	for mustWait() && !hasTimedOut {
		p.shrunk.Wait()
	}
	return !mustWait()
}

// blockKey selects, in the context of a command, the result of GetBlockContext.
type blockKey struct{}

// GetBlockContext returns a context at whose end a router's CHANGES, which runs in ctx, gets an empty page. It ends when
// Shutdown starts, ExportConnections reads no more, or the process that decrypts the connection stops.
func (s *Server) GetBlockContext(ctx context.Context) context.Context {
	if blockContext, exists := ctx.Value(blockKey{}).(context.Context); exists {
		return blockContext
	}
	return s.service.GetShutdownContext()
}

// endRelayedBlocks follows the end of the input. On a socket that a predecessor feeds, that is how it shuts down.
func (c *connection) endRelayedBlocks() {
	if c.endBlocks != nil && c.accepted.LocalAddr().Network() == "unix" {
		c.endBlocks()
	}
}
