package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/scope"
)

// newFinalErrorFixture returns a fixture of cluster version 5, whose scope "invalid" refuses every write.
func newFinalErrorFixture(t *testing.T) *fixture {
	f := newFixture(t)
	state := *f.sequencer.state
	state.ClusterVersion = api.ClusterVersion5
	state.Scopes = []metadata.NamedScope{{Name: "invalid", Text: "ALL (missing)"}}
	for _, builtin := range scope.Builtins {
		state.Scopes = append(state.Scopes, metadata.NamedScope{Name: builtin.Name, Text: builtin.Text})
	}
	f.sequencer.SetState(&state, nil)
	return f
}

// sendAttempt returns the error of a write under testID, and the number of entries that it has logged.
func (f *fixture) sendAttempt(origin uint32, scopeName string) (err *api.Error, entryCount int) {
	previousCount := len(f.entries)
	err = f.commitBatch(f.prefetch(api.Request{
		ID: testID, Origin: origin, Fingerprint: 1, Scope: []byte(scopeName),
		Operations: []api.Operation{newOperation(api.OpPut, "k", "1")},
	})).Error
	return err, len(f.entries) - previousCount
}

func TestRefusalLogsOneCancellationForAllAttempts(t *testing.T) {
	f := newFinalErrorFixture(t)
	err, entryCount := f.sendAttempt(1, "invalid")
	require.Equal(t, []any{api.CodeRefused, true, 1}, []any{err.Code, err.IsForAllAttempts, entryCount})
	requireCancelled := func(scopeName string) {
		err, entryCount = f.sendAttempt(2, scopeName)
		require.Equal(t, []any{errCancelled, 0}, []any{err, entryCount})
	}
	requireCancelled("invalid")
	requireCancelled("majority")
	f.applyAll()
	requireCancelled("majority")
}

func TestRefusalThatIsNotFinalLogsNothing(t *testing.T) {
	for name, test := range map[string]struct {
		origin       uint32
		scopeName    string
		writeRefusal *api.Error
	}{
		"overload":                        {1, "majority", api.NewOverloadError("backlog")},
		"full disk":                       {1, "majority", api.Errorf(api.CodeRefused, "the disk is full")},
		"another cause during overload":   {1, "invalid", api.NewOverloadError("backlog")},
		"resubmission, or a generated ID": {0, "invalid", nil},
	} {
		f := newFinalErrorFixture(t)
		f.sequencer.WriteRefusal = test.writeRefusal
		err, entryCount := f.sendAttempt(test.origin, test.scopeName)
		require.Equal(t, []any{api.CodeRefused, false, 0}, []any{err.Code, err.IsForAllAttempts, entryCount}, name)
		f.sequencer.WriteRefusal = nil
		err, _ = f.sendAttempt(test.origin, "majority")
		require.Nil(t, err, name)
	}
}

func TestLostWriteIsResubmittedAlthoughAReuseOfItsIDWasCancelledDuringTheFence(t *testing.T) {
	f := newFinalErrorFixture(t)
	setList := func(isInDoubt bool) {
		f.setList(isInDoubt)
		f.sequencer.state.ClusterVersion = api.ClusterVersion5
	}
	setList(true)
	err, _ := f.sendAttempt(1, "invalid")
	require.True(t, err.IsForAllAttempts)
	f.reportID()
	setList(false)
	f.applyAll()
	err, entryCount := f.sendAttempt(2, "majority")
	require.Equal(t, []any{errIDOfAnotherRequest, 0}, []any{err, entryCount})
	mark := api.Operation{
		Condition: api.IfAbsent, Table: []byte(listName), Key: metadata.EncodeLostIDKey(metadata.LostKindResubmission, testID, ""),
	}
	require.Nil(t, f.commitBatch(f.prefetch(api.Request{
		ID: testID, Fingerprint: 2, Operations: []api.Operation{newOperation(api.OpPut, "lost", "1"), mark},
	})).Error)
}
