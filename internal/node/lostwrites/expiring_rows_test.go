package lostwrites

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostlist"
	"github.com/tervola/quorate/internal/codec/lostwrite"
)

// expiringCluster reports ttlMillis for every row.
type expiringCluster struct {
	*modelCluster
	ttlMillis int64
}

func (c expiringCluster) Execute(ctx context.Context, request *api.Request) (api.Response, error) {
	response, err := c.modelCluster.Execute(ctx, request)
	response.UnixMillis, response.ExpiresAt = 1, 1+c.ttlMillis
	return response, err
}

// F1172: the second ADD has followed the expiry of the counter, which the first has restored.
func TestAddThatFoundNoCounterIgnoresARestoredOne(t *testing.T) {
	for name, test := range map[string]struct {
		ttlMillis, lostSum int64
		isNewer            bool
		expectedValue      string
	}{
		"restored":          {1000, 1, false, "1"},
		"found the counter": {1000, 1002, false, "1002"},
		"long TTL":          {1001, 1, false, "1002"},
		"newer":             {1000, 1, true, "1003"},
	} {
		t.Run(name, func(t *testing.T) {
			c, add := newModelCluster(), newOperation(api.OpAdd, 0, 0)
			require.NoError(t, c.commit(newOperation(api.OpPut, 0, 1)))
			c.last = api.Position{Epoch: 2}
			if test.isNewer {
				require.NoError(t, c.commit(add))
			}
			for i, sum := range []int64{1001, test.lostSum} {
				c.results = []int64{sum}
				c.reportWrite(afterIndex+1+uint64(i), "", true, add)
			}
			query := lostlist.ResubmitQuery{Query: lostlist.Query{Epoch: 1}}
			_, err := ResubmitWrites(t.Context(), expiringCluster{c, test.ttlMillis}, query)
			require.NoError(t, err)
			require.Equal(t, test.expectedValue, c.listValues()[0])
		})
	}
}

// Both ADDs have found a stored 0 with a TTL, in different losses. The expected sum is 2. The actual row is a new one, and so
// has no TTL.
func TestKnownBugF1201AddToAStoredZeroDeletesTheRestoredCounter(t *testing.T) {
	c, _ := loseEpochs(rand.New(rand.NewPCG(0, 0)))
	c.rows = map[string]modelRow{"t0": {value: []byte("0"), version: api.Position{Epoch: 1, Index: afterIndex}}}
	for epoch := uint64(1); epoch <= 2; epoch++ {
		id := fmt.Append(nil, epoch)
		c.unusedIDs[api.HashRequestID(id)] = true
		c.reportRecord(api.Position{Epoch: epoch, Index: afterIndex + 1}, "", &lostwrite.Record{
			ID: api.HashRequestID(id), IDText: id, Fingerprint: 1, Results: []int64{1},
			Operations: []api.Operation{newOperation(api.OpAdd, 0, 0)},
		})
		page, err := ResubmitWrites(t.Context(), expiringCluster{c, 1000}, lostlist.ResubmitQuery{Query: lostlist.Query{Epoch: epoch}})
		require.NoError(t, err)
		require.Equal(t, lostlist.ResultResubmitted, page.Results[0].State, page.Results[0].Reason)
	}
	require.Equal(t, "1", c.listValues()[0])
}
