package gateway

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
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
//
// Reads must not go back in time either. A RANGE waits for a write while the GET after it is answered, and the leader
// fails. Resent, the RANGE would show a later state than the GET, whichever keys they cover. So no read is resent once
// a later read, condition, ADD or SNAPSHOT of its connection has been answered or logged. A SNAPSHOT reads every key.
//
// A write that stores a value in a table with a unique index has a condition on every row of that table: no other row has
// the value. So it counts as a read of the whole table. The leader names those tables in each reply, because a node's
// control state may lag, and a router's has no indexes. The list is valid only for calls whose attempts all ran under
// one catalog version, so after a change any table counts as unique. A change can also follow the check. It can then
// affect only a resend's own result, which isInOrder rejects. See journal/bugs/f647-duplicate-overtakes-a-read.md.
//
// A GET is the exception, if its row turns out to be unchanged since before the call: any position gives that reply.
type orderCheck struct {
	started  bool
	sessions []*Session
	// catalog is Gateway.catalog at the start, which follows every earlier attempt.
	catalog forward.Catalog
	// queries maps the Tag of each unanswered OUTCOME to its write. Nothing else is sent until it is empty.
	queries map[uint64]*Call
	// outcomes lacks the writes whose OUTCOME is not known.
	outcomes map[*Call]api.Outcome
}

var errOvertaken = api.Errorf(api.CodeRefused,
	"the leader's reply was lost, and a resend would follow a later command of this connection")

func (g *Gateway) startOrderCheck(now host.Time) {
	check := &g.stream.orderCheck
	*check = orderCheck{started: true, catalog: g.catalog, queries: map[uint64]*Call{}, outcomes: map[*Call]api.Outcome{}}
	for _, call := range g.queues.drainTo(nil) {
		g.queues.push(call)
		if call.nextInSession != nil && call.session.first == call && len(check.findOvertaken(call.session)) > 0 {
			check.sessions = append(check.sessions, call.session)
		}
	}
	for _, session := range check.sessions {
		for call := session.first; call != nil; call = call.nextInSession {
			if call.isWrite() && call.firstSentAt != 0 {
				request := &call.Request
				query := api.Request{
					Kind: api.KindOutcome, ID: request.ID, User: request.User, Credential: request.Credential,
					Fingerprint: request.Fingerprint,
					// The answer is then an error, and not "not found", if the ID may have been forgotten.
					Since: request.Contact,
				}
				g.addToBatch(&query, forward.EstimateRequestSize(&query), now)
				check.queries[query.Tag] = call
			}
		}
	}
	g.flushBatch(now)
	if len(check.sessions) > 0 && len(check.queries) == 0 {
		g.finishOrderCheck()
	}
}

func (g *Gateway) receiveOutcome(response *api.Response) {
	check := &g.stream.orderCheck
	call, expected := check.queries[response.Tag]
	if !expected {
		return
	}
	delete(check.queries, response.Tag)
	if response.Error == nil {
		check.outcomes[call] = response.Outcome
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
		call.isOvertaken = call.isOvertaken || overtaken[call]
		if overtaken[call] && call.Request.Kind != api.KindGet {
			failed = append(failed, call)
		} else {
			g.queues.push(call)
		}
	}
	for _, call := range failed {
		g.failOvertaken(call)
	}
}

func (g *Gateway) failOvertaken(call *Call) {
	g.host.CountEvent("gateway_resend_overtaken")
	g.failCall(call, errOvertaken)
}

// isInOrder reports whether the call could have had response at its position in its session. catalogVersion is that of
// the reply.
func (c *Call) isInOrder(response *api.Response, catalogVersion uint64) bool {
	if err := response.Error; err != nil {
		// The index may be newer than the order check, and the other row may be a later call's.
		return err.Conflict.Reason != api.ConflictDuplicate || !c.ambiguous || c.nextInSession == nil ||
			c.firstCatalogVersion == catalogVersion
	}
	if !c.isOvertaken {
		return true
	}
	for later := c.nextInSession; later != nil; later = later.nextInSession {
		// A merged row keeps its old version, although that read may have lacked it.
		if later.completed && later.Response.InDoubt {
			return false
		}
	}
	return response.Found && !c.firstContact.Less(response.Version)
}

// findOvertaken returns the session's unanswered calls whose resend could be sequenced after a later call that writes
// one of their keys, or reads one, and its unanswered reads that precede an observation.
func (c *orderCheck) findOvertaken(session *Session) (overtaken []*Call) {
	var sent []*Call
	uniqueTables := c.catalog.UniqueTables
	for call := session.first; call != nil; call = call.nextInSession {
		if call.firstSentAt != 0 {
			sent = append(sent, call)
			if call.firstCatalogVersion != c.catalog.Version {
				uniqueTables = forward.AllTables
			}
		}
	}
	later, hasLaterObservation := newKeyUses(uniqueTables), false
	for _, call := range slices.Backward(sent) {
		outcome, isKnown := c.outcomes[call]
		isOvertaken := later.conflictsWith(&call.Request) || (call.isRead() && hasLaterObservation)
		if !call.completed && outcome != api.OutcomeCommitted && isOvertaken {
			overtaken = append(overtaken, call)
		}
		isLogged := outcome == api.OutcomeCommitted || outcome == api.OutcomePending
		mayTakeEffect := call.isWrite() && (!isKnown || isLogged || outcome == api.OutcomeInDoubt)
		if outcome == api.OutcomeLost {
			outcome = api.OutcomeConflict // The loss may hide one.
		}
		// A conflict gives a transaction its position among the commands on all its keys, also those that it has not read.
		hasConflictReply := call.completed && call.Response.Error != nil && call.Response.Error.Code == api.CodeConflict
		if mayTakeEffect || hasConflictReply || outcome == api.OutcomeConflict {
			later.addWrites(&call.Request)
		}
		// A logged conflict is replayed, so it has read its keys as if it had been answered.
		if mayTakeEffect || call.completed || outcome == api.OutcomeConflict || outcome == api.OutcomeCancelled {
			later.addReads(&call.Request)
			hasLaterObservation = hasLaterObservation || call.observesState(uniqueTables)
		}
	}
	return overtaken
}

// observesState reports whether the call's reply shows, or will show, something of the state at its position.
func (c *Call) observesState(uniqueTables forward.TableFilter) bool {
	if err := c.Response.Error; c.completed && err != nil {
		return err.Code == api.CodeConflict
	}
	return c.isRead() || createsSnapshot(&c.Request) ||
		slices.ContainsFunc(c.Request.Operations, func(operation api.Operation) bool {
			return operation.ReadsKey() || readsTable(&operation, uniqueTables)
		})
}
