package gateway

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/forward"
	"github.com/tervola/quorate/internal/host"
)

// orderCheck keeps a resend from reordering a pipeline.
//
// A client pipelines PUT k IFABSENT, then DELETE k. The PUT conflicts, the DELETE commits, and both
// replies are lost. Resent, the DELETE is deduplicated but the PUT succeeds, after it. A GET in the
// PUT's position would likewise observe the later DELETE.
//
// So if a connection has such a pair on one key, a new stream first asks for the OUTCOME of that
// connection's writes. A call that has not committed is not resent if a later call that conflicts with it
// has been answered or may take effect. A pending write may still abort, and one in doubt may still merge.
type orderCheck struct {
	started  bool
	sessions []*Session
	// queries maps the Tag of each unanswered OUTCOME to its ID. Nothing else is sent until it is empty.
	queries map[uint64]api.RequestID
	// outcomes lacks the IDs whose OUTCOME is not known.
	outcomes map[api.RequestID]api.Outcome
}

var errOvertaken = api.Errorf(api.CodeRefused, "the leader's reply was lost, and a resend would follow a later command of this connection on the same key")

func (g *Gateway) startOrderCheck(now host.Time) {
	check := &g.stream.orderCheck
	*check = orderCheck{started: true, queries: map[uint64]api.RequestID{}, outcomes: map[api.RequestID]api.Outcome{}}
	for _, call := range g.queues.drainTo(nil) {
		g.queues.push(call)
		if call.nextInSession != nil && call.session.first == call && len(check.findOvertaken(call.session)) > 0 {
			check.sessions = append(check.sessions, call.session)
		}
	}
	for _, session := range check.sessions {
		for call := session.first; call != nil; call = call.nextInSession {
			if call.isWrite() && call.firstSentAt != 0 {
				query := api.Request{Kind: api.KindOutcome, ID: call.Request.ID}
				g.addToBatch(&query, forward.EstimateRequestSize(&query), now)
				check.queries[query.Tag] = query.ID
			}
		}
	}
	g.flushBatch(now)
}

func (g *Gateway) receiveOutcome(response *api.Response) {
	check := &g.stream.orderCheck
	id, expected := check.queries[response.Tag]
	if !expected {
		return
	}
	delete(check.queries, response.Tag)
	if response.Error == nil {
		check.outcomes[id] = response.Outcome
	}
	if len(check.queries) == 0 {
		g.finishOrderCheck()
	}
}

func (g *Gateway) finishOrderCheck() {
	check := g.stream.orderCheck
	g.stream.orderCheck = orderCheck{started: true}
	overtaken := map[*Call]bool{}
	for _, session := range check.sessions {
		for _, call := range check.findOvertaken(session) {
			overtaken[call] = true
		}
	}
	var failed []*Call
	for _, call := range g.queues.drainTo(nil) {
		if overtaken[call] {
			failed = append(failed, call)
		} else {
			g.queues.push(call)
		}
	}
	for _, call := range failed {
		g.host.CountEvent("gateway_resend_overtaken")
		g.failCall(call, errOvertaken)
	}
}

// findOvertaken returns the session's unanswered calls whose resend could be sequenced after a later call
// that writes one of their keys, or reads a key that they write.
func (c *orderCheck) findOvertaken(session *Session) (overtaken []*Call) {
	var sent []*Call
	for call := session.first; call != nil; call = call.nextInSession {
		if call.firstSentAt != 0 {
			sent = append(sent, call)
		}
	}
	later := keyUses{writes: keySet{}, reads: keySet{}}
	for _, call := range slices.Backward(sent) {
		outcome, isKnown := c.outcomes[call.Request.ID]
		if !call.completed && outcome != api.OutcomeCommitted && later.conflictsWith(&call.Request) {
			overtaken = append(overtaken, call)
		}
		isAbsent := isKnown && (outcome == api.OutcomeNotFound || outcome == api.OutcomeAborted)
		if mayTakeEffect := call.isWrite() && !isAbsent; mayTakeEffect {
			later.writes.addWrites(&call.Request)
			later.addReads(&call.Request)
		} else if call.completed {
			later.addReads(&call.Request)
		}
	}
	return overtaken
}
