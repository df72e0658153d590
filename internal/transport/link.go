package transport

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tervola/quorate/internal/host"
)

const (
	// dialInterval staggers overlapping attempts. A fresh attempt finds a healed network within this
	// time, whereas TCP retransmits a lost SYN only after a second, and later still each time.
	dialInterval = 150 * time.Millisecond
	// redialDelay is the minimum time between the start of a failed attempt or connection and the next.
	redialDelay = 50 * time.Millisecond
)

// link delivers the messages for one peer and channel.
type link struct {
	peer     Peer
	dialer   dialer
	queue    *sendQueue
	counters *Counters
	logger   *slog.Logger
	ctx      context.Context
	cancel   context.CancelFunc
	// unacknowledged belongs to the stream that dialer.hello.StreamID names. Both change only between connections.
	unacknowledged *retransmissionBuffer
	// writeMutex is held during each write. It guards writer, which is nil without a connection.
	writeMutex sync.Mutex
	writer     *linkWriter
	// connection is the one that writer uses, for readers that must not wait for a write.
	connection atomic.Pointer[outboundConnection]
}

// waitForMessages returns false if ctx ends first.
func (l *link) waitForMessages(ctx context.Context) bool {
	select {
	case <-l.queue.ready:
		return true
	case <-ctx.Done():
		return false
	}
}

func (l *link) deliverLocally(receive Receiver, flush func(host.Channel)) {
	var batch messageBatch
	channel := l.dialer.hello.Channel.GetReceivingChannel()
	for l.waitForMessages(l.ctx) {
		l.queue.swap(&batch)
		for parts := range batch.iterateMessages {
			if len(parts) == 1 {
				receive(l.peer.ID, channel, parts[0])
			} else {
				receive(l.peer.ID, channel, bytes.Join(parts, nil))
			}
		}
		batch.reset()
		flush(channel)
	}
}

// deliverRemotely connects whenever messages are waiting, and drops them if that fails.
func (l *link) deliverRemotely() {
	loggedLevel := slog.LevelDebug
	for l.waitForMessages(l.ctx) {
		nextAttempt := time.After(redialDelay)
		connection, err := l.connect(l.ctx)
		if err != nil {
			l.beginStream("")
			var dropped messageBatch
			l.queue.swap(&dropped)
			l.counters.DroppedMessages.Add(uint64(len(dropped.partCounts)))
			if level := getDialErrorLevel(err); level > loggedLevel && l.ctx.Err() == nil {
				loggedLevel = level
				l.logger.Log(l.ctx, level, "cannot connect to peer", "error", err)
			}
		}
		for connection != nil {
			loggedLevel = slog.LevelDebug
			l.counters.Connections.Add(1)
			connection = l.serveConnection(connection)
		}
		// Only a push to an empty queue sends a wakeup, and the failed connection may have taken that one.
		if !l.unacknowledged.isEmpty() || !l.queue.isEmpty() {
			sendWakeup(l.queue.ready)
		}
		select {
		case <-nextAttempt:
		case <-l.ctx.Done():
			return
		}
	}
}

// beginStream discards the unacknowledged bytes of the previous stream.
func (l *link) beginStream(streamID string) {
	l.dialer.hello.StreamID = streamID
	l.unacknowledged = new(retransmissionBuffer)
}

// getDialErrorLevel separates a peer that is down from a likely configuration error.
func getDialErrorLevel(err error) slog.Level {
	if errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, context.DeadlineExceeded) || isDisconnection(err) {
		return slog.LevelInfo
	}
	return slog.LevelWarn
}

// connect starts an attempt every dialInterval, and returns the result of the first that ends.
func (l *link) connect(ctx context.Context) (*outboundConnection, error) {
	type result struct {
		connection *outboundConnection
		err        error
	}
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithTimeout(ctx, HandshakeTimeout)
	defer cancel()
	results := make(chan result)
	for {
		attempts.Go(func() {
			connection, err := l.dialer.dial(ctx)
			select {
			case results <- result{connection, err}:
			case <-ctx.Done():
				if err == nil {
					connection.close()
				}
			}
		})
		select {
		case first := <-results:
			return first.connection, first.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(dialInterval):
		}
	}
}

// serveConnection writes messages until connection fails, or until it stalls and a new connection
// succeeds. It returns that replacement, if any.
func (l *link) serveConnection(connection *outboundConnection) *outboundConnection {
	if connection.reply.StreamID != l.dialer.hello.StreamID {
		l.beginStream(connection.reply.StreamID)
	}
	l.unacknowledged.acknowledge(connection.reply.Offset)
	ctx, cancel := context.WithCancel(l.ctx)
	context.AfterFunc(ctx, connection.close)
	monitor := startStallMonitor(ctx, cancel, l, connection)
	l.connection.Store(connection)
	writer := newLinkWriter(l, connection, cancel)
	if writer.resumeStream() == nil {
		l.setWriter(writer)
		var batch messageBatch
		for more := true; more; {
			more = l.writeQueued(&batch) == nil && l.waitForMessages(ctx)
		}
	}
	l.connection.Store(nil)
	l.setWriter(nil)
	cancel()
	return monitor.waitForReplacement()
}
