package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
)

func newDelete(key string) api.Request {
	return api.Request{Operations: []api.Operation{{Kind: api.OpDelete, Table: []byte("t"), Key: []byte(key)}}}
}

// newCatalogContact returns a contact in which each of uniqueTables has a unique index.
func newCatalogContact(version uint64, uniqueTables ...string) forward.Contact {
	catalog := forward.Catalog{Version: version}
	for _, table := range uniqueTables {
		catalog.UniqueTables |= forward.NewTableFilter([]byte(table))
	}
	return forward.Contact{Catalog: catalog}
}

// orderCase is a pipeline of two calls on different keys, whose leader fails.
type orderCase struct {
	earlier, later api.Request
	// laterOutcome answers the OUTCOME of later. That of earlier is "not found". A later read is answered before the failover.
	laterOutcome api.Outcome
	// expectedCode is the error of earlier if table t has a unique index, or 0 for success.
	expectedCode api.Code
}

// runFailover returns the call of c.earlier. The two leaders report oldContact and newContact.
func (c orderCase) runFailover(t *testing.T, oldContact, newContact forward.Contact) *Call {
	f, session := newFixture(t, Config{}), new(Session)
	f.contact = oldContact
	earlier, later := f.submitRequest(session, c.earlier), f.submitRequest(session, c.later)
	if requests := f.receiveRequests(); !later.isWrite() {
		f.answerRequests(requests[1:], nil)
	}
	f.contact = newContact
	f.setLeader(2)
	for requests := f.receiveRequests(); len(requests) > 0; requests = f.receiveRequests() {
		for _, request := range requests {
			response := api.Response{Tag: request.Tag, Kind: request.Kind}
			if request.Kind == api.KindOutcome && request.ID == later.Request.ID {
				response.Outcome = c.laterOutcome
			}
			f.sendResponses(response)
		}
	}
	f.requireSuccess(later)
	require.True(t, f.done[earlier], "call is incomplete")
	return earlier
}

// F647: a write without a condition depends on other rows through a unique index.
func TestResendKeepsItsOrderWithWritesThatUseAUniqueIndex(t *testing.T) {
	putA, putB := newPut("a", 1), newPut("b", 1)
	rangeOfB := api.Request{Kind: api.KindRange, Table: []byte("t"), Key: []byte("b"), Limit: 1}
	rangeOfOtherTable := api.Request{Kind: api.KindRange, Table: []byte("other"), Limit: 1}
	putOfOtherTable := newPut("b", 1)
	putOfOtherTable.Operations[0].Table = []byte("other")
	for name, test := range map[string]orderCase{
		"get, logged conflict":      {newGet("a"), putB, api.OutcomeConflict, api.CodeRefused},
		"get, pending":              {newGet("a"), putB, api.OutcomePending, api.CodeRefused},
		"get, in doubt":             {newGet("a"), putB, api.OutcomeInDoubt, api.CodeRefused},
		"get, lost":                 {newGet("a"), putB, api.OutcomeLost, api.CodeRefused},
		"get, cancelled":            {newGet("a"), putB, api.OutcomeCancelled, api.CodeRefused},
		"get, committed":            {newGet("a"), putB, api.OutcomeCommitted, api.CodeRefused},
		"get, not logged":           {newGet("a"), putB, api.OutcomeNotFound, 0},
		"get, delete":               {newGet("a"), newDelete("b"), api.OutcomeCommitted, 0},
		"range of another table":    {rangeOfOtherTable, putB, api.OutcomeConflict, api.CodeRefused},
		"put, put":                  {putA, putB, api.OutcomeCommitted, api.CodeUnknown},
		"put, put not logged":       {putA, putB, api.OutcomeNotFound, 0},
		"put, put of another table": {putA, putOfOtherTable, api.OutcomeCommitted, 0},
		"put, delete":               {putA, newDelete("b"), api.OutcomeCommitted, api.CodeUnknown},
		"delete, logged conflict":   {newDelete("a"), putB, api.OutcomeConflict, api.CodeUnknown},
		"delete, delete":            {newDelete("a"), newDelete("b"), api.OutcomeCommitted, 0},
		"put, get":                  {earlier: putA, later: newGet("b"), expectedCode: api.CodeUnknown},
		"put, range":                {earlier: putA, later: rangeOfB, expectedCode: api.CodeUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			// The index exists throughout, is created during the call, is dropped during it, or both.
			before, unique, after := newCatalogContact(1), newCatalogContact(2, "t"), newCatalogContact(3)
			for _, contacts := range [][2]forward.Contact{{unique, unique}, {before, unique}, {unique, after}, {before, after}} {
				err := test.runFailover(t, contacts[0], contacts[1]).Response.Error
				if test.expectedCode == 0 {
					require.Nil(t, err)
				} else {
					require.NotNil(t, err)
					require.Equal(t, test.expectedCode, err.Code)
				}
			}
			unrelated := newCatalogContact(1, "unrelated")
			require.Nil(t, test.runFailover(t, unrelated, unrelated).Response.Error, "table t has no unique index")
		})
	}
}

// F647: the index is created between the order check and the arrival of the resend.
func TestResendGetsNoDuplicateFromAnIndexThatFollowsTheOrderCheck(t *testing.T) {
	for _, test := range []struct {
		name         string
		reason       api.ConflictReason
		version      uint64
		hasLaterCall bool
		expectedCode api.Code
	}{
		{"duplicate of a new index", api.ConflictDuplicate, 2, true, api.CodeUnknown},
		{"unchanged catalog", api.ConflictDuplicate, 1, true, api.CodeConflict},
		{"last call of its session", api.ConflictDuplicate, 2, false, api.CodeConflict},
		{"another conflict", api.ConflictExists, 2, true, api.CodeConflict},
	} {
		t.Run(test.name, func(t *testing.T) {
			f, session := newFixture(t, Config{}), new(Session)
			f.contact = newCatalogContact(1)
			earlier := f.submitRequest(session, newPut("a", 1))
			if test.hasLaterCall {
				f.submitRequest(session, newPut("b", 1))
			}
			f.receiveRequests()
			f.setLeader(2)
			resends := f.receiveRequests()
			require.Equal(t, earlier.Request.ID, resends[0].ID)
			f.contact = newCatalogContact(test.version, "t")
			f.answerRequests(resends[:1], api.NewConflictError(api.Conflict{Operation: 1, Reason: test.reason}, ""))
			f.requireCode(earlier, test.expectedCode)
		})
	}
}

// A gateway under load always has incomplete calls.
func TestDroppedUniqueIndexDoesNotAffectLaterCalls(t *testing.T) {
	f, session := newFixture(t, Config{}), new(Session)
	f.contact = newCatalogContact(1, "t")
	f.submitRequest(nil, newGet("unanswered"))
	f.receiveRequests()
	f.reportContact(newCatalogContact(2))
	f.submitRequest(session, newPut("a", 1))
	f.submitRequest(session, newPut("b", 1))
	f.receiveRequests()
	f.setLeader(2)
	require.Equal(t, []string{"unanswered", "a", "b"}, getKeys(f.runConnected(tickInterval)))
}

// F1181: the later transaction has conflicted on another key, so it has neither read nor written that of the first.
func TestWriteIsNotResentAfterALaterConflictThatNamesItsKey(t *testing.T) {
	for key, expectedCode := range map[string]api.Code{"a": api.CodeUnknown, "other": 0} {
		transaction := newDelete(key)
		transaction.Operations = append(transaction.Operations, api.Operation{
			Kind: api.OpCheck, Condition: api.IfExists, Table: []byte("t"), Key: []byte("b"),
		})
		requireExpectedCode := func(t *testing.T, call *Call) {
			if expectedCode == 0 {
				require.Nil(t, call.Response.Error)
			} else {
				require.NotNil(t, call.Response.Error)
				require.Equal(t, expectedCode, call.Response.Error.Code)
			}
		}
		t.Run(key+"/logged", func(t *testing.T) {
			test, contact := orderCase{newPut("a", 1), transaction, api.OutcomeConflict, 0}, newCatalogContact(1)
			requireExpectedCode(t, test.runFailover(t, contact, contact))
		})
		t.Run(key+"/answered", func(t *testing.T) {
			f, session := newFixture(t, Config{}), new(Session)
			earlier := f.submitRequest(session, newPut("a", 1))
			f.submitRequest(session, transaction)
			f.answerRequests(f.receiveRequests()[1:], api.NewConflictError(api.Conflict{Operation: 2, Reason: api.ConflictAbsent}, ""))
			f.setLeader(2)
			for requests := f.receiveRequests(); len(requests) > 0; requests = f.receiveRequests() {
				f.answerRequests(requests, nil)
			}
			require.True(t, f.done[earlier], "call is incomplete")
			requireExpectedCode(t, earlier)
		})
	}
}
