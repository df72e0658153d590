package gateway

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// largeRequestBytes is the size above which a request takes the bulk queue.
const largeRequestBytes = 128 << 10

// Call is one client request and its result. It belongs to the gateway from Submit until it, and every
// earlier call of its Session, has completed. The caller may then reuse it.
type Call struct {
	// Request's Tag is overwritten, and so is its ID unless that is set and IDText is not.
	Request api.Request
	// IDText is the client's request ID, if any.
	IDText []byte
	// Session is the client's connection, or nil for a call that is ordered with no other.
	Session *Session
	Done    func(call *Call)
	// Response is set when Done runs. Its Error speaks for all attempts.
	Response api.Response

	progress
}

// progress is the gateway's record of a call.
type progress struct {
	size     int
	idSerial uint64 // Nonzero if the gateway generated the ID.
	// queuedAt starts the LeaderTimeout of a queued call.
	queuedAt host.Time
	// firstSentAt is 0 until an attempt has been sent.
	firstSentAt host.Time
	// ambiguous says that an earlier attempt may have been sequenced and was never answered.
	ambiguous bool
	completed bool
	// session is Session if the call is sequenced in order; STALE and AFTER reads are not.
	session       *Session
	nextInSession *Call
}

// Session identifies a connection, whose calls are sequenced in submission order. The zero value is
// ready, and needs no closing.
type Session struct {
	// first is the oldest incomplete call. The list from first to last includes later completed calls.
	first, last *Call
	// bulkCount is the number of the session's calls in the bulk queue.
	bulkCount int
}

func (c *Call) isLarge() bool { return c.size > largeRequestBytes }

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
