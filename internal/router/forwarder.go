package router

import (
	"crypto/rand"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/tagged"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/flow/overload"
	"github.com/tervola/quorate/internal/flow/pacing"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
)

const (
	// requestTimeout is how long a call waits without an open route. It answers before the 5 s socket timeout of stock
	// clients, which would resend silently.
	requestTimeout = 4500 * time.Millisecond
	// retryInterval is how often the sessions that could not send are tried again.
	retryInterval = 10 * time.Millisecond
	// batchInterval is the minimum time between two reads of the clients' sockets under load.
	batchInterval = 500 * time.Microsecond

	// callBudgetBytes bounds the memory of the unanswered calls. Large ones get half of it. It is less than a client's
	// share at a node, so the router, which can tell its clients apart, is the first to refuse.
	callBudgetBytes   = 96 << 20
	callOverheadBytes = 1 << 10
	headroomDivisor   = 16
)

var errRevoked = api.Errorf(api.CodeNoAuth, "authentication required: the user was dropped, or its password changed")

// forwarder takes the place of a node's gateway: it gives writes their IDs, sends each session's calls in order, and
// reports each error truthfully for all attempts together. It belongs to the loop.
type forwarder struct {
	host    host.Host
	post    func(func())
	metrics *metrics
	// lanes is by user.
	lanes map[string]*lane
	// contact is api.Request.Contact for new calls.
	contact api.Position
	// latestPosition is the highest of the receipts and contacts since the last gap.
	latestPosition      api.Position
	memory, largeMemory fairshare.Budget
	callCount           int

	// attempts holds the last attempt of each incomplete call, and the queries of recoveries, by tag.
	attempts    map[uint64]*call
	lastTag     uint64
	lastSession uint64
	lastOrigin  uint32
	// scheduled holds the sessions that the next Advance serves. held joins them at retryAt.
	scheduled, held []*session
	retryAt         host.Time
	unflushed       []*link
	flushedAt       host.Time
}

// call is the router's record of a client's command.
type call struct {
	*gateway.Call
	session *session
	// header is the same for every attempt, except in its Tag and Route. Its Tag is 0 unless the call is in attempts.
	header   tagged.Header
	queuedAt host.Time
	// sentAfter is a position that the log had reached before the first attempt of a GET.
	sentAfter api.Position
	// route is that of the last attempt, or nil if there has been none.
	route *route
	// isAwaited says that the last attempt has not been answered. isAmbiguous says that one of the others may have been
	// sequenced.
	isAwaited, isAmbiguous bool
	isCompleted            bool
	// lostCount is the number of attempts whose connection has failed.
	lostCount int
	// subject is set instead of Call if this is a recovery's query about subject.
	subject *call
}

func newForwarder(h host.Host, post func(func()), m *metrics) *forwarder {
	return &forwarder{
		host: h, post: post, metrics: m, lanes: map[string]*lane{}, attempts: map[uint64]*call{},
		memory:      fairshare.Budget{Limit: callBudgetBytes, HeadroomDivisor: headroomDivisor},
		largeMemory: fairshare.Budget{Limit: callBudgetBytes / 2, HeadroomDivisor: headroomDivisor},
		lastOrigin:  mathrand.Uint32(),
	}
}

func (c *call) getMemoryBytes() int { return len(c.Command) + callOverheadBytes }

func (c *call) getOwner() fairshare.Owner {
	return fairshare.Owner{User: c.Request.User, Address: c.Address}
}

// isOrdered is false for STALE and AFTER reads, which need no leader.
func (c *call) isOrdered() bool { return c.Request.Consistency == api.Linearizable }

func (c *call) hasEffect() bool {
	return c.Request.Kind == api.KindWrite || c.Request.Kind == api.KindCancel
}

func (c *call) getIDText() []byte {
	if len(c.IDText) > 0 {
		return c.IDText
	}
	return c.header.ID
}

// Submit implements respserver.Forwarder.
func (f *forwarder) Submit(submitted *gateway.Call) {
	c := &call{Call: submitted, session: f.getSession(submitted.Session), queuedAt: f.host.Now()}
	l := f.lanes[c.Request.User]
	err := errRevoked
	if l != nil && l.pool.credential == c.Request.Credential {
		err = f.reserveMemory(c)
	}
	if err != nil {
		c.Response = api.Response{Kind: c.Request.Kind, Error: err}
		c.Done(submitted)
		return
	}
	c.header = tagged.Header{Session: c.session.number, Protocol: c.Protocol, Contact: f.contact}
	switch {
	case c.Request.Kind != api.KindWrite:
	case len(c.IDText) == 0:
		c.header.ID = []byte("r" + rand.Text())
	default:
		f.lastOrigin = max(f.lastOrigin+1, 1)
		c.header.Origin = f.lastOrigin
	}
	c.session.addCall(c, l)
	f.scheduleSession(c.session)
	f.countCall(l, 1)
}

// countCall counts a call as started if sign is 1, and as completed if it is -1.
func (f *forwarder) countCall(l *lane, sign int) {
	f.callCount += sign
	l.callCount += sign
	if isLarge := l.callCount >= largeBacklogCount; isLarge != l.pool.hasLargeBacklog.Load() {
		l.pool.hasLargeBacklog.Store(isLarge)
	}
	switch {
	case l.callCount == 0 && l.isRevoked:
		l.pool.close()
	case l.callCount == 0:
		l.pool.isWaiting.Store(false)
	case l.callCount == sign:
		l.pool.isWaiting.Store(true)
		signal(l.pool.activity)
	}
}

func (f *forwarder) reserveMemory(c *call) *api.Error {
	owner, size := c.getOwner(), c.getMemoryBytes()
	if size > largeBytes && !f.largeMemory.TryAcquire(owner, size, c.session.memoryBytes) {
		return newOverloadError(&f.largeMemory)
	}
	if !f.memory.TryAcquire(owner, size, c.session.memoryBytes) {
		if size > largeBytes {
			f.largeMemory.Release(owner, size)
		}
		return newOverloadError(&f.memory)
	}
	return nil
}

func newOverloadError(budget *fairshare.Budget) *api.Error {
	return api.Errorf(api.CodeRefused,
		"overload: this router holds %d bytes of unanswered requests, and this client has used its share of %d",
		budget.GetTotal(), budget.Limit)
}

// Advance implements respserver.Forwarder.
func (f *forwarder) Advance() host.Time {
	now := f.host.Now()
	if len(f.held) > 0 && now >= f.retryAt {
		f.retryAt = now + retryInterval
		f.scheduleHeldSessions()
	}
	// Serving a session can schedule it again.
	for i := 0; i < len(f.scheduled); i++ {
		f.serveSession(f.scheduled[i], now)
	}
	clear(f.scheduled)
	f.scheduled = f.scheduled[:0]
	for _, l := range f.unflushed {
		l.flush()
		f.flushedAt = now
	}
	clear(f.unflushed)
	f.unflushed = f.unflushed[:0]
	if len(f.held) > 0 {
		return max(f.retryAt, now+time.Millisecond)
	}
	return now + time.Hour
}

// GetNextBatchTime implements respserver.Forwarder.
func (f *forwarder) GetNextBatchTime() host.Time {
	if len(f.attempts) < pacing.MinRequestCount {
		return 0
	}
	return f.flushedAt + batchInterval
}

// GetStats implements respserver.Forwarder.
func (f *forwarder) GetStats() gateway.Stats {
	return gateway.Stats{
		Upstream: overload.Upstream{
			QueuedCount: max(f.callCount-len(f.attempts), 0), IsStalled: f.callCount > 0 && f.isLeaderSilent(),
		},
		InFlightCount: len(f.attempts), UsedBytes: f.memory.GetTotal(),
	}
}

// isLeaderSilent reports whether the node that the anonymous pool watches has missed a status, or reaches no leader.
func (f *forwarder) isLeaderSilent() bool {
	l := f.lanes[""]
	if l == nil || l.route.node == nil {
		return true
	}
	status := l.route.node.status.Load()
	return !status.HasContact || time.Since(status.receivedAt) > 2*activeStatusInterval
}

// sendAttempt gives c a new tag, and sends command for it through the link with that index.
func (f *forwarder) sendAttempt(c *call, command []byte, via *route, linkIndex int) {
	f.lastTag++
	c.header.Tag, c.header.Route = f.lastTag, via.Route
	c.route, c.isAwaited = via, true
	f.attempts[c.header.Tag] = c
	l := via.node.links[linkIndex]
	l.enqueue(&c.header, command)
	if !slices.Contains(f.unflushed, l) {
		f.unflushed = append(f.unflushed, l)
	}
}

// forgetAttempt ignores any further reply to c's last attempt.
func (f *forwarder) forgetAttempt(c *call) {
	delete(f.attempts, c.header.Tag)
	c.isAmbiguous = c.isAmbiguous || c.isAwaited
	c.header.Tag, c.isAwaited = 0, false
}

// receiveReply takes a reply from an earlier route too, until its call has been resent.
func (f *forwarder) receiveReply(received reply) {
	c := f.attempts[received.tag]
	if c == nil {
		return
	}
	c.isAwaited = false
	l, err := c.session.lane, tagged.FindError(received.data)
	isRetired := err != nil && err.Message == api.RetiredRouteMessage
	if isRetired && c.route == l.route {
		f.replaceRoute(l, l.route.node)
	}
	switch {
	case c.subject != nil:
		f.receiveAnswer(c, received.data)
	case err == nil:
		if c.Request.Kind == api.KindWrite {
			f.observePosition(parseReceiptPosition(received.data))
		}
		f.completeCall(c, api.Response{Value: received.data})
	case c.route != l.route && (err.Code == api.CodeRefused || err.Code == api.CodeUnknown):
		c.isAmbiguous = c.isAmbiguous || err.Code == api.CodeUnknown
	default:
		f.failCall(c, err)
	}
}

func (f *forwarder) observePosition(position api.Position) {
	if f.latestPosition.Less(position) {
		f.latestPosition = position
	}
}

// failCall completes c with an error that is true of all its attempts; err speaks only for the last.
func (f *forwarder) failCall(c *call, err *api.Error) {
	f.forgetAttempt(c)
	if err.Code == api.CodeUnknown {
		// The node has described its own attempts. That stands, unless it has denied that any had an effect.
		cause := strings.TrimPrefix(err.Message, "id="+string(c.getIDText())+" ")
		if c.isAmbiguous && strings.HasPrefix(cause, api.StaleSincePrefix) {
			err = c.ExplainError(c.getIDText(), api.Errorf(err.Code, "%s", cause), true)
		}
	} else if c.isAmbiguous {
		err = c.ExplainError(c.getIDText(), err, true)
	}
	f.completeCall(c, api.Response{Error: err})
}

func (f *forwarder) completeCall(c *call, response api.Response) {
	f.forgetAttempt(c)
	s, owner, size := c.session, c.getOwner(), c.getMemoryBytes()
	c.Response, c.isCompleted = response, true
	c.Response.Kind = c.Request.Kind
	f.memory.Release(owner, size)
	if size > largeBytes {
		f.largeMemory.Release(owner, size)
	}
	s.removeCall(c)
	if s.isHeld && (s.awaitedCount == 0 || c.isRead()) {
		f.scheduleSession(s)
	}
	f.countCall(s.lane, -1)
	c.Done(c.Call)
}
