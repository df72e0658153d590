package client

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/codec/resp"
)

const (
	bufferBytes       = 16 << 10
	maxQueuedAttempts = 256
)

var errRetired = errors.New("the client has moved to another node")

// attempt is one transmission of a command.
type attempt struct {
	command *command
	// isClaimed is set by the writer before it sends the command, or by the caller to withdraw it.
	isClaimed atomic.Bool
	reply     chan resp.Value
}

// connection pipelines the attempts of any number of goroutines on one socket.
type connection struct {
	socket net.Conn
	// generation is the pool's generation when it was dialed.
	generation uint64
	// ctx ends when the connection fails. Its cause is the first failure.
	ctx   context.Context
	fail  context.CancelCauseFunc
	queue chan *attempt
	// abandonNode is called by the reader, so the pool fails over even if every caller has stopped waiting.
	abandonNode func()

	// mutex guards the fields below and the socket's read deadline.
	mutex      sync.Mutex
	unanswered deque.Deque[*attempt]
	isRetired  bool
}

// sendCommand returns an error reply as a *Error. isUnanswered says that the node may have received the
// command, but that no reply arrived.
func (c *connection) sendCommand(
	ctx context.Context, command *command,
) (reply resp.Value, isUnanswered bool, err error) {
	current := &attempt{command: command, reply: make(chan resp.Value, 1)}
	for queue := c.queue; err == nil; {
		select {
		case queue <- current:
			queue = nil
		case reply = <-current.reply:
			return reply, false, findReplyError(reply)
		case <-ctx.Done():
			err = context.Cause(ctx)
		case <-c.ctx.Done():
			err = fmt.Errorf("the connection to %s ended: %w", c.socket.RemoteAddr(), context.Cause(c.ctx))
		}
	}
	select {
	case reply = <-current.reply:
		return reply, false, findReplyError(reply)
	default:
		return reply, current.isClaimed.Swap(true), err
	}
}

func findReplyError(reply resp.Value) error {
	if reply.Type == resp.TypeError {
		return parseErrorReply(reply.GetText())
	}
	return nil
}

func (c *connection) writeCommands() error {
	writer := bufio.NewWriterSize(c.socket, bufferBytes)
	for {
		select {
		case <-c.ctx.Done():
			return nil
		case next := <-c.queue:
			if c.ctx.Err() == nil && !next.isClaimed.Swap(true) {
				c.pushAttempt(next)
				// bufio.Writer repeats the first error in each later call.
				_, _ = writer.Write(resp.AppendArrayHeader(writer.AvailableBuffer(), next.command.argumentCount))
				if err := c.writeArguments(writer, next); err != nil {
					return err
				}
			}
		}
		if len(c.queue) == 0 {
			if err := writer.Flush(); err != nil {
				return err
			}
		}
	}
}

// writeArguments restarts the timeout of the oldest attempt while the node keeps accepting its bytes.
func (c *connection) writeArguments(writer *bufio.Writer, current *attempt) error {
	for chunk := range slices.Chunk(current.command.arguments, bufferBytes) {
		if _, err := writer.Write(chunk); err != nil || len(chunk) < bufferBytes {
			return err
		}
		c.mutex.Lock()
		if c.unanswered.Len() > 0 && c.unanswered.Front() == current {
			c.updateDeadline()
		}
		c.mutex.Unlock()
	}
	return nil
}

// readReplies also reads while nothing is unanswered, so that a closed idle connection is not used.
func (c *connection) readReplies() error {
	reader := resp.NewReader(replyReader{c}, bufferBytes)
	for {
		reply, err := reader.ReadOwnedValue()
		if err == nil {
			err = c.deliverReply(reply)
		} else if errors.Is(err, os.ErrDeadlineExceeded) {
			c.abandonNode()
			err = c.explainTimeout(err)
		}
		if err != nil {
			return err
		}
	}
}

// explainTimeout wraps the error of a read whose deadline has passed. By itself, that suggests a network failure.
func (c *connection) explainTimeout(err error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.unanswered.Len() == 0 {
		return err
	}
	return fmt.Errorf("no reply within the client's timeout of %v: the node is unresponsive, or a command is waiting "+
		"for a write whose scope has a longer timeout (%w)", c.unanswered.Front().command.replyTimeout, err)
}

// replyReader restarts the timeout at each read, so that a large reply on a slow link is no silence.
type replyReader struct{ *connection }

func (r replyReader) Read(buffer []byte) (int, error) {
	count, err := r.socket.Read(buffer)
	if count > 0 {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.updateDeadline()
	}
	return count, err
}

func (c *connection) pushAttempt(next *attempt) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unanswered.PushBack(next)
	if c.unanswered.Len() == 1 {
		c.updateDeadline()
	}
}

func (c *connection) deliverReply(reply resp.Value) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.unanswered.Len() == 0 {
		return fmt.Errorf("unsolicited reply %.200q", reply.Bytes)
	}
	answered := c.unanswered.PopFront()
	if answered.command.isNodeFailure(findReplyError(reply)) {
		c.abandonNode()
	}
	answered.reply <- reply
	c.updateDeadline()
	return nil
}

// updateDeadline starts the timeout of the oldest attempt, or closes a retired connection that has none.
func (c *connection) updateDeadline() {
	var deadline time.Time
	if c.unanswered.Len() > 0 {
		deadline = time.Now().Add(c.unanswered.Front().command.replyTimeout)
	} else if c.isRetired {
		c.fail(errRetired)
	}
	_ = c.socket.SetReadDeadline(deadline) // It fails only on a closed socket, which also fails the read.
}

// closeWhenIdle lets the unanswered attempts finish.
func (c *connection) closeWhenIdle() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isRetired = true
	if c.unanswered.Len() == 0 {
		c.fail(errRetired)
	}
}
