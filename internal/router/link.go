package router

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/progress"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/codec/routerlink"
)

const (
	linkBufferBytes = 32 << 10
	// maxGroupBytes bounds the messages that a link reads ahead of the loop.
	maxGroupBytes = 256 << 10
	// maxRetainedBytes is the largest output buffer that a link keeps between writes.
	maxRetainedBytes = 256 << 10
)

// oldNodeReply is how a node of release 0.4.0 refuses routerlink.SharedArgument.
const oldNodeReply = "is for routers, which connect to data nodes"

var errPreviousRelease = errors.New("the node is a witness, or runs release 0.4.0: upgrade the nodes before the routers")

type message struct {
	routerlink.Header
	body []byte
	// update is the decoded body of a routerlink.KindState.
	update *routerlink.Update
}

// link is a connection that speaks package routerlink. Its methods are safe for concurrent use.
type link struct {
	connection *socket
	// ctx belongs to the link's nodeConnection, which fail ends.
	ctx  context.Context
	fail context.CancelCauseFunc
	// source is what the link's reader buffers.
	source *progress.Reader
	// wakeup tells drainSpool that it has work.
	wakeup chan struct{}

	mutex  sync.Mutex
	output []byte
	// waiters holds the unanswered exchanges by tag.
	waiters map[uint64]chan []byte
	lastTag uint64
}

// requestMessages switches the connection to messages, and returns its reader. If ctx ends first, it closes the
// connection.
func (l *link) requestMessages(ctx context.Context, routerID string) (*bufio.Reader, error) {
	connection := l.connection
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	_, err := connection.Write(resp.AppendCommand(nil, routerlink.CommandName, routerlink.Version, routerID,
		api.GetRelease().Version, routerlink.SharedArgument))
	if err != nil {
		return nil, err
	}
	reader := bufio.NewReaderSize(l.source, linkBufferBytes)
	line, _, err := reader.ReadLine()
	if err == nil && bytes.Contains(line, []byte(oldNodeReply)) {
		err = errPreviousRelease
	} else if err == nil && string(line) != "+OK" {
		err = api.NewNoLeaderError("a node has answered the router with %.200q", line)
	}
	return reader, err
}

// start serves the link until its context ends. deliver gets the messages that answer no exchange, and returns once it
// has handled them if mustWait is set.
func (l *link) start(reader *bufio.Reader, deliver func(group []message, mustWait bool)) {
	l.wakeup = make(chan struct{}, 1)
	l.waiters = map[uint64]chan []byte{}
	l.connection.spool.Enable()
	context.AfterFunc(l.ctx, func() { _ = l.connection.Close() })
	go func() { l.fail(fmt.Errorf("receive from the node: %w", l.readMessages(reader, deliver))) }()
	go func() { l.fail(fmt.Errorf("send to the node: %w", l.drainSpool())) }()
}

// enqueue adds a message to the output, which flush sends.
func (l *link) enqueue(kind routerlink.Kind, tag uint64, body []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.ctx.Err() == nil {
		l.output = routerlink.AppendMessage(l.output, kind, tag, body)
	}
}

// enqueueBatch encodes batch directly into the output.
func (l *link) enqueueBatch(batch *forward.RequestBatch) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.ctx.Err() == nil {
		appendBatch := func(buffer []byte) []byte { return forward.AppendRequests(buffer, batch) }
		l.output = routerlink.AppendEncoded(l.output, routerlink.KindBatch, appendBatch)
	}
}

// flush never blocks.
func (l *link) flush() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.output) == 0 {
		return
	}
	_, err := l.connection.Write(l.output)
	if err != nil {
		l.fail(fmt.Errorf("send to the node: %w", err))
	} else if l.connection.spool.HasUnsent() {
		signal(l.wakeup)
	}
	l.output = l.output[:0]
	if cap(l.output) > maxRetainedBytes {
		l.output = nil
	}
}

// signal wakes the receiver of a channel with a capacity of 1.
func signal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// exchange sends a status query, a probe or a login, and waits for its answer.
func (l *link) exchange(ctx context.Context, kind routerlink.Kind, body []byte) ([]byte, error) {
	result := make(chan []byte, 1)
	l.mutex.Lock()
	l.lastTag++
	tag := l.lastTag
	l.waiters[tag] = result
	l.mutex.Unlock()
	defer l.takeWaiter(tag)
	l.enqueue(kind, tag, body)
	l.flush()
	select {
	case answer := <-result:
		return answer, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case <-l.ctx.Done():
		return nil, context.Cause(l.ctx)
	}
}

func (l *link) takeWaiter(tag uint64) chan []byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	result := l.waiters[tag]
	delete(l.waiters, tag)
	return result
}

// drainSpool writes what the socket did not accept at a flush.
func (l *link) drainSpool() (err error) {
	for err == nil {
		select {
		case <-l.wakeup:
			err = l.connection.spool.Drain()
		case <-l.ctx.Done():
			err = l.ctx.Err()
		}
	}
	return err
}

// readMessages delivers the messages that precede an exchange's answer before it ends that exchange.
func (l *link) readMessages(reader *bufio.Reader, deliver func([]message, bool)) error {
	var group []message
	for unhandledBytes := 0; ; {
		l.source.EndMessage()
		header, err := routerlink.ReadHeader(reader)
		if err != nil {
			return err
		}
		body, err := header.ReadBody(reader)
		if err != nil {
			return err
		}
		isAnswer := header.Kind == routerlink.KindStatus || header.Kind == routerlink.KindProbe ||
			header.Kind == routerlink.KindLogin
		if !isAnswer {
			received := message{Header: header, body: body}
			if header.Kind == routerlink.KindState {
				received.update = new(routerlink.Update)
				if err := json.Unmarshal(body, received.update); err != nil {
					return err
				}
			}
			group = append(group, received)
			unhandledBytes += len(body)
		}
		mustWait := unhandledBytes >= maxGroupBytes
		if len(group) > 0 && (isAnswer || mustWait || reader.Buffered() == 0) {
			deliver(group, mustWait)
			group = nil
		}
		if mustWait {
			unhandledBytes = 0
		}
		if !isAnswer {
			continue
		}
		if header.Tag == routerlink.ProgressTag {
			l.source.Report()
		} else if result := l.takeWaiter(header.Tag); result != nil {
			result <- body
		}
	}
}
