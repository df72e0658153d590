package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/gateway"
)

// call is one request as its client saw it. A client's resend is another call with the same request ID.
type call struct {
	gateway.Call
	number int
	// process has the gateway.
	process *process
	// isSubmitted is set once the gateway has the call, and isDiscarded if it never will.
	isSubmitted, isDiscarded bool
	// firstTag is the Tag of the gateway's first attempt, or 0.
	firstTag uint64
	// completedAt is 0 while the call is unanswered, and stays 0 if its gateway dies.
	invokedAt, completedAt time.Duration
	// servedEpoch is the epoch of the last leader that sent a response.
	servedEpoch uint64
	// lateTag is that of an attempt whose unconfirmed rows a deposed leader has sent. They must not reach the client.
	lateTag uint64
	// invokedEpoch is the last epoch that had an elected leader at invokedAt.
	invokedEpoch uint64
	// hasFinalErrors says that the gateway knew of api.ClusterVersion5 at invokedAt, and so did every leader of the call.
	hasFinalErrors bool
	// hasFinalRejections says the same of api.ClusterVersion6.
	hasFinalRejections bool
	// rank is the call's point in the serial order, once the oracle has found one; otherwise noRank.
	rank int
	// explains reports whether the state at a rank gives the response of a read or a conflict.
	explains func(rank int) bool
}

const noRank = -1

func (c *call) String() string {
	text := fmt.Sprintf("call %d (%s)", c.number, formatRequest(&c.Request))
	if c.isCompleted() {
		text += " -> " + formatResponse(&c.Response)
	}
	return text
}

func (c *call) isCompleted() bool  { return c.completedAt != 0 }
func (c *call) hasSucceeded() bool { return c.isCompleted() && c.Response.Error == nil }

func (c *call) hasError(codes ...api.Code) bool {
	return c.isCompleted() && c.Response.Error != nil && slices.Contains(codes, c.Response.Error.Code)
}

// mayHaveEffect is false if the client was told that the call had no effect.
func (c *call) mayHaveEffect() bool {
	return !c.isCompleted() || c.hasSucceeded() || c.hasError(api.CodeUnknown)
}

// recordFirstTags follows each request batch of p's gateway.
func (p *process) recordFirstTags() {
	for _, c := range p.calls {
		c.firstTag = cmp.Or(c.firstTag, c.Request.Tag)
	}
}

// submit sends request to the gateway of a running data node. session and done may be nil.
func (s *simulation) submit(n *node, session *gateway.Session, request api.Request, done func(*call)) *call {
	p, o := n.process, &s.oracle
	request.Tag = 0 // A resend is a copy, and its old tag may match another call of this gateway.
	if request.Kind == api.KindWrite {
		request.Fingerprint = api.ComputeFingerprint(request.Operations)
	}
	c := &call{
		Call: gateway.Call{Request: request, Session: session}, number: len(o.calls) + 1, invokedAt: s.now, rank: noRank,
	}
	c.process, c.invokedEpoch = p, s.getElectedEpoch()
	c.hasFinalErrors = p.engineView.State != nil && p.engineView.State.GetClusterVersion() >= api.ClusterVersion5
	c.hasFinalRejections = c.hasFinalErrors && p.engineView.State.GetClusterVersion() >= api.ClusterVersion6
	c.Done = func(*gateway.Call) {
		c.completedAt = s.now
		c.Ticket.Release(c.Response.Error)
		n.writeMeter.CountAnswer(&c.Ticket, c.Response.Error)
		p.calls = slices.DeleteFunc(p.calls, func(other *call) bool { return other == c })
		o.completedCalls = append(o.completedCalls, c)
		s.tracef("%s: %v", n, c)
		if err := c.Response.Error; err != nil {
			s.countEvent("reply_" + strings.ToLower(err.Code.String()))
		} else if c.lateTag != 0 && c.lateTag == c.Request.Tag {
			s.fail(CheckerSingleLeader, "%v has the rows of a leader that was deposed before the call", c)
		}
		if done != nil {
			done(c)
		}
	}
	o.calls = append(o.calls, c)
	p.calls = append(p.calls, c)
	s.tracef("%s: %v", n, c)
	p.receiveCall(c)
	return c
}
