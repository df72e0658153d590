package respserver

import (
	"errors"
	"io"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/flow/overload"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/gateway"
)

// This file tells a connection's service.Admission how its client behaves, and refuses commands or pauses the reader
// when that asks for it.

// saturationPollInterval bounds how long a connection without replies stays paused after the backlog has gone.
const saturationPollInterval = 100 * time.Millisecond

// mayHaveTimedOut reports whether the reader's error may be the close of a client that waits for no further reply.
// One whose input ends directly after its last command has closed only its sending half, and still reads. A server that
// has stalled reads the command and the close together, so only the kernel knows the time between them.
func (c *connection) mayHaveTimedOut(err error) bool {
	return errors.Is(err, io.EOF) && (c.service.ReadClock()-c.admission.GetLastCallTime() >= overload.MinClientTimeout ||
		getCloseDelay(c.socket.descriptor) >= overload.MinClientTimeout)
}

// abandonCalls drops the connection's calls that have not been sent.
func (c *connection) abandonCalls() {
	c.session.IsAbandoned.Store(true)
	c.endInput()
}

// endInput reports the age of the connection's unanswered calls to the controller, once.
func (c *connection) endInput() {
	if c.session.HasInputEnded.Swap(true) || c.admission.CountPending() == 0 {
		return
	}
	endedAt, closeDelay := c.service.ReadClock(), getCloseDelay(c.socket.descriptor)
	c.service.Post(func() {
		oldest := c.pipeline.findUnansweredTicket()
		if oldest != nil {
			oldest.StartedAt = min(oldest.StartedAt, endedAt-closeDelay)
			oldest.ObserveInputEnd(endedAt, c.admission.CountPending())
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

// classifyRead follows the dispatch of one read.
func (c *connection) classifyRead(isDrained bool) {
	c.admission.ObserveRead(!c.inputAge.arrivedAfter.IsZero(), isDrained)
}

// A server that is offered five times its capacity refuses four requests for each one that it serves. So a refusal is
// formatted in advance, except for the request ID, and neither copies its request nor reaches the loop.
var (
	overloadReply = appendError(nil, overload.ErrOverloaded)
	// No error text has an @.
	replyBeforeID, replyAfterID, _ = strings.Cut(overload.ErrOverloaded.ExplainToResender([]byte("@")).FormatReply(), "@")
)

// maxRefusalBytes of consecutive refusals share one command.
const maxRefusalBytes = minCommandWeight / 2

// refuseCommand answers a data command with overload.ErrOverloaded.
func (d *dispatcher) refuseCommand(access *service.Access, specification *commandSpecification) {
	c, call := d.connection, &d.refused
	defer func() {
		clear(call.Request.Operations)
		*call = gateway.Call{Request: api.Request{Operations: call.Request.Operations[:0]}}
	}()
	err := d.parser.parseCall(specification, d.arguments, call)
	if err != nil {
		d.addReply(nil, err)
		return
	}
	for _, argument := range d.arguments {
		call.BufferBytes += len(argument)
	}
	access.CountRefusal(&c.admission, call)
	d.isForwarded = true
	cmd := d.commands.last
	if cmd == nil || !cmd.isRefusal || len(cmd.storage) >= maxRefusalBytes {
		cmd = newCommand(c)
		cmd.isRefusal = true
		cmd.ready.Store(true)
		cmd.chargeIfBlocked(maxRefusalBytes, len(d.calls) > 0)
		d.addCommand(cmd)
		d.hasLocalReply = true
	}
	if id := call.IDText; service.HasClientID(call) {
		cmd.storage = resp.AppendErrorWith(cmd.storage, replyBeforeID, id[:min(len(id), api.MaxRequestIDBytes)], replyAfterID)
	} else {
		cmd.storage = append(cmd.storage, overloadReply...)
	}
}

// pauseClosedLoop leaves a closed loop's further commands in its socket while the server's backlog is long.
func (d *dispatcher) pauseClosedLoop() {
	c := d.connection
	if !c.admission.MustPause() {
		return
	}
	d.prepareToBlock()
	c.server.pausedCount.Add(1)
	defer c.server.pausedCount.Add(-1)
	for c.admission.MustPause() && !c.pipeline.aborted.Load() {
		if !c.pipeline.waitForReply(saturationPollInterval) && c.socket.hasClientClosed() {
			c.observeClose()
		}
	}
}

// waitForReply returns true when replies have been written, and false after timeout.
func (p *pipeline) waitForReply(timeout time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	timer := time.AfterFunc(timeout, func() { p.releaseWeight(0) })
	p.shrunk.Wait()
	return timer.Stop()
}
