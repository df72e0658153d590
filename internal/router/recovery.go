package router

import (
	"bytes"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/codec/tagged"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
)

// A call whose reply is lost is resent, unless a later call of its connection has overtaken it: see
// gateway.FindOvertaken. Libraries that share one connection between all callers make that likely for reads. There are
// two further ways to answer such a call, and it fails only if neither works:
//
//   - The node that was left may only be slow, and still send the reply.
//   - A GET is repeated out of order. If the row's version is one that the log had reached before the first attempt,
//     the row has not changed since, and every attempt would have found the same.

const (
	// lateReplyTimeout is how long an overtaken call waits for the reply from its earlier route.
	lateReplyTimeout = 500 * time.Millisecond
	// maxLostCount ends a call that may itself be what makes the connections fail.
	maxLostCount = 5
)

var errRepeatedLoss = api.Errorf(api.CodeRefused,
	"%d connections to nodes have failed while they carried this command", maxLostCount)

var errOvertaken = api.Errorf(api.CodeRefused,
	"the node's reply was lost, and a resend would follow a later command of this connection")

// recovery holds what the leader says about a pipeline's calls after their route was retired.
type recovery struct {
	// route carries the queries, of which pendingCount are unanswered.
	route        *route
	pendingCount int
	// outcomes lacks the writes whose outcome is not known.
	outcomes map[*call]api.Outcome
	// unchangedRows holds the replies for the GETs whose rows have not changed.
	unchangedRows map[*call][]byte
}

// recoverSession moves s to its lane's route, from where its incomplete calls are sent again, and fails those that a
// resend would reorder. It reports false if it must wait.
func (f *forwarder) recoverSession(s *session, now host.Time) bool {
	current := s.lane.route
	if s.recovery != nil && s.recovery.route != current {
		s.recovery = nil
	}
	overtaken := s.findOvertaken()
	if len(overtaken) > 0 {
		if s.recovery == nil {
			f.startRecovery(s, overtaken)
		}
		if s.recovery.pendingCount > 0 {
			return false
		}
		overtaken = f.answerUnchangedRows(s, overtaken)
	}
	mayAnswer := func(c *call) bool {
		return c.isAwaited && c.route.node.ctx.Err() == nil && now < c.route.endedAt+lateReplyTimeout
	}
	if slices.ContainsFunc(overtaken, mayAnswer) {
		return false
	}
	for _, c := range overtaken {
		f.metrics.overtaken.Inc()
		f.failCall(c, errOvertaken)
	}
	for _, c := range slices.Clone(s.calls) {
		if c.isAwaited && c.route.node.ctx.Err() != nil {
			c.lostCount++
		}
		f.forgetAttempt(c)
		if c.lostCount == maxLostCount && !c.isCompleted {
			f.failCall(c, errRepeatedLoss)
		}
	}
	s.route, s.recovery = current, nil
	s.sentCount, s.awaitedCount, s.awaitedReadCount = 0, 0, 0
	return true
}

// answerUnchangedRows returns the calls that remain overtaken. An answered read can overtake earlier ones.
func (f *forwarder) answerUnchangedRows(s *session, overtaken []*call) []*call {
	isUnchanged := func(c *call) bool { return s.recovery.unchangedRows[c] != nil }
	for slices.ContainsFunc(overtaken, isUnchanged) {
		for _, c := range overtaken {
			if isUnchanged(c) {
				f.completeCall(c, api.Response{Value: s.recovery.unchangedRows[c]})
			}
		}
		overtaken = s.findOvertaken()
	}
	return overtaken
}

func (s *session) findOvertaken() (overtaken []*call) {
	if len(s.calls) < 2 {
		return nil
	}
	var sent []*call
	var attempts []gateway.Attempt
	for _, c := range s.calls {
		if c.route == nil || !c.isOrdered() {
			continue
		}
		attempt := gateway.Attempt{Call: c.Call, IsCompleted: c.isCompleted}
		if s.recovery != nil {
			attempt.Outcome, attempt.IsOutcomeKnown = s.recovery.outcomes[c]
		}
		sent = append(sent, c)
		attempts = append(attempts, attempt)
	}
	for _, index := range gateway.FindOvertaken(attempts) {
		overtaken = append(overtaken, sent[index])
	}
	return overtaken
}

// startRecovery asks for the outcome of each write that was sent, and repeats the GETs among suspected.
func (f *forwarder) startRecovery(s *session, suspected []*call) {
	s.recovery = &recovery{route: s.lane.route, outcomes: map[*call]api.Outcome{}, unchangedRows: map[*call][]byte{}}
	// An answered GET would overtake an earlier write of its key, which could then not be resent.
	writtenKeys := map[string]bool{}
	for _, c := range s.calls {
		request, header := &c.Request, tagged.Header{Protocol: c.Protocol, Contact: f.contact}
		switch {
		case request.Kind == api.KindWrite && c.route != nil:
			for i := range request.Operations {
				writtenKeys[string(request.Operations[i].Key)] = true
			}
			// With Since, the answer is an error, and not "not found", if the ID may have been forgotten.
			header.Since = c.header.Contact
			f.sendQuery(c, header, resp.AppendCommand(nil, []byte("OUTCOME"), c.getIDText()))
		case request.Kind == api.KindGet && !writtenKeys[string(request.Key)] && slices.Contains(suspected, c):
			f.sendQuery(c, header, c.Command)
		}
	}
}

func (f *forwarder) sendQuery(subject *call, header tagged.Header, command []byte) {
	s := subject.session
	s.recovery.pendingCount++
	f.sendAttempt(&call{session: s, header: header, subject: subject}, command, s.recovery.route, s.linkIndex)
}

// receiveAnswer takes the reply to a query, whose subject may have been completed and recycled meanwhile.
func (f *forwarder) receiveAnswer(query *call, data []byte) {
	f.forgetAttempt(query)
	s, subject := query.session, query.subject
	if s.recovery == nil || s.recovery.route != query.route {
		return
	}
	value, _ := decodeReply(data) // An error has no fields.
	for outcome := range api.OutcomeCancelled + 1 {
		if value.GetField("state").GetText() == outcome.String() {
			s.recovery.outcomes[subject] = outcome
		}
	}
	version, err := api.ParsePosition(value.GetField("version").GetText())
	if err == nil && !subject.sentAfter.Less(version) && len(data) <= largeBytes {
		s.recovery.unchangedRows[subject] = data
	}
	s.recovery.pendingCount--
	if s.recovery.pendingCount == 0 {
		f.scheduleSession(s)
	}
}

// parseReceiptPosition returns the first field of an encoded receipt, or zero.
func parseReceiptPosition(receipt []byte) api.Position {
	// The lines are the map's header, the name's length, the name, the value's length and the value.
	const valueLineIndex = 4
	var line []byte
	for range valueLineIndex + 1 {
		line, receipt, _ = bytes.Cut(receipt, []byte("\r\n"))
	}
	position, _ := api.ParsePosition(string(line))
	return position
}
