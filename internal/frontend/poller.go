package frontend

import (
	"context"
	"errors"
	"sync"

	"github.com/tervola/quorate/internal/gateway"
)

const (
	// A read above maxPolledReadBytes is worth a goroutine, which also spreads such reads over the cores.
	maxPolledReadBytes = 16 << 10
	// pollerReentryReads keeps a connection with mixed reads from entering and leaving each time.
	pollerReentryReads = 8
)

// poller reads the connections that send small, complete commands, once per batch of the gateway. So a
// command costs one read and no wakeup, and waits in the kernel instead of the gateway's queue. See
// journal/client-sockets.md.
//
// The poller runs the same reader as a connection's own goroutine does. When that reader must wait, it
// keeps the current goroutine, and the poller continues on a new one.
type poller struct {
	server *Server
	// resumed ends the pause after a round. The loop sends one value per pause.
	resumed chan struct{}

	// mutex guards the next three fields. set is nil before the first use, after Shutdown, and on a
	// platform without epoll.
	mutex       sync.Mutex
	started     bool
	set         *pollSet
	connections map[int]*connection

	// These fields belong to the current worker: the descriptors left in this round, and its calls.
	ready []int
	calls []*gateway.Call
}

// pollWorker is a goroutine that runs the poller until a connection takes it over.
type pollWorker struct{ replaced bool }

func newPoller(server *Server) *poller {
	return &poller{server: server, resumed: make(chan struct{}, 1), connections: map[int]*connection{}}
}

// enterPoller reports whether the poller reads c from now on. If so, the caller is no longer its reader.
func (c *connection) enterPoller() bool {
	if c.worker != nil {
		c.worker = nil
		return true
	}
	if c.readsBeforePolling--; c.readsBeforePolling > 0 || c.needsAuthentication() {
		return false
	}
	c.setReadTimeout(false)
	c.readsBeforePolling = pollerReentryReads
	return c.server.poller.addConnection(c)
}

// leavePoller makes the current goroutine c's own, unless it already is.
func (c *connection) leavePoller() {
	if c.worker == nil {
		return
	}
	c.worker.replaced = true
	c.worker = nil
	p := c.server.poller
	p.removeConnection(c)
	// The connection's later calls must not overtake those of this round.
	if len(p.calls) > 0 {
		c.server.submitCalls(p.calls...)
		p.clearCalls()
	}
	go p.runWorker()
}

func (p *poller) addConnection(c *connection) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.started {
		p.startLocked()
	}
	if p.set == nil || !c.socket.detachFile() {
		return false
	}
	if p.set.addDescriptor(c.socket.descriptor) != nil {
		c.socket.attachFile()
		return false
	}
	p.connections[c.socket.descriptor] = c
	return true
}

func (p *poller) removeConnection(c *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.set.removeDescriptor(c.socket.descriptor)
	delete(p.connections, c.socket.descriptor)
	c.socket.attachFile()
}

func (p *poller) getConnection(descriptor int) *connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.connections[descriptor]
}

func (p *poller) startLocked() {
	p.started = true
	set, err := newPollSet()
	if err != nil {
		if !errors.Is(err, errors.ErrUnsupported) {
			p.server.logger.Warn("cannot poll client connections; each keeps a goroutine", "error", err)
		}
		return
	}
	p.set = set
	context.AfterFunc(p.server.registry.shutdownContext, set.interruptWait)
	go p.runWorker()
}

func (p *poller) runWorker() {
	worker := new(pollWorker)
	for !worker.replaced {
		if len(p.ready) == 0 {
			p.finishRound()
			if p.ready = p.set.waitForInput(); len(p.ready) == 0 {
				p.releaseConnections()
				return
			}
		}
		c := p.getConnection(p.ready[0])
		p.ready = p.ready[1:]
		c.worker = worker
		c.runReader()
	}
}

// finishRound submits the round's calls, and pauses until the gateway is ready for its next batch.
func (p *poller) finishRound() {
	if len(p.calls) == 0 {
		return
	}
	server := p.server
	server.appendToInbox(p.calls)
	server.config.Post(func() { server.pollerPaused = true })
	p.clearCalls()
	select {
	case <-p.resumed:
	case <-server.registry.shutdownContext.Done():
	}
}

func (p *poller) clearCalls() {
	clear(p.calls)
	p.calls = p.calls[:0]
}

// resumeWorker ends the pause in finishRound. During Shutdown there may be none to end.
func (p *poller) resumeWorker() {
	select {
	case p.resumed <- struct{}{}:
	default:
	}
}

// releaseConnections stops the poller, and gives each connection a goroutine on which to finish.
func (p *poller) releaseConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.set.close()
	for _, c := range p.connections {
		c.socket.attachFile()
		go c.runReader()
	}
	p.set, p.connections = nil, nil
}
