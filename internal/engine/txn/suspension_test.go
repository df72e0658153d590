package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

// suspendingAppender accepts the suspensions that fixture rejects.
type suspendingAppender struct{ *fixture }

func (suspendingAppender) Suspend(uint64) {}

func TestSuspendedWritesRefuseOnlyTheUserWhoFillsTheirBudget(t *testing.T) {
	f := newFixture(t)
	f.sequencer.appender = suspendingAppender{f}
	// submitIncrement returns the error of an ADD, or nil if it waits.
	submitIncrement := func(user, key string) *api.Error {
		f.responses = nil
		request := api.Request{User: user, Operations: []api.Operation{newOperation(api.OpAdd, key, "")}}
		f.sequence(f.prefetch(request))
		if len(f.responses) == 0 {
			return nil
		}
		return f.responses[0].Error
	}
	require.Nil(t, submitIncrement("heavy", "k"))
	// Every later ADD to the key reads this one, and is suspended with it.
	f.sequencer.suspendNew(f.sequencer.overlay.findByIndex(f.GetLastIndex()))
	for range 1000 {
		_ = submitIncrement("heavy", "k")
	}
	require.Equal(t, errSuspendedFull, submitIncrement("heavy", "k"))
	require.Nil(t, submitIncrement("heavy", "other"), "it needs no suspension")
	require.Nil(t, submitIncrement("light", "k"))
	budget := &f.sequencer.suspendedBytes
	require.Positive(t, budget.GetAccount("light").GetAmount())
	require.Less(t, budget.GetTotal(), budget.Limit)
}
