package linkserver

import (
	"sync"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/routerlink"
)

// Each link has a goroutine that encodes and writes its output. So the leader's loop only passes a pointer, and the
// sockets of all routers are written in parallel. See journal/direct-replies.md.
//
// A router must have a state before any reply that depends on it, such as a value with a new dictionary. The service's
// loop publishes the states, and may run later than the engine's. So a reply names the engine's state, and waits, with
// all later replies, until Server.publishedVersion has reached that.

// maxRetainedOutputBytes bounds the buffer that a link keeps between two writes.
const maxRetainedOutputBytes = 64 << 10

// maxPooledOutputBytes bounds each buffer of outputPool.
const maxPooledOutputBytes = 4 << 20

// linkOutput holds what a link's writer has not taken. It is safe for concurrent use.
type linkOutput struct {
	// wakeup has a capacity of 1.
	wakeup chan struct{}

	mutex sync.Mutex
	// messages are encoded, and precede replies.
	messages []byte
	replies  deque.Deque[queuedReply]
	isClosed bool
}

// queuedReply is one reply batch of the leader.
type queuedReply struct {
	// batch has no responses if payload is set, which is the encoding of a leader on another node.
	batch         *forward.ReplyBatch
	payload       []byte
	responseCount int
	stateVersion  uint64
}

func (o *linkOutput) wakeWriter() {
	select {
	case o.wakeup <- struct{}{}:
	default:
	}
}

// change calls apply with the mutex held, unless the link has ended, and then wakes the writer.
func (o *linkOutput) change(apply func()) {
	o.mutex.Lock()
	if !o.isClosed {
		apply()
	}
	o.mutex.Unlock()
	o.wakeWriter()
}

// enqueue is safe on any goroutine, and keeps no reference to body.
func (l *link) enqueue(kind routerlink.Kind, tag uint64, body []byte) {
	l.output.change(func() { l.output.messages = routerlink.AppendMessage(l.output.messages, kind, tag, body) })
}

func (o *linkOutput) addReply(reply queuedReply) { o.change(func() { o.replies.PushBack(reply) }) }

// close makes the writer return after its next write.
func (o *linkOutput) close() { o.change(func() { o.isClosed = true }) }

// resumeReplies follows an increase of Server.publishedVersion.
func (o *linkOutput) resumeReplies() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.replies.Len() > 0 {
		o.wakeWriter()
	}
}

// writeOutput runs until linkOutput.close.
func (l *link) writeOutput() {
	o := &l.output
	var buffer []byte
	var replies []queuedReply
	for isClosed := false; !isClosed; {
		<-o.wakeup
		o.mutex.Lock()
		// The messages then include every state up to this version.
		publishedVersion := l.server.publishedVersion.Load()
		buffer, o.messages = o.messages, buffer[:0]
		for o.replies.Len() > 0 && o.replies.Front().stateVersion <= publishedVersion {
			replies = append(replies, o.replies.PopFront())
		}
		isClosed = o.isClosed
		o.mutex.Unlock()

		l.sendOutput(buffer, replies)
		clear(replies)
		replies = replies[:0]
		if cap(buffer) > maxRetainedOutputBytes {
			buffer = nil
		}
	}
}

// outputPool lets the links share the few large buffers that the replies to queries need.
var outputPool = sync.Pool{New: func() any { return new([]byte) }}

func (l *link) sendOutput(messages []byte, replies []queuedReply) {
	pooled := outputPool.Get().(*[]byte)
	buffer := append((*pooled)[:0], messages...)
	for _, reply := range replies {
		buffer = l.appendReply(buffer, reply)
	}
	if len(buffer) > 0 {
		l.connection.Send(buffer)
	}
	if cap(buffer) <= maxPooledOutputBytes {
		*pooled = buffer
	}
	outputPool.Put(pooled)
}

func (l *link) appendReply(buffer []byte, reply queuedReply) []byte {
	if reply.responseCount == 0 && l.access.isRestricted.Load() {
		redactReply(reply.batch)
	} else if reply.payload != nil {
		return routerlink.AppendMessage(buffer, routerlink.KindBatch, 0, reply.payload)
	}
	previousLength := len(buffer)
	buffer = routerlink.AppendEncoded(buffer, routerlink.KindBatch, func(buffer []byte) []byte {
		return forward.AppendReplies(buffer, reply.batch)
	})
	l.server.replyBytes.Add(int64(len(buffer) - previousLength))
	reply.batch.Recycle()
	return buffer
}
