package gateway

import (
	"net/netip"
	"sync/atomic"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/stages"
	"github.com/tervola/quorate/internal/flow/overload"
	"github.com/tervola/quorate/internal/host"
)

// largeRequestBytes is the weight above which a call takes a bulk queue.
const largeRequestBytes = 128 << 10

// ErrAbandoned ends a call whose client has gone before it was sent.
var ErrAbandoned = api.NewOverloadError("the client closed its connection while the request waited")

// Call is one client request and its result. It belongs to the gateway from Submit until it, and every
// earlier call of its Session, has completed. The caller may then reuse it.
type Call struct {
	// The fields of Request that the gateway chooses are overwritten, and so is its ID unless that is set and
	// IDText is not.
	Request api.Request
	// IDText is the client's request ID, if any.
	IDText []byte
	// IsResubmission says that an operator repeats a lost write under its ID. A conflict is then not final for that ID.
	IsResubmission bool
	// BufferBytes is the size of the caller's copy of the request, which holds its values uncompressed.
	BufferBytes int
	// Address is the client's. With Request.User, it selects the share of Options.MaxBytes.
	Address netip.Addr
	// Ticket belongs to the caller's overload.Controller.
	Ticket overload.Ticket
	// IsPaced says that the caller collects calls until GetNextBatchTime itself, so that pacing does not hold this one.
	IsPaced bool
	// Session is the client's connection, or nil for a call that is ordered with no other.
	Session *Session
	Done    func(call *Call)
	// Response is set when Done runs. Its Error speaks for all attempts.
	Response api.Response
	// Trace gets the times of the last attempt.
	Trace stages.Trace
	// arrivalContact is valid if hasArrivalContact is set. See SetArrivalContact.
	arrivalContact    api.Position
	hasArrivalContact bool

	progress
}

// progress is the gateway's record of a call.
type progress struct {
	size     int
	idSerial uint64 // Nonzero if the gateway generated the ID.
	// number is the order of submission.
	number uint64
	// workWeight is the leader's CPU time for the call, as the size of a value that costs as much.
	workWeight int
	// isExpanding says that workWeight includes the decoding of values. The call is then large at any weight.
	isExpanding bool
	// isChargedAsLarge says that the call is in Gateway.largeMemory.
	isChargedAsLarge bool
	// isPipelined says that the call is subject to the pipeline window.
	isPipelined bool
	// mayPassBacklog says that the call does not join another session's backlog, as backlog.go explains.
	mayPassBacklog bool
	// isOverdue says that the call is large and in flight, but has left the large window.
	isOverdue bool
	// isWaiting says that the call is in stream.waiting. If it is its session's first of its batch there,
	// waitingBatchWeight is the weight of that batch.
	isWaiting          bool
	waitingBatchWeight int
	// minByteLimit is the lowest ReplyByteLimit of a read's next attempt.
	minByteLimit int
	// mayHaveSnapshot says that the connected node has not reported the loss of a read's snapshot.
	mayHaveSnapshot bool
	// queuedAt starts the LeaderTimeout of a queued call.
	queuedAt host.Time
	// firstSentAt is 0 until an attempt has been sent.
	firstSentAt host.Time
	// firstContact was the end of the log before that attempt, so it precedes every later call of the session.
	firstContact api.Position
	// firstCatalogVersion was the leader's forward.Catalog.Version before that attempt.
	firstCatalogVersion uint64
	// ambiguous says that an earlier attempt may have been sequenced and was never answered.
	ambiguous bool
	// isMirrored says that a mirror may list an earlier attempt as a lost write, although no client has its receipt.
	isMirrored bool
	// abortError is the cause of the abort for which Request.CancelsID is set, or nil.
	abortError *api.Error
	// isOvertaken says that a later call of the session may have taken effect before this GET's next attempt.
	isOvertaken bool
	// lostConnectionCount counts the calls of ReopenStream while the call was in flight.
	lostConnectionCount int32
	completed           bool
	// session is Session if the call is sequenced in order; STALE and AFTER reads are not.
	session       *Session
	nextInSession *Call
}

// Output is the destination of a session's replies.
type Output interface {
	// IsCongested reports whether further large replies should wait until earlier ones have been sent.
	// Congestion must end without any further reply.
	IsCongested() bool
}

// Session identifies a connection, whose calls are sequenced in submission order. The zero value is
// ready, and needs no closing.
type Session struct {
	// Output, if set, holds back the session's large reads while it is congested.
	Output Output
	// IsAbandoned, which any goroutine may set, fails the session's calls instead of their next attempt.
	IsAbandoned atomic.Bool
	// HasInputEnded says that the client has either gone or closed only its sending half. It acts as IsAbandoned only
	// while the user's clients are timing out.
	HasInputEnded atomic.Bool
	// HeldCount belongs to the front end's loop, and counts the calls that it has yet to submit.
	HeldCount int
	// first is the oldest incomplete call. The list from first to last includes later completed calls.
	first, last *Call
	// number is api.Request.Session; 0 until the first call is sent.
	number uint64
	// unknownStreamNumber is the first stream whose confirmation rules out the attempts of a failed call.
	unknownStreamNumber uint64
	// isAfterRead says that a read has been answered since the last call was submitted.
	isAfterRead bool
	// memoryBytes and cost are the sums of getMemoryBytes and getCost of the incomplete calls.
	memoryBytes, cost int
	wait              sessionWait
	// A call that was queued before pipelinedUntil is not interactive.
	pipelinedUntil host.Time
	// getReplyBytes and rangeReplyBytes are decaying maxima of the sizes of recent replies.
	getReplyBytes, rangeReplyBytes int
}

// CountHeldCall adds sign to HeldCount. It ignores the nil session of a node's own requests.
func (s *Session) CountHeldCall(sign int) {
	if s != nil {
		s.HeldCount += sign
	}
}

// WasSent reports whether any attempt of the call has left for a leader.
func (c *Call) WasSent() bool { return c.firstSentAt != 0 }

// IsAbandoned reports whether the call's client has gone. It belongs to the loop.
func (c *Call) IsAbandoned() bool {
	s := c.Session
	return s != nil && (s.IsAbandoned.Load() || (s.HasInputEnded.Load() && c.Ticket.IsUserTimingOut()))
}

// getWeight returns the call's share of a window, in bytes. It is constant while the call is in flight.
func (c *Call) getWeight() int { return c.size + c.workWeight + c.Request.ReplyByteLimit }

// getMemoryBytes returns the call's share of Options.MaxBytes.
func (c *Call) getMemoryBytes() int { return max(c.size, c.BufferBytes) + callOverheadBytes }

func (c *Call) isLarge() bool { return c.isExpanding || c.getWeight() > largeRequestBytes }

func (c *Call) isWrite() bool { return c.Request.Kind == api.KindWrite }

func (c *Call) joinSession() {
	c.session = c.Session
	switch {
	case c.session == nil:
		return
	case c.session.first == nil:
		c.session.first = c
	default:
		c.session.last.nextInSession = c
	}
	c.session.last = c
}

func (s *Session) dropCompletedPrefix() {
	for s.first != nil && s.first.completed {
		s.first = s.first.nextInSession
	}
	if s.first == nil {
		s.last = nil
	}
}

func (c *Call) isCongested() bool {
	return c.Session != nil && c.Session.Output != nil && c.Session.Output.IsCongested()
}
