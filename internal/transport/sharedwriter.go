package transport

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// A leader sends each frame, heartbeat and epoch query to all of its peers at once. If each link's own goroutine wrote its
// copy, the runtime would wake one thread after another, and a wake-up takes longer than a write. So one goroutine writes
// to several links in turn. It never blocks, and leaves large messages and full sockets to the link's own goroutine, so
// one peer cannot delay another by more than one small write. See journal/replica-wakeups.md.

// linksPerWriter bounds how many writes precede that of a link. Each channel has its own writers, so that no frame delays
// a heartbeat.
const linksPerWriter = 8

// sharedWriter holds the links whose queues are no longer empty.
type sharedWriter chan *link

// findOrStartSharedWriter requires t.mutex.
func (t *Transport) findOrStartSharedWriter(to api.NodeID, channel host.Channel) sharedWriter {
	slot := &t.sharedWriters[channel][to/linksPerWriter]
	if *slot == nil {
		writer := make(sharedWriter, linksPerWriter)
		t.goroutines.Go(func() {
			for {
				select {
				case l := <-writer:
					l.writeWithoutBlocking()
				case <-t.ctx.Done():
					return
				}
			}
		})
		*slot = writer
	}
	return *slot
}

// requestWrite has the queue written by another goroutine. It does not block.
func (l *link) requestWrite() {
	if l.queue.getByteCount() <= maxDirectBytes {
		select {
		case l.sharedWriter <- l:
			return
		default:
		}
	}
	sendWakeup(l.queue.ready)
}
