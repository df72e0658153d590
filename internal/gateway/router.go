package gateway

// A router runs one Gateway, and chooses the connection that carries its stream. This file holds what
// that needs beyond a node's gateway.

// maxLostConnectionCount connections may end under one call before its timeout stops restarting. A call for which a
// node closes each link would otherwise never end, and nor would those behind it.
const maxLostConnectionCount = 4

// ReopenStream follows a change of the connection to the leader. The new stream replaces the old one there, so a batch
// that is still on the old connection is never sequenced after its resend.
func (g *Gateway) ReopenStream() {
	for _, call := range g.stream.inFlight {
		call.lostConnectionCount++
	}
	g.closeStream()
	g.reopenAt = 0
}

// DrainStream precedes the ReopenStream that leaves a working connection. The open stream takes no further calls. It
// reports whether no resend could be overtaken any more, or suspectTimeout has passed since the first call.
func (g *Gateway) DrainStream() (isDrained bool) {
	s, now := &g.stream, g.host.Now()
	if s.drainDeadline == 0 {
		s.drainDeadline = now + suspectTimeout
	}
	if now >= s.drainDeadline {
		return true
	}
	checked := map[*Session]bool{}
	for _, call := range s.inFlight {
		if call.nextInSession != nil && !checked[call.session] {
			checked[call.session] = true
			if len(new(orderCheck).findOvertaken(call.session)) > 0 {
				return false
			}
		}
	}
	return true
}

// IsStreamSilent reports whether the leader has left the open stream unanswered for leaderSilenceTimeout.
func (g *Gateway) IsStreamSilent() bool {
	return g.stream.isSilentFor(leaderSilenceTimeout, g.host.Now())
}

// HasCalls reports whether any call is incomplete.
func (g *Gateway) HasCalls() bool { return g.incompleteCount > 0 }

// ReleaseSession reports whether session may continue in another router, which has no order with this one. It may not
// while the leader can still sequence one of its calls, even one that has been answered with UNKNOWN.
func (g *Gateway) ReleaseSession(session *Session) bool {
	if session.first != nil || session.unknownStreamNumber > g.confirmedStreamNumber {
		return false
	}
	session.number = 0
	session.unknownStreamNumber = 0
	return true
}

// recordUnknownCall precedes the failure of a call with an unanswered attempt.
func (g *Gateway) recordUnknownCall(call *Call) {
	if call.session != nil && !g.stream.confirmed {
		call.session.unknownStreamNumber = g.confirmedStreamNumber + 1
	}
}

// GetResendCount returns the number of attempts that have followed an unanswered one.
func (g *Gateway) GetResendCount() uint64 { return g.resendCount }
