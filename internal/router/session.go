package router

import (
	"cmp"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
)

const (
	// largeBytes is the size of a command or reply above which its session uses the bulk link.
	largeBytes = 128 << 10
	// An idle session that sends bulkCallCount calls at once uses the bulk link too. On the other link, it has at most
	// maxSmallCallCount unanswered.
	bulkCallCount, maxSmallCallCount = 16, 64
	// readWindowBytes bounds the expected replies of a session's unanswered reads. The nodes answer them all, however
	// slowly the client reads.
	readWindowBytes = 2 << 20
)

// session holds one client connection's calls. They are sequenced in order because they follow each other on one link:
// a session changes its link only while it has no unanswered attempt there, and its route only through a recovery.
type session struct {
	number uint64
	output gateway.Output
	// lane is that of all the calls. The front end lets a connection change its user only while it has none.
	lane *lane
	// calls starts with the oldest incomplete call, and includes later completed ones.
	calls []*call
	// The first sentCount of calls are completed or have been sent on route, of which awaitedCount are incomplete.
	sentCount, awaitedCount int
	route                   *route
	linkIndex               int
	// orderedCount and memoryBytes are sums over the incomplete calls.
	orderedCount, memoryBytes int
	// replyBytes is a decaying maximum of the sizes of the replies to reads, or 0 before the first.
	replyBytes int
	// awaitedReadCount is the part of awaitedCount that are reads.
	awaitedReadCount int
	recovery         *recovery
	// unknownRoute carried a write of this session that was answered with UNKNOWN, and may be unretired. It may be nil.
	unknownRoute *route
	// isScheduled and isHeld say that the session is in the forwarder's list of that name.
	isScheduled, isHeld bool
}

func (f *forwarder) getSession(connection *gateway.Session) *session {
	s, exists := connection.Attachment.(*session)
	if !exists {
		f.lastSession++
		s = &session{number: f.lastSession, output: connection.Output}
		connection.Attachment = s
	}
	return s
}

func (s *session) addCall(c *call, l *lane) {
	if len(s.calls) == 0 {
		s.lane, s.route, s.recovery = l, l.route, nil
	}
	s.calls = append(s.calls, c)
	s.memoryBytes += c.getMemoryBytes()
	if c.isOrdered() {
		s.orderedCount++
	}
}

// removeCall follows the completion of c.
func (s *session) removeCall(c *call) {
	s.recordUnknownWrite(c)
	s.memoryBytes -= c.getMemoryBytes()
	if c.isOrdered() {
		s.orderedCount--
	}
	if c.route != nil && c.route == s.route {
		s.countAwaitedCall(c, -1)
	}
	if c.isRead() {
		s.replyBytes = max(len(c.Response.Value), s.replyBytes/2, 1)
	}
	count := 0
	for count < len(s.calls) && s.calls[count].isCompleted {
		count++
	}
	clear(s.calls[:count])
	if count == len(s.calls) && cap(s.calls) <= bulkCallCount {
		s.calls = s.calls[:0]
	} else {
		s.calls = s.calls[count:]
	}
	s.sentCount = max(s.sentCount-count, 0)
}

// countAwaitedCall counts c as sent if sign is 1, and as completed if it is -1.
func (s *session) countAwaitedCall(c *call, sign int) {
	s.awaitedCount += sign
	if c.isRead() {
		s.awaitedReadCount += sign
	}
}

// isReadWindowFull expects the largest row until the session has had a reply.
func (s *session) isReadWindowFull() bool {
	return s.awaitedReadCount*cmp.Or(s.replyBytes, api.MaxValueBytes) >= readWindowBytes
}

func (c *call) isRead() bool { return c.Request.Kind == api.KindGet || c.Request.Kind == api.KindRange }

func (c *call) isLarge() bool {
	const smallPageRowCount = 64
	return !c.isCompleted && (len(c.Command) > largeBytes || c.Request.Limit > smallPageRowCount)
}

func (f *forwarder) scheduleSession(s *session) {
	if !s.isScheduled {
		s.isScheduled = true
		f.scheduled = append(f.scheduled, s)
	}
}

func (f *forwarder) scheduleHeldSessions() {
	for _, s := range f.held {
		s.isHeld = false
		f.scheduleSession(s)
	}
	clear(f.held)
	f.held = f.held[:0]
}

// serveSession sends what it can, and holds the session if any call remains.
func (f *forwarder) serveSession(s *session, now host.Time) {
	s.isScheduled = false
	current := s.lane.route
	if !current.isOpen() {
		f.expireCalls(s, now)
	}
	if len(s.calls) == 0 {
		return
	}
	hasRoute := current.isOpen() || (current.node != nil && s.orderedCount == 0)
	canSend := hasRoute && !f.waitForEarlierLane(s, now)
	isDone := canSend && (s.route == current || f.recoverSession(s, now)) && f.sendCalls(s)
	if !isDone && !s.isHeld {
		s.isHeld = true
		f.held = append(f.held, s)
	}
}

func (f *forwarder) expireCalls(s *session, now host.Time) {
	l := s.lane
	for len(s.calls) > 0 {
		switch first := s.calls[0]; {
		case l.isRevoked:
			f.failCall(first, errRevoked)
		case first.IsAbandoned():
			f.failCall(first, gateway.ErrAbandoned)
		case now-max(first.queuedAt, l.closedAt) >= requestTimeout:
			f.failCall(first, l.explainClosedRoute())
		default:
			return
		}
	}
}

// sendCalls reports whether it has sent every call.
func (f *forwarder) sendCalls(s *session) bool {
	if s.awaitedCount == 0 {
		s.chooseLink()
	}
	for ; s.sentCount < len(s.calls); s.sentCount++ {
		c := s.calls[s.sentCount]
		if c.isCompleted {
			continue
		}
		if c.IsAbandoned() {
			f.failCall(c, gateway.ErrAbandoned)
			return f.sendCalls(s)
		}
		limit := s.route.node.status.Load().MaxCommandBytes
		if limit != 0 && len(c.Command) > limit {
			f.failCall(c, api.Errorf(api.CodeErr,
				"command is too large: %d bytes exceeds the limit of %d without a write right", len(c.Command), limit))
			return f.sendCalls(s)
		}
		if c.isRead() && s.output.IsCongested() {
			s.retireUnsentCalls()
			return false
		}
		needsBulkLink := c.isLarge() || s.awaitedCount >= maxSmallCallCount
		if (needsBulkLink && s.linkIndex != bulkLink) || (c.isRead() && s.isReadWindowFull()) {
			return false
		}
		f.sendCall(c, s)
	}
	return true
}

// retireUnsentCalls removes the calls that wait for their own client from the front end's backlog.
func (s *session) retireUnsentCalls() {
	for _, c := range s.calls[s.sentCount:] {
		if !c.isCompleted {
			c.Ticket.Retire()
		}
	}
}

func (s *session) chooseLink() {
	s.linkIndex = smallLink
	if s.replyBytes > largeBytes || len(s.calls) >= bulkCallCount || slices.ContainsFunc(s.calls, (*call).isLarge) {
		s.linkIndex = bulkLink
	}
}

func (f *forwarder) sendCall(c *call, s *session) {
	if c.route != nil {
		f.metrics.resends.Inc()
	} else if c.Request.Kind == api.KindGet {
		c.sentAfter = f.latestPosition
	} else if len(c.header.ID) > 0 {
		// Nobody knows a generated ID yet, so any position that the log has reached precedes its first attempt. One of
		// the route's epoch also shows that the write is newer than every fence.
		c.header.Since = api.Position{Epoch: s.route.Epoch, Index: s.route.Index}
		if f.contact.Epoch == s.route.Epoch && c.header.Since.Less(f.contact) {
			c.header.Since = f.contact
		}
	}
	c.MarkSent(f.host.Now())
	s.route.hasEffects = s.route.hasEffects || c.hasEffect()
	s.countAwaitedCall(c, 1)
	f.sendAttempt(c, c.Command, s.route, s.linkIndex)
}
