package txn

import (
	"math"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
)

var testID = api.HashRequestID([]byte("id"))

// writeWithID sends an attempt under testID, as a gateway would for a client that chose that ID.
func (f *fixture) writeWithID(operations ...api.Operation) *api.Response {
	return f.commitBatch(f.prefetch(api.Request{
		ID: testID, User: "ann", Origin: uint32(f.GetLastIndex()), Fingerprint: api.ComputeFingerprint(operations),
		Operations: operations,
	}))
}

func TestConflictNamesOperationAndReason(t *testing.T) {
	add := func(key string, minimum, maximum int64) api.Operation {
		operation := newOperation(api.OpAdd, key, "")
		operation.Min = minimum
		operation.Max = maximum
		return operation
	}
	conditional := func(kind api.OperationKind, key string, condition api.Condition) api.Operation {
		operation := newOperation(kind, key, "")
		operation.Condition = condition
		operation.Version = api.Position{Epoch: 9, Index: 9}
		return operation
	}
	for _, test := range []struct {
		operation api.Operation
		reason    api.ConflictReason
	}{
		{conditional(api.OpPut, "five", api.IfAbsent), api.ConflictExists},
		{conditional(api.OpPut, "absent", api.IfExists), api.ConflictAbsent},
		{conditional(api.OpAdd, "absent", api.IfExists), api.ConflictAbsent},
		{conditional(api.OpDelete, "absent", api.IfVersion), api.ConflictAbsent},
		{conditional(api.OpCheck, "five", api.IfVersion), api.ConflictVersion},
		{add("five", 7, 9), api.ConflictBelowMin},
		{add("five", 0, 5), api.ConflictAboveMax},
		{add("text", 0, 9), api.ConflictNotInteger},
		{add("max", math.MinInt64, math.MaxInt64), api.ConflictOverflow},
	} {
		f := newFixture(t)
		f.write(newOperation(api.OpPut, "five", "5"), newOperation(api.OpPut, "text", "x"),
			newOperation(api.OpPut, "max", strconv.FormatInt(math.MaxInt64, 10)))
		f.applyAll()
		increment, reset := conditional(api.OpAdd, "five", api.IfExists), newOperation(api.OpPut, "five", "5")
		err := f.writeWithID(increment, reset, test.operation).Error
		require.Equal(t, api.Conflict{Operation: 3, Reason: test.reason}, err.Conflict)
		require.Contains(t, err.Message, "operation=3 reason="+test.reason.String()+" ")
	}
}

// A client retries under one ID with a new version each time. Only the first conflict is stored under the ID's key,
// so a lookup reads two records at most.
func TestManyConflictsUnderOneIDAreAllReplayed(t *testing.T) {
	f := newFixture(t)
	newAttempt := func(number int) api.Operation {
		operation := newOperation(api.OpPut, "k", strconv.Itoa(number))
		operation.Condition = api.IfExists
		return operation
	}
	const conflictCount = 50
	for number := range conflictCount {
		require.Equal(t, api.CodeConflict, f.writeWithID(newAttempt(number)).Error.Code)
		require.Equal(t, number > 0, f.entries[len(f.entries)-1].IsLaterConflict)
		if number%7 == 3 {
			f.applyAll()
		}
	}
	f.write(newOperation(api.OpPut, "k", "exists"))
	require.Nil(t, f.writeWithID(newAttempt(conflictCount)).Error)
	for range 2 {
		lastIndex := f.GetLastIndex()
		for number := range conflictCount {
			require.Equal(t, api.CodeConflict, f.writeWithID(newAttempt(number)).Error.Code)
		}
		require.True(t, f.writeWithID(newAttempt(conflictCount)).Receipt.Replayed)
		require.Equal(t, errReusedID, f.writeWithID(newAttempt(conflictCount+1)).Error)
		require.Equal(t, lastIndex, f.GetLastIndex())
		f.Append(&logentry.Entry{})
		f.applyAll()
	}
	require.Zero(t, f.sequencer.GetOverlayBytes())
}

func TestOutcomeOutlastsItsTableAndScope(t *testing.T) {
	for _, test := range []struct {
		name string
		drop func(*metadata.State)
	}{
		{"table", func(state *metadata.State) { state.Tables = nil }},
		{"scope", func(state *metadata.State) { state.Scopes = nil }},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t)
			before := *f.sequencer.state
			before.Scopes = []metadata.NamedScope{{Name: "custom", Text: "ALL CLUSTER"}}
			f.sequencer.SetState(&before, nil)
			sendAttempt := func(id string, operations ...api.Operation) *api.Response {
				return f.commitBatch(f.prefetch(api.Request{
					ID: api.HashRequestID([]byte(id)), Scope: []byte("custom"), Origin: uint32(f.GetLastIndex()),
					Fingerprint: api.ComputeFingerprint(operations), Operations: operations,
				}))
			}
			add, create := newOperation(api.OpAdd, "k", ""), newOperation(api.OpPut, "k", "v")
			create.Condition = api.IfAbsent
			expectedReceipt := sendAttempt("add", add).Receipt
			expectedReceipt.Replayed = true
			expectedConflict := sendAttempt("create", create).Error
			require.Equal(t, api.CodeConflict, expectedConflict.Code)

			after := before
			test.drop(&after)
			f.sequencer.SetState(&after, nil)
			for range 2 {
				require.Equal(t, expectedReceipt, sendAttempt("add", add).Receipt)
				require.Equal(t, expectedConflict, sendAttempt("create", create).Error)
				require.Contains(t, sendAttempt("new", add).Error.Message, "unknown "+test.name)
				if f.store.GetApplied().Index < f.GetLastIndex() {
					f.applyAll()
				}
			}
		})
	}
}

func TestRecordOfRelease01AnswersNoRequest(t *testing.T) {
	f := newFixture(t)
	index := f.Append(&logentry.Entry{
		Kind: logentry.KindWrite, ID: testID, Results: []int64{4711},
		Writes: []logentry.Write{{Table: 1, Key: []byte("other"), Value: []byte("4711")}},
	})
	f.applyAll()
	operations := []api.Operation{newOperation(api.OpAdd, "k", "")}
	expected := newLegacyIDError(api.Position{Epoch: 1, Index: index})
	require.Equal(t, expected, f.writeWithID(operations...).Error)
	for _, kind := range []api.RequestKind{api.KindOutcome, api.KindCancel} {
		require.Equal(t, expected, f.commitBatch(f.prefetch(api.Request{Kind: kind, ID: testID, User: "ann"})).Error)
	}

	later := api.Request{
		ID: testID, User: "ann", Origin: 1, Fingerprint: api.ComputeFingerprint(operations), Operations: operations,
		Since: api.Position{Epoch: 1, Index: index},
	}
	for range 3 { // The write is new, then in the overlay, and then in the store.
		require.Equal(t, []int64{1}, f.commitBatch(f.prefetch(later)).Receipt.Results)
		if later.Origin++; later.Origin == 3 {
			f.applyAll()
		}
	}
}
