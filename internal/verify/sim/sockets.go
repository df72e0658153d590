package sim

import (
	"slices"
	"time"
)

// maxSocketReadDelay bounds the time from the end of a pause or a partition until the waiting requests are read.
const maxSocketReadDelay = 100 * time.Millisecond

// maxAttemptDelay is several times the life of a request record in the seeds with a short retention.
const maxAttemptDelay = 7 * time.Second

// sockets holds the calls that clients have sent and a process has not read. They wait without limit while the
// process is paused or cut off, and meanwhile its gateway may renew its contact before it sees them.
type sockets struct {
	unread []*call
	// partition, while it is active, also separates the process from its clients.
	partition *linkFault
}

func (p *process) canReadSockets() bool {
	return !p.gatewayHost.isPaused && !slices.Contains(p.simulation.network.faults, p.sockets.partition)
}

// receiveCall passes c to the gateway, after all earlier calls.
func (p *process) receiveCall(c *call) {
	p.sockets.unread = append(p.sockets.unread, c)
	if len(p.sockets.unread) == 1 {
		p.pollSockets()
	}
}

func (p *process) pollSockets() {
	p.readSockets()
	if len(p.sockets.unread) > 0 && !p.isStopped {
		p.simulation.countEvent("call_waits_in_socket")
		p.simulation.schedule(p.simulation.random.drawDuration(1, maxSocketReadDelay), p.pollSockets)
	}
}

// readSockets must also precede each fault that stops the reading. A running process does read its sockets.
func (p *process) readSockets() {
	if len(p.sockets.unread) == 0 || !p.canReadSockets() {
		return
	}
	for _, c := range p.sockets.unread {
		p.gatewayHost.Post(func() {
			if slices.Contains(p.calls, c) {
				p.admission.admitCall(c)
				p.countArrival(c)
			}
		})
	}
	p.sockets.unread = nil
}

// closeSockets is the gateway's OnContactGap. The calls that it has not received are never answered.
func (p *process) closeSockets() {
	p.sockets.unread = nil
	p.calls = slices.DeleteFunc(p.calls, func(c *call) bool {
		if !c.isSubmitted {
			c.isDiscarded = true
			p.simulation.countEvent("unread_call_discarded")
		}
		return !c.isSubmitted
	})
}

// delayAttempts pauses a node, or cuts it off from the cluster and its clients, which send it requests meanwhile.
func (f *faultInjector) delayAttempts(target *node) {
	if !target.hasGateway() {
		return
	}
	duration := f.random.drawDuration(0, maxAttemptDelay)
	if p := target.process; f.random.drawBool(0.5) {
		p.setAllPaused(true)
		f.schedule(duration, func() { p.setAllPaused(false) })
	} else if p.canReadSockets() {
		p.readSockets()
		side := newNodeSet(target)
		p.sockets.partition = &linkFault{matches: matchBothWays(side, ^side), lossProbability: 1}
		f.schedule(duration, f.network.addFault(p.sockets.partition))
	}
	for range 4 {
		request := f.drawWrite()
		if c := f.sendRequest(target, nil, request); c != nil && request.ID != noRequestID {
			f.scheduleResend(c)
		}
	}
}

// pauseCluster pauses every process, and resumes them together.
func (f *faultInjector) pauseCluster(*node) {
	var paused []*process
	for _, n := range f.listMembers((*node).isRunning) {
		n.process.setAllPaused(true)
		paused = append(paused, n.process)
	}
	f.scheduleRepair(func() {
		for _, p := range paused {
			p.setAllPaused(false)
		}
	})
}

// countArrival follows the admission of c.
func (p *process) countArrival(c *call) {
	meter := p.node.writeMeter
	meter.Advance(p.gatewayHost.Now())
	if c.Ticket.IsCounted() {
		meter.CountStart(&c.Ticket)
	} else {
		meter.CountRefusal(&c.Request)
	}
}
