package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/codec/resp"
)

const (
	// maxIdleReconnectDelay spreads the reconnections of the connections that have nothing to send.
	maxIdleReconnectDelay = 2 * time.Second
	handshakeBufferSize   = 128
	// maxReconnectDelay bounds the exponential backoff after failed dials.
	maxReconnectDelay = time.Second
)

var errUnexpectedReply = errors.New("a reply arrived without a request")

var encodeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// connection is one simulated client. When its gateway closes the stream, stops answering or lags, it
// connects to another gateway and resends its pending requests with the same request IDs.
//
// Lock order: connection.mutex is never held together with generator.mutex.
type connection struct {
	generator *generator
	// index is the offset in generator.connections.
	index int
	// wakeup ends the delay before an idle connection reconnects.
	wakeup            chan struct{}
	firstGatewayIndex int
	// pool is nil unless Settings.PoolSize is set.
	pool *pool

	// mutex also guards the I/O of stream.
	mutex  sync.Mutex
	stream *stream // nil while reconnecting.
	// gatewayIndex keeps naming the failed gateway while reconnecting.
	gatewayIndex int
	// isReturning says that the stream was closed in order to reconnect to firstGatewayIndex.
	isReturning bool
	// pending holds the unanswered requests in order. The first sentCount were written to stream.
	pending   deque.Deque[request]
	sentCount int
	// waitStart is the time of the last reply, or of the first send after it. It applies if sentCount > 0.
	waitStart time.Time
}

// openStream connects to a gateway and sends the pending requests.
func (c *connection) openStream(ctx context.Context, gatewayIndex int, timeout time.Duration) error {
	opened, err := c.generator.dialer.openStream(ctx, gatewayIndex, handshakeBufferSize, timeout)
	if err != nil {
		return err
	}
	opened.replies = nil // The loop has one reader for all streams.
	c.mutex.Lock()
	err = opened.socket.detach()
	if err == nil {
		err = c.generator.pollSet.addSocket(opened.socket.descriptor, c.index)
	}
	if err != nil {
		c.mutex.Unlock()
		_ = opened.socket.Close()
		return err
	}
	c.stream = opened
	c.gatewayIndex = gatewayIndex
	c.mutex.Unlock()
	c.flushRequests()
	return nil
}

// openFirstStream dials again after a reset, with which a busy gateway declines a TLS handshake.
func (c *connection) openFirstStream(ctx context.Context) error {
	for deadline := time.Now().Add(sessionRetryTimeout); ; sleep.For(ctx, retryDelay) {
		err := c.openStream(ctx, c.firstGatewayIndex, sessionAttemptTimeout)
		if !errors.Is(err, syscall.ECONNRESET) || time.Now().After(deadline) {
			return err
		}
	}
}

// enqueueRequest adds a request that the next flushRequests sends.
func (c *connection) enqueueRequest(r request) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if r.kind != kindAmendWrite {
		r.gatewayIndex = int32(c.gatewayIndex)
	}
	c.pending.PushBack(r)
}

// flushRequests sends the unsent requests without blocking.
func (c *connection) flushRequests() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sentCount == c.pending.Len() {
		return
	}
	if c.stream == nil {
		select {
		case c.wakeup <- struct{}{}:
		default:
		}
		return
	}
	health := &c.generator.health[c.gatewayIndex]
	if health.isLagging.Load() {
		c.stream.socket.abort()
		return
	}
	health.isUsed.Store(true)
	now := time.Now()
	if c.sentCount == 0 {
		c.waitStart = now
	}
	buffer, _ := encodeBuffers.Get().(*[]byte)
	defer encodeBuffers.Put(buffer)
	for *buffer = (*buffer)[:0]; c.sentCount < c.pending.Len(); c.sentCount++ {
		unsent := c.pending.At(c.sentCount)
		unsent.markSent(now.Sub(c.generator.timeZero))
		c.pending.Set(c.sentCount, unsent)
		*buffer = c.generator.schema.appendRequest(*buffer, &unsent)
	}
	_, err := c.stream.Write(*buffer)
	if err != nil {
		c.stream.socket.abort()
	}
	c.watchBacklog()
}

// watchBacklog has the loop serve the socket whenever it can take more of a backlog. It requires mutex.
func (c *connection) watchBacklog() {
	hasBacklog := len(c.stream.socket.backlog) > 0
	if hasBacklog != c.stream.isOutputWatched {
		c.stream.isOutputWatched = hasBacklog
		c.generator.pollSet.watchOutput(c.stream.socket.descriptor, c.index, hasBacklog)
	}
}

// serveSocket handles an event of the poll set. Only the loop calls it.
func (c *connection) serveSocket(decoder *replyDecoder) {
	c.mutex.Lock()
	s := c.stream
	if s.isOutputWatched {
		err := s.socket.writeBacklog()
		if err != nil {
			s.socket.abort()
		}
		c.watchBacklog()
	}
	input, readErr := decoder.readInput(s)
	c.mutex.Unlock()
	now := time.Now()
	var err error
	s.partialReply, err = decoder.decodeReplies(input, func(reply resp.Value) error { return c.handleReply(reply, now) })
	if err != nil || readErr != nil {
		c.releaseStream()
		c.generator.startReconnection(c)
		return
	}
	c.flushRequests()
}

func (c *connection) handleReply(reply resp.Value, now time.Time) error {
	c.mutex.Lock()
	if c.sentCount == 0 {
		c.mutex.Unlock()
		return errUnexpectedReply
	}
	answered := c.pending.PopFront()
	c.sentCount--
	c.waitStart = now
	c.mutex.Unlock()
	next, ok := c.generator.handleReply(c, answered, reply, now)
	if ok {
		c.enqueueRequest(next)
	}
	return nil
}

// reconnectStream returns when a stream is open or ctx has ended.
func (c *connection) reconnectStream(ctx context.Context) {
	if c.pool != nil {
		c.enforceSendLimit()
	}
	c.mutex.Lock()
	resendCount, idle, isReturning := c.sentCount, c.pending.Len() == 0, c.isReturning
	c.sentCount = 0
	c.isReturning = false
	c.mutex.Unlock()
	if isReturning && c.generator.redialGateway(ctx, c, c.firstGatewayIndex, resendCount) {
		return
	}
	if idle {
		select {
		case <-ctx.Done():
		case <-c.wakeup:
		case <-time.After(rand.N(maxIdleReconnectDelay)):
		}
	}
	gatewayIndex := c.gatewayIndex
	for maxDelay := retryDelay; ctx.Err() == nil; maxDelay = min(2*maxDelay, maxReconnectDelay) {
		gatewayIndex = c.generator.dialer.chooseOtherGateway(gatewayIndex)
		if c.generator.redialGateway(ctx, c, gatewayIndex, resendCount) {
			return
		}
		sleep.For(ctx, rand.N(maxDelay))
	}
}

// abortStream makes the loop release the stream and reconnect.
func (c *connection) abortStream() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stream != nil {
		c.stream.socket.abort()
	}
}

// releaseStream closes the stream. It runs on the loop, or after it.
func (c *connection) releaseStream() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stream != nil {
		c.generator.pollSet.removeSocket(c.stream.socket.descriptor)
		_ = c.stream.socket.Close()
		c.stream = nil
	}
}

// closeIfWaiting makes the connection move if it has sent a request to that gateway.
func (c *connection) closeIfWaiting(gatewayIndex int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stream != nil && c.sentCount > 0 && c.gatewayIndex == gatewayIndex {
		c.stream.socket.abort()
	}
}

// returnToFirstGateway makes an idle connection that has moved reconnect to its first gateway.
func (c *connection) returnToFirstGateway() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stream != nil && c.pending.Len() == 0 && c.gatewayIndex != c.firstGatewayIndex {
		c.isReturning = true
		c.stream.socket.abort()
	}
}

// isWaitingSince reports whether the connection has awaited a reply since before cutoff. A reply that a late loop has
// not read yet counts as received. Otherwise resends would make the loop later still.
func (c *connection) isWaitingSince(cutoff time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.sentCount > 0 && c.waitStart.Before(cutoff) && c.stream != nil && !c.stream.socket.hasInput()
}
