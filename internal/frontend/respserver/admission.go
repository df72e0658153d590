package respserver

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/flow/overload"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
)

// This file connects the clients to package overload. A router does so for its own clients.

// saturationPollInterval bounds how long a connection without replies stays paused after the backlog has gone.
const saturationPollInterval = 100 * time.Millisecond

// admissionState belongs to a connection's reader, except for pendingCount.
type admissionState struct {
	classifier overload.Classifier
	// share belongs to user, whose last data command was admitted at admittedAt. It is nil before the first.
	share      *overload.Share
	user       string
	admittedAt host.Time
	// pendingCount counts the admitted calls that the gateway has not completed.
	pendingCount atomic.Int32
}

// admitCall gives call its ticket, or marks it for refusal.
func (d *dispatcher) admitCall(call *gateway.Call) {
	s, state := d.connection.server, &d.connection.admission
	isOpenLoop := state.classifier.IsOpenLoop
	isFirstRequest := state.share == nil
	if isFirstRequest || state.user != call.Request.User {
		state.share = s.overload.GetShare(call.Request.User)
		state.user = call.Request.User
	}
	state.admittedAt = d.readAt
	if !d.connection.inputAge.arrivedAfter.IsZero() {
		state.admittedAt = s.readClock() // A pause is no part of the call's age.
	}
	ticket, isAdmitted := state.share.Admit(state.admittedAt, &call.Request, call.BufferBytes, isOpenLoop)
	call.Ticket = ticket
	call.IsShed = !isAdmitted
	if isFirstRequest {
		call.Ticket.MarkFirstRequest()
	}
	if isAdmitted {
		state.classifier.ObserveRequest(state.pendingCount.Add(1))
	}
}

// admitSingleCall gives a ticket to the call of another protocol, whose client sends one at a time.
func (s *Server) admitSingleCall(ctx context.Context, call *gateway.Call) {
	share := s.overload.GetShare(call.Request.User)
	call.Ticket, _ = share.Admit(s.readClock(), &call.Request, call.BufferBytes, false) // Only an open loop is refused.
	accepted := clientlistener.FindConn(ctx)
	if accepted != nil && !accepted.HasSentRequest.Swap(true) {
		call.Ticket.MarkFirstRequest()
	}
	if stream := clientlistener.FindHTTPStream(ctx); stream != nil && hasClientID(call) {
		call.ArrivedAt, call.Session.Peer = stream.GetArrivalTime(), stream
	}
}

// abandonCall is abandonCalls for a call of admitSingleCall. It ignores the server's own calls.
func (s *Server) abandonCall(call *gateway.Call) {
	if call.Ticket.IsCounted() {
		call.Session.IsAbandoned.Store(true)
		endedAt := s.readClock()
		s.config.Post(func() { call.Ticket.ObserveInputEnd(endedAt, 1) })
	}
}

// mayHaveTimedOut reports whether the reader's error may be the close of a client that waits for no further reply.
// One whose input ends directly after its last command has closed only its sending half, and still reads.
func (c *connection) mayHaveTimedOut(err error) bool {
	return errors.Is(err, io.EOF) && c.server.readClock()-c.admission.admittedAt >= overload.MinClientTimeout
}

// abandonCalls drops the connection's calls that have not been sent.
func (c *connection) abandonCalls() {
	c.session.IsAbandoned.Store(true)
	c.endInput()
}

// endInput reports the age of the connection's unanswered calls to the controller, once.
func (c *connection) endInput() {
	if c.session.HasInputEnded.Swap(true) || c.admission.pendingCount.Load() == 0 {
		return
	}
	endedAt := c.server.readClock()
	c.server.config.Post(func() {
		oldest := c.pipeline.findUnansweredTicket()
		if oldest != nil {
			oldest.ObserveInputEnd(endedAt, c.admission.pendingCount.Load())
		}
	})
}

// findUnansweredTicket runs on the loop, so the command that it finds cannot complete meanwhile.
func (p *pipeline) findUnansweredTicket() *overload.Ticket {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for cmd := p.commands.first; cmd != nil; cmd = cmd.next {
		if !cmd.ready.Load() && cmd.call.Ticket.IsCounted() {
			return &cmd.call.Ticket
		}
	}
	return nil
}

// releaseCall runs on the loop when call completes.
func (c *connection) releaseCall(call *gateway.Call) {
	if !call.Ticket.IsCounted() {
		return
	}
	c.admission.pendingCount.Add(-1)
	call.Ticket.Release(call.Response.Error)
}

func (s *Server) advanceOverload() (deadline host.Time) {
	wasShedding := s.overload.IsShedding()
	s.stats.Stats = s.forwarder.GetStats()
	deadline = s.overload.Advance(s.readClock(), s.stats.Upstream)
	if isShedding := s.overload.IsShedding(); isShedding && !wasShedding {
		s.logger.Warn("refusing requests that arrive faster than the cluster answers them")
	} else if wasShedding && !isShedding {
		s.logger.Info("no longer refusing requests for overload")
	}
	return deadline
}

// classifyRead follows the dispatch of one read.
func (c *connection) classifyRead(isDrained bool) {
	c.admission.classifier.ObserveRead(!c.inputAge.arrivedAfter.IsZero(), isDrained)
}

func (c *connection) mustPause() bool {
	state := &c.admission
	isClosedLoop := state.share != nil && !state.classifier.IsOpenLoop
	return isClosedLoop && state.share.MustPause(state.pendingCount.Load())
}

// pauseClosedLoop leaves a closed loop's further commands in its socket while the server's backlog is long.
func (d *dispatcher) pauseClosedLoop() {
	c := d.connection
	if !c.mustPause() {
		return
	}
	d.prepareToBlock()
	c.server.pausedCount.Add(1)
	defer c.server.pausedCount.Add(-1)
	for c.mustPause() && !c.pipeline.aborted.Load() {
		c.pipeline.waitForReply(saturationPollInterval)
	}
}

// waitForReply returns when replies have been written, or after timeout.
func (p *pipeline) waitForReply(timeout time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	timer := time.AfterFunc(timeout, func() { p.releaseWeight(0) })
	defer timer.Stop()
	p.shrunk.Wait()
}
