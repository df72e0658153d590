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
// connection's writes. A call that is not in the log, while a later write of its key is, is not resent.
type orderCheck struct {
	started  bool
	sessions []*Session
	// queries maps the Tag of each unanswered OUTCOME to its ID. Nothing else is sent until it is empty.
	queries map[uint64]api.RequestID
	// logged says whether the leader's log holds a write. It lacks the IDs whose OUTCOME is not known.
	logged map[api.RequestID]bool
}

var errOvertaken = api.Errorf(api.CodeRefused, "the leader's reply was lost, and a resend would follow a later write of this connection to the same key")

func (g *Gateway) startOrderCheck(now host.Time) {
	check := &g.stream.orderCheck
	*check = orderCheck{started: true, queries: map[uint64]api.RequestID{}, logged: map[api.RequestID]bool{}}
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
		check.logged[id] = response.Outcome == api.OutcomeCommitted || response.Outcome == api.OutcomePending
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

// findOvertaken returns the session's unanswered calls that may be missing from the log while a later
// write of one of their keys may be in it.
func (c *orderCheck) findOvertaken(session *Session) (overtaken []*Call) {
	var sent []*Call
	for call := session.first; call != nil; call = call.nextInSession {
		if call.firstSentAt != 0 {
			sent = append(sent, call)
		}
	}
	laterWrites := keySet{}
	for _, call := range slices.Backward(sent) {
		logged, known := c.logged[call.Request.ID]
		if !call.completed && !logged && laterWrites.overlaps(&call.Request) {
			overtaken = append(overtaken, call)
		}
		if logged || !known {
			laterWrites.addWrites(&call.Request)
		}
	}
	return overtaken
}

type tableKey struct{ table, key string }

type keySet map[tableKey]bool

func (s keySet) addWrites(request *api.Request) {
	for i := range request.Operations {
		if operation := &request.Operations[i]; operation.Kind != api.OpCheck {
			s[tableKey{string(operation.Table), string(operation.Key)}] = true
		}
	}
}

func (s keySet) overlaps(request *api.Request) bool {
	switch request.Kind {
	case api.KindGet:
		return s[tableKey{string(request.Table), string(request.Key)}]
	case api.KindRange:
		for written := range s {
			if written.table == string(request.Table) && written.key >= string(request.Key) &&
				(len(request.End) == 0 || written.key < string(request.End)) {
				return true
			}
		}
		return false
	default:
		return slices.ContainsFunc(request.Operations, func(operation api.Operation) bool {
			return s[tableKey{string(operation.Table), string(operation.Key)}]
		})
	}
}
