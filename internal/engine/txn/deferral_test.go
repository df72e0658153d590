package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func TestDeferralDiscardsItsSessionUntilAcknowledged(t *testing.T) {
	for _, isApplied := range []bool{false, true} {
		f := newFixture(t)
		f.write(newOperation(api.OpPut, "k", "0123456789"))
		if isApplied {
			f.applyAll()
		}
		get := api.Request{Kind: api.KindGet, Table: []byte("t"), Key: []byte("k"), Session: 7, ReplyByteLimit: 4}
		response := f.commitBatch(f.prefetch(get))
		require.Empty(t, response.Value)
		require.GreaterOrEqual(t, response.RequiredByteLimit, 10)

		overwrite := api.Request{Session: 7, Operations: []api.Operation{newOperation(api.OpPut, "k", "later")}}
		f.sequence(f.prefetch(overwrite))
		require.Nil(t, f.write(newOperation(api.OpPut, "other session", "v")).Error)

		f.deferralCount = 1
		get.ReplyByteLimit = response.RequiredByteLimit
		require.Equal(t, "0123456789", string(f.commitBatch(f.prefetch(get)).Value))
		require.Nil(t, f.commitBatch(f.prefetch(overwrite)).Error)
	}
}
