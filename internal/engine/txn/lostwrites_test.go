package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

func (f *fixture) setLoss(isAcknowledged bool) {
	state := *f.sequencer.state
	state.Losses = []metadata.Loss{
		{Tables: []api.TableID{1}, Gateways: make([]metadata.Gateway, 1), IsAcknowledged: isAcknowledged},
	}
	f.sequencer.SetState(&state, nil)
}

func newGuardedPut(tombstone api.Position) api.Request {
	put := newOperation(api.OpPut, "k", "lost")
	put.Condition = api.IfTombstone
	put.Version = tombstone
	return api.Request{Operations: []api.Operation{put}}
}

func TestTombstoneConditionSeesEveryDelete(t *testing.T) {
	for _, stage := range []string{"unapplied", "applied after the prefetch", "evicted"} {
		t.Run(stage, func(t *testing.T) {
			f := newFixture(t)
			f.setLoss(false)
			var early *Batch
			if stage == "applied after the prefetch" {
				early = f.prefetch(newGuardedPut(api.Position{}))
			}
			deleted := f.write(newOperation(api.OpDelete, "k", "")).Receipt.Position
			if stage != "unapplied" {
				f.applyAll()
			}
			if early == nil {
				early = f.prefetch(newGuardedPut(api.Position{}))
			}
			require.Equal(t, api.CodeConflict, f.commitBatch(early).Error.Code)
			require.Nil(t, f.commitBatch(f.prefetch(newGuardedPut(deleted))).Error)
			require.Equal(t, api.CodeConflict, f.commitBatch(f.prefetch(newGuardedPut(deleted))).Error.Code)
		})
	}
}

func TestAcknowledgedLossEndsItsTombstonesAndTheirCondition(t *testing.T) {
	f := newFixture(t)
	f.setLoss(false)
	f.write(newOperation(api.OpDelete, "k", ""))
	f.applyAll()
	f.setLoss(true)
	f.applyAll()
	tombstone, err := f.store.GetTombstone(1, []byte("k"))
	require.NoError(t, err)
	require.Zero(t, tombstone)
	require.Equal(t, api.CodeConflict, f.commitBatch(f.prefetch(newGuardedPut(tombstone))).Error.Code)
}
