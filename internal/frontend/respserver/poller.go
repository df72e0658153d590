package respserver

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/host"
)

const (
	// A connection that sends more than maxPolledReadBytes at once, or in polledReadInterval, is worth a goroutine,
	// which also spreads such reads over the cores.
	maxPolledReadBytes, polledReadInterval = 16 << 10, 10 * time.Millisecond
	// pollerReentryReads keeps a connection with mixed reads from entering and leaving each time.
	pollerReentryReads = 8
	// maxSerialReadCount is the number of connections that one goroutine reads without starting another, in about 1 ms. A
	// second thread costs a wakeup and starts with cold caches, and does not lower the latency of such a round. See
	// journal/router-threads.md.
	maxSerialReadCount = 64
	// workerShare is the number of connections that one goroutine reads in a round of more than maxSerialReadCount.
	workerShare = 32
	// roundShare is the number of connections of one service.TrafficClass in a round, for each core.
	roundShare = 128
	// maxEventCount bounds the events of one system call.
	maxEventCount = 1024
)

// poller reads the connections that send small, complete commands, once per batch of the gateway. So a
// command costs one read and no wakeup, and waits in the kernel instead of the gateway's queue. See
// journal/client-sockets.md.
//
// Admitted work comes first. A round is short, and if connections are left over, the next one waits until the process
// has nothing else to run. So an overload accumulates in the sockets, where it costs nothing, and where the requests of a
// connection come to share one read and one write. See journal/input-overload.md.
//
// The poller runs the same reader as a connection's own goroutine does. When that reader must wait, it
// keeps the current goroutine, and the poller continues on a new one.
type poller struct {
	server *Server
	// resumed brings the time of the next round. The loop sends one value for each round with calls.
	resumed chan host.Time
	// pause runs on the loop after each such round.
	pause func()

	// mutex guards the next three fields. set is nil before the first use, after Shutdown, and on a
	// platform without epoll.
	mutex   sync.Mutex
	started bool
	set     *pollSet
	// connections is indexed by descriptor.
	connections []*connection

	// workerCount counts the round's unfinished workers. The last to finish starts the next round.
	workerCount   atomic.Int64
	roundHasCalls atomic.Bool
	// readQueue and round belong to the goroutine that starts a round.
	readQueue readQueue
	round     []*connection
}

// pollWorker is a goroutine that reads its share of a round, unless a connection takes it over.
type pollWorker struct {
	unread   []*connection
	calls    []service.Submission
	replaced bool
}

func newPoller(server *Server) *poller {
	return &poller{
		server: server, resumed: make(chan host.Time, 1),
		pause: func() { server.pollerPaused = true },
	}
}

// getMaxPolledBytes does not count input that has accumulated only because the poller was late. An overload would
// otherwise give every connection a goroutine, and those would compete with the admitted work.
func (c *connection) getMaxPolledBytes() int {
	return maxPolledReadBytes * int(1+c.inputDelay/polledReadInterval)
}

// enterPoller reports whether the poller reads c from now on. If so, the caller is no longer its reader.
func (c *connection) enterPoller() bool {
	if c.needsAuthentication() {
		c.readsBeforePolling--
		return false // Only a goroutine's reads have the timeout of a login, and a login can end.
	}
	if c.hasHungUp {
		return false
	}
	if c.worker != nil {
		c.worker = nil
		return true
	}
	c.readsBeforePolling--
	if c.readsBeforePolling > 0 {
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
	p, worker := c.server.poller, c.worker
	worker.replaced = true
	c.worker, c.inputDelay = nil, 0
	p.removeConnection(c)
	// The connection's later calls must not overtake those that the worker holds.
	p.collectCalls(worker)
	go p.runWorker(worker.unread)
}

func (p *poller) addConnection(c *connection) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.started {
		p.startLocked()
	}
	if p.set == nil || c.socket.isInterrupted.Load() || !c.socket.detachFile() {
		return false
	}
	if p.set.addDescriptor(c.socket.descriptor) != nil {
		c.socket.attachFile()
		return false
	}
	if missingCount := c.socket.descriptor + 1 - len(p.connections); missingCount > 0 {
		p.connections = append(p.connections, make([]*connection, missingCount)...)
	}
	p.connections[c.socket.descriptor] = c
	return true
}

// wakeConnection has the next round read c, if the poller holds it. The caller has interrupted c, so it
// enters the poller no more.
func (p *poller) wakeConnection(c *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	descriptor := c.socket.getDescriptor()
	if descriptor >= 0 && descriptor < len(p.connections) && p.connections[descriptor] == c {
		p.set.wakeDescriptor(descriptor)
	}
}

func (p *poller) removeConnection(c *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.set.removeDescriptor(c.socket.descriptor)
	p.connections[c.socket.descriptor] = nil
	c.socket.attachFile()
}

func (p *poller) startLocked() {
	p.started = true
	set, err := newPollSet()
	if err != nil {
		if !errors.Is(err, errors.ErrUnsupported) {
			p.server.service.GetLogger().Warn("cannot poll client connections; each keeps a goroutine", "error", err)
		}
		return
	}
	p.set = set
	context.AfterFunc(p.server.service.GetShutdownContext(), set.interruptWait)
	p.workerCount.Store(1)
	go p.runWorker(nil)
}

func (p *poller) runWorker(connections []*connection) {
	worker := &pollWorker{unread: connections, calls: make([]service.Submission, 0, len(connections))}
	prefetchForRead(connections)
	for !worker.replaced {
		if len(worker.unread) == 0 {
			p.collectCalls(worker)
			if p.workerCount.Add(-1) > 0 {
				return
			}
			p.finishRound()
			worker.unread = p.startRound()
			if len(worker.unread) == 0 {
				p.releaseConnections()
				return
			}
			prefetchForRead(worker.unread)
		}
		c := worker.unread[0]
		c.worker = worker
		worker.unread = worker.unread[1:]
		c.runReader()
	}
}

// startRound waits for readable connections, and returns the caller's share. That is empty after Shutdown.
func (p *poller) startRound() []*connection {
	for {
		events, isOpen := p.set.collectEvents(p.readQueue.isEmpty())
		if !isOpen {
			return nil
		}
		now := p.server.service.ReadClock()
		p.mutex.Lock()
		for _, event := range events {
			p.connections[event.getDescriptor()].prefetchForQueue()
		}
		for _, event := range events {
			c := p.connections[event.getDescriptor()]
			c.hasHungUp = c.hasHungUp || event.isHangUp()
			p.readQueue.pushConnection(c, now)
		}
		p.mutex.Unlock()
		if len(events) == maxEventCount {
			continue
		}
		clear(p.round)
		p.round = p.readQueue.popRound(p.round[:0], roundShare*runtime.GOMAXPROCS(0), now)
		if len(p.round) > 0 {
			return p.startWorkers(p.round)
		}
	}
}

// startWorkers returns the caller's share of readable.
func (p *poller) startWorkers(readable []*connection) []*connection {
	p.workerCount.Store(1)
	if len(readable) <= maxSerialReadCount {
		return readable
	}
	for ; len(readable) > workerShare; readable = readable[workerShare:] {
		p.workerCount.Add(1)
		share := readable[:workerShare]
		p.server.goroutines.startTask(func() { p.runWorker(share) })
	}
	return readable
}

// collectCalls moves worker's calls to the inbox. finishRound has the loop take them.
func (p *poller) collectCalls(worker *pollWorker) {
	if len(worker.calls) > 0 {
		for _, next := range worker.calls {
			next.Call.IsPaced = true
		}
		p.server.service.QueueCalls(worker.calls)
		p.roundHasCalls.Store(true)
		clear(worker.calls)
		worker.calls = worker.calls[:0]
	}
}

// finishRound gives the calls to the gateway, and pauses until the gateway is ready for its next batch.
func (p *poller) finishRound() {
	var delay time.Duration
	if clients := p.server.service; p.roundHasCalls.Swap(false) {
		clients.PostAndRun(p.pause)
		select {
		case nextRoundAt := <-p.resumed:
			delay = nextRoundAt - clients.ReadClock()
		case <-clients.GetShutdownContext().Done():
		}
	}
	if !p.readQueue.isEmpty() || p.server.service.IsShedding() || delay > 0 {
		p.set.sleep(delay)
	}
}

// resumeWorker ends the pause in finishRound. During Shutdown there may be none to end.
func (p *poller) resumeWorker(nextRoundAt host.Time) {
	select {
	case p.resumed <- nextRoundAt:
	default:
	}
}

// releaseConnections stops the poller, and gives each connection a goroutine on which to finish.
func (p *poller) releaseConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.set.close()
	for _, c := range p.connections {
		if c != nil {
			c.inputDelay = 0
			c.socket.attachFile()
			go c.runReader()
		}
	}
	p.set = nil
	p.connections = nil
}
