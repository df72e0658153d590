package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/flow/overload"
)

func TestFailoverResendsInOrderWithTheSameIDs(t *testing.T) {
	f, session := newFixture(t, Config{}), new(Session)
	calls := []*Call{
		f.submitRequest(session, newPut("a", 1)), f.submitRequest(session, newPut("b", 1)),
		f.submitRequest(session, newPut("c", 1)),
	}
	first := f.receiveRequests()
	require.NotEqual(t, first[0].ID, first[2].ID)
	f.answerRequests(first[1:2], nil)

	f.setLeader(api.NoNode)
	calls = append(calls, f.submitRequest(session, newGet("a")))
	f.runPartitioned(time.Second)
	f.setLeader(2)
	resent := f.receiveRequests()
	require.Equal(t, []string{"a", "c", "a"}, getKeys(resent))
	require.Equal(t, []api.RequestID{first[0].ID, first[2].ID}, []api.RequestID{resent[0].ID, resent[1].ID})
	f.answerRequests(resent, nil)
	f.requireSuccess(calls...)
	require.Zero(t, f.gateway.GetStats())
	require.Equal(t, &Session{number: session.number, isAfterRead: true}, session)
}

// A write may have committed, and its resend finds no lease or an unreachable floor (design case 2).
func TestErrorOfAResendSpeaksForAllAttempts(t *testing.T) {
	for leaderCode, expected := range map[api.Code]api.Code{
		api.CodeRefused: api.CodeUnknown, api.CodeErr: api.CodeUnknown, api.CodeUnknown: api.CodeUnknown,
		api.CodeConflict: api.CodeConflict, api.CodeAborted: api.CodeAborted,
	} {
		f := newFixture(t, Config{})
		resentWrite, resentRead := f.submitRequest(nil, newPut("a", 1)), f.submitRequest(nil, newGet("a"))
		f.receiveRequests()
		f.setLeader(2)
		newWrite := f.submitRequest(nil, newPut("b", 1))
		f.answerRequests(f.receiveRequests(), api.Errorf(leaderCode, "cause"))
		f.requireCode(resentWrite, expected)
		f.requireCode(resentRead, leaderCode)
		f.requireCode(newWrite, leaderCode)
	}
}

// The leader discards a delayed first attempt only if the resend is on a newer stream (design case 3).
func TestResendUsesANewerStreamAndIgnoresTheOlderOne(t *testing.T) {
	f := newFixture(t, Config{})
	call := f.submitRequest(nil, newPut("a", 1))
	first, delayed := f.receiveRequests(), f.reply
	f.deliverBatch(forward.ReplyBatch{Stream: f.reply.Stream, Reset: true})
	require.Empty(t, f.receiveRequests(), "resent before the backoff")
	resent := f.runConnected(tickInterval)
	require.Greater(t, f.reply.Stream.Number, delayed.Stream.Number)

	delayed.Sequence++
	delayed.Responses = []api.Response{{Tag: first[0].Tag}, {Tag: resent[0].Tag}}
	f.deliverBatch(delayed)
	f.deliverBatch(forward.ReplyBatch{Stream: delayed.Stream, Reset: true})
	f.answerRequests(resent, api.Errorf(api.CodeConflict, "exists"))
	f.requireCode(call, api.CodeConflict)
}

// An aborted dependent must not be resent after a later command of its connection (design case 16).
func TestDependentIsResentUnlessALaterCommandWasPipelined(t *testing.T) {
	f, pipelined := newFixture(t, Config{}), new(Session)
	earlier, later := f.submitRequest(pipelined, newPut("k", 1)), f.submitRequest(pipelined, newPut("k", 5))
	single := f.submitRequest(new(Session), newPut("other", 1))
	requests := f.receiveRequests()
	f.answerRequests(requests[1:2], nil)
	f.answerRequests([]api.Request{requests[0], requests[2]}, &api.Error{Code: api.CodeAborted, Dependent: true})
	f.requireCode(earlier, api.CodeAborted)
	resent := f.receiveRequests()
	require.Equal(t, []string{"other"}, getKeys(resent))
	f.answerRequests(resent, nil)
	f.requireSuccess(later, single)
}

// The first attempt may be an orphan that merges later, whatever happens to resends (design case 25).
func TestOrphanedFirstAttemptStaysUnknownThroughSeveralResends(t *testing.T) {
	for _, lastCode := range []api.Code{api.CodeUnknown, api.CodeRefused} {
		f := newFixture(t, Config{})
		call := f.submitRequest(nil, newPut("a", 1))
		f.receiveRequests()
		f.setLeader(2)
		f.answerRequests(f.receiveRequests(), &api.Error{Code: api.CodeAborted, Dependent: true})
		f.answerRequests(f.receiveRequests(), api.Errorf(lastCode, "table is fenced"))
		f.requireCode(call, api.CodeUnknown)
	}
}

func TestSilentLeaderMakesOnlySentWritesUnknown(t *testing.T) {
	f := newFixture(t, Config{})
	sent := f.submitRequest(nil, newPut("a", 1))
	id := f.receiveRequests()[0].ID
	f.runPartitioned(time.Second)
	held := f.submitRequest(nil, newPut("b", 1))
	f.runPartitioned(3 * time.Second)
	require.Empty(t, f.done)
	f.runPartitioned(time.Second)
	f.requireCode(sent, api.CodeUnknown)
	idText := strings.TrimPrefix(strings.Fields(sent.Response.Error.Message)[0], "id=")
	require.Equal(t, id, api.HashRequestID([]byte(idText)))
	f.runPartitioned(time.Second)
	f.requireCode(held, api.CodeRefused)
	require.Contains(t, held.Response.Error.Message, "no leader")
	require.Equal(t, Stats{Upstream: overload.Upstream{HasOutage: true}, Leader: LeaderHealth{IsSilent: true}}, f.gateway.GetStats())
}

// The leader judges the age of a resend by its Contact, which must therefore stay that of the call's arrival.
func TestCallWaitsWhileTheLeaderAnswersAndIsResentWithItsFirstContact(t *testing.T) {
	f := newFixture(t, Config{})
	first := api.Position{Epoch: 1, Index: 10}
	f.reportContact(forward.Contact{Position: first})
	call := f.submitRequest(nil, newPut("a", 1))
	f.contact.Position.Index = 5000
	require.Len(t, f.runConnected(time.Minute), 1)
	require.Empty(t, f.done)
	f.setLeader(2)
	resent := f.receiveRequests()
	require.Equal(t, first, resent[0].Contact)
	f.answerRequests(resent, api.Errorf(api.CodeRefused, "too old"))
	f.requireCode(call, api.CodeUnknown)
}

func TestProbeDetectsTheLossOfTheLastMessage(t *testing.T) {
	f := newFixture(t, Config{})
	f.submitRequest(nil, newPut("lost reply", 1))
	f.receiveRequests()
	f.reply.Sequence++
	resent := f.runConnected(2 * probeInterval)
	require.Equal(t, []string{"lost reply"}, getKeys(resent))
	f.answerRequests(resent, nil)
	f.deliverBatch(f.reply) // A duplicate is ignored.

	f.submitRequest(nil, newPut("lost request", 1))
	f.runPartitioned(time.Millisecond)
	require.Equal(t, []string{"lost request"}, getKeys(f.runConnected(2*probeInterval)))
}

func TestResendNeverFollowsALaterWriteOfTheSameKey(t *testing.T) {
	const committed, missing = api.OutcomeCommitted, api.OutcomeNotFound
	for name, test := range map[string]struct {
		earlier     api.Request
		outcomes    []api.Outcome
		resentCount int
		code        api.Code
	}{
		"both logged": {
			earlier: newPut("k", 1), outcomes: []api.Outcome{committed, api.OutcomePending}, resentCount: 2,
		},
		"neither logged":       {earlier: newPut("k", 1), outcomes: []api.Outcome{missing, missing}, resentCount: 2},
		"read, write missing":  {earlier: newGet("k"), outcomes: []api.Outcome{missing}, resentCount: 2},
		"only the later write": {newPut("k", 1), []api.Outcome{missing, committed}, 1, api.CodeUnknown},
		"range, write logged": {
			api.Request{Kind: api.KindRange, Table: []byte("t"), Limit: 1}, []api.Outcome{committed}, 1, api.CodeRefused,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, session := newFixture(t, Config{}), new(Session)
			earlier, later := f.submitRequest(session, test.earlier), f.submitRequest(session, newPut("k", 2))
			f.receiveRequests()
			f.setLeader(2)
			queries := f.receiveRequests()
			require.Len(t, queries, len(test.outcomes))
			for i, query := range queries {
				require.Equal(t, api.KindOutcome, query.Kind)
				f.sendResponses(api.Response{Tag: query.Tag, Kind: query.Kind, Outcome: test.outcomes[i]})
			}
			resent := f.receiveRequests()
			require.Len(t, resent, test.resentCount)
			f.answerRequests(resent, nil)
			f.requireSuccess(later)
			if test.resentCount == 2 {
				f.requireSuccess(earlier)
			} else {
				f.requireCode(earlier, test.code)
			}
		})
	}
}

func TestReadDoesNotShowALaterWriteThatMayBeForgotten(t *testing.T) {
	f, session := newFixture(t, Config{}), new(Session)
	contact := api.Position{Epoch: 1, Index: 10}
	f.reportContact(forward.Contact{Position: contact})
	read := f.submitRequest(session, newGet("k"))
	f.submitRequest(session, newPut("k", 2))
	f.receiveRequests()
	f.setLeader(2)
	queries := f.receiveRequests()
	require.Equal(t, contact, queries[0].Since)
	f.answerRequests(queries, api.Errorf(api.CodeUnknown, "%v is old", contact).WithReason(api.ErrorStaleSince))
	written := api.Position{Epoch: 1, Index: 11}
	f.sendResponses(api.Response{Tag: f.receiveRequests()[0].Tag, Kind: api.KindGet, Found: true, Version: written})
	f.requireCode(read, api.CodeRefused)
}

func TestOvertakenGetSucceedsOnlyIfItsRowIsUnchanged(t *testing.T) {
	contact := api.Position{Epoch: 1, Index: 10}
	for version, isAccepted := range map[api.Position]bool{
		contact: true, {}: false, {Epoch: 1, Index: 11}: false, {Epoch: 2, Index: 9}: false,
	} {
		f, session := newFixture(t, Config{}), new(Session)
		f.reportContact(forward.Contact{Position: contact})
		read := f.submitRequest(session, newGet("k"))
		f.submitRequest(session, newPut("k", 2))
		f.receiveRequests()
		f.contact.Position = api.Position{Epoch: 2, Index: 20}
		f.setLeader(2)
		f.sendResponses(api.Response{Tag: f.receiveRequests()[0].Tag, Kind: api.KindOutcome, Outcome: api.OutcomeCommitted})
		f.sendResponses(api.Response{
			Tag: f.receiveRequests()[0].Tag, Kind: api.KindGet, Found: version.Epoch != 0, Version: version,
		})
		if isAccepted {
			f.requireSuccess(read)
		} else {
			f.requireCode(read, api.CodeRefused)
		}
	}
}

func TestOvertakenGetShowsNoRowThatALaterReadHasLacked(t *testing.T) {
	f, session := newFixture(t, Config{}), new(Session)
	f.reportContact(forward.Contact{Position: api.Position{Epoch: 2, Index: 10}})
	read := f.submitRequest(session, newGet("k"))
	laterRead := f.submitRequest(session, newGet("k"))
	f.sendResponses(api.Response{Tag: f.receiveRequests()[1].Tag, Kind: api.KindGet, InDoubt: true})
	f.requireSuccess(laterRead)
	f.setLeader(2)
	merged := api.Position{Epoch: 1, Index: 9}
	f.sendResponses(api.Response{Tag: f.receiveRequests()[0].Tag, Kind: api.KindGet, Found: true, Version: merged})
	f.requireCode(read, api.CodeRefused)
}
