package respserver

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/base/sleep"
)

// idlePollInterval gives a client the time to send the command that follows from a reply.
const idlePollInterval = 2 * time.Millisecond

// CloseIdleConnections closes each connection as soon as it has had no command for idlePollInterval, and serves the
// others. A library that does not resend fails every command that it has sent before it notices a close, so this is
// the cheapest moment. It returns when none is left, or ctx ends. Serve must have returned, and Shutdown follows.
func (s *Server) CloseIdleConnections(ctx context.Context) {
	// idleMarks holds the pipeline's releaseCount at the last poll, or -1 if it was not empty then.
	idleMarks := map[*connection]int{}
	for _, c := range s.registry.listConnections() {
		idleMarks[c] = -1
	}
	for hasTime := true; hasTime && len(idleMarks) > 0; hasTime = sleep.For(ctx, idlePollInterval) {
		maps.DeleteFunc(idleMarks, func(c *connection, previous int) bool {
			mark := c.pipeline.getIdleMark()
			idleMarks[c] = mark
			isIdle := mark >= 0 && mark == previous && !c.socket.hasUnreadBytes()
			if isIdle {
				c.CloseAfterReplies()
			}
			return isIdle
		})
	}
}

// DrainClients is the part of Shutdown that concerns clients. It keeps serving the routers' links, whose requests would
// lose their replies. It returns when no client and no HTTP request is left, or ctx ends. Shutdown follows.
func (s *Server) DrainClients(ctx context.Context) {
	s.service.StartShutdown()
	clients := slices.DeleteFunc(s.registry.listConnections(), func(c *connection) bool { return c.isLink.Load() })
	for _, c := range clients {
		c.socket.stopReading()
	}
	for {
		s.registry.mutex.Lock()
		clients = slices.DeleteFunc(clients, func(c *connection) bool {
			_, isOpen := s.registry.connections[c]
			return !isOpen
		})
		s.registry.mutex.Unlock()
		isDrained := len(clients) == 0 && !s.service.HasRequests()
		if isDrained || !sleep.For(ctx, idlePollInterval) {
			return
		}
	}
}

func (p *pipeline) getIdleMark() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.commands.weight > 0 && !p.aborted.Load() {
		return -1
	}
	return p.releaseCount
}

func (s *socket) hasUnreadBytes() bool { return countUnreadBytes(s.getDescriptor()) > 0 }
