package router

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"

	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/codec/tagged"
)

const (
	linkBufferBytes = 32 << 10
	// maxReplyGroupBytes bounds the replies that a link reads ahead of the loop.
	maxReplyGroupBytes = 256 << 10
	// maxRetainedBytes is the largest output buffer that a link keeps between writes.
	maxRetainedBytes = 256 << 10
	// firstExchangeTag separates the tags of link.exchange from those of the forwarder.
	firstExchangeTag = 1 << 62
)

// reply is a node's encoded answer to the command with that tag.
type reply struct {
	tag  uint64
	data []byte
}

// spooledConnection is a connection whose Write never blocks, as in nonblocking.Spool.
type spooledConnection interface {
	io.ReadWriter
	HasUnsent() bool
	Drain() error
}

// link is a connection that carries tagged commands. Its methods are safe for concurrent use.
type link struct {
	connection spooledConnection
	// ctx is that of the link's nodeConnection, which fail ends.
	ctx  context.Context
	fail context.CancelCauseFunc
	// wakeup tells drainSpool that it has work.
	wakeup chan struct{}

	mutex  sync.Mutex
	output []byte
	// waiters holds the unanswered exchanges by tag.
	waiters map[uint64]chan []byte
	lastTag uint64
}

// startLink serves connection until ctx ends. deliver gets the replies to enqueue, and returns once it has handled
// them if mustWait is set.
func startLink(
	ctx context.Context, fail context.CancelCauseFunc, connection *socket, deliver func(group []reply, mustWait bool),
) *link {
	l := &link{
		connection: connection, ctx: ctx, fail: fail, wakeup: make(chan struct{}, 1),
		waiters: map[uint64]chan []byte{}, lastTag: firstExchangeTag,
	}
	connection.spool.Enable()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	go func() { fail(l.readReplies(deliver)) }()
	go func() { fail(l.drainSpool()) }()
	return l
}

// enqueue adds a command to the output, which flush sends.
func (l *link) enqueue(header *tagged.Header, command []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.ctx.Err() == nil {
		l.output = tagged.AppendRequest(l.output, header, command)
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
	} else if l.connection.HasUnsent() {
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

// exchange sends a command without arguments, and waits for its reply. An error reply is a *api.Error.
func (l *link) exchange(ctx context.Context, header tagged.Header, commandName string) (resp.Value, error) {
	result := make(chan []byte, 1)
	l.mutex.Lock()
	l.lastTag++
	header.Tag, header.Protocol = l.lastTag, resp.RESP3
	l.waiters[header.Tag] = result
	l.mutex.Unlock()
	defer l.takeWaiter(header.Tag)
	l.enqueue(&header, resp.AppendCommand(nil, commandName))
	l.flush()
	select {
	case data := <-result:
		return decodeReply(data)
	case <-ctx.Done():
		return resp.Value{}, context.Cause(ctx)
	case <-l.ctx.Done():
		return resp.Value{}, context.Cause(l.ctx)
	}
}

func decodeReply(data []byte) (resp.Value, error) {
	failure := tagged.FindError(data)
	if failure != nil {
		return resp.Value{}, failure
	}
	return resp.NewReader(bytes.NewReader(data), len(data)).ReadValue()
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
			err = l.connection.Drain()
		case <-l.ctx.Done():
			return nil
		}
	}
	return fmt.Errorf("send to the node: %w", err)
}

func (l *link) readReplies(deliver func([]reply, bool)) error {
	reader := resp.NewReader(l.connection, linkBufferBytes)
	for {
		group, size, err := l.readGroup(reader)
		if len(group) > 0 {
			deliver(group, size >= maxReplyGroupBytes)
		}
		if err != nil {
			return fmt.Errorf("receive from the node: %w", err)
		}
	}
}

// readGroup waits for a reply, and reads those that have arrived with it.
func (l *link) readGroup(reader *resp.Reader) (group []reply, size int, err error) {
	for size == 0 || reader.Buffered() > 0 && size < maxReplyGroupBytes {
		value, err := reader.ReadValue()
		if err != nil {
			return group, size, err
		}
		tag, data, err := tagged.DecodeReply(value)
		if err != nil {
			return group, size, err
		}
		size += len(data)
		if tag < firstExchangeTag {
			group = append(group, reply{tag, bytes.Clone(data)})
			continue
		}
		result := l.takeWaiter(tag)
		if result != nil {
			result <- bytes.Clone(data)
		}
	}
	return group, size, nil
}
