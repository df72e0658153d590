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

// F1201: each of two losses has an ADD that has started from 0. The first has found a stored 0 with a TTL.
func TestAddFromZeroKeepsARestoredCounterOnlyIfItHasFoundOne(t *testing.T) {
	for _, test := range []struct {
		firstDelta    int64
		secondBase    api.ZeroBase
		expectedValue string
		isReplaced    bool
	}{{1, api.ZeroBaseStored, "11", false}, {1, api.ZeroBaseAbsent, "10", true}, {0, api.ZeroBaseAbsent, "10", true}} {
		c, _ := loseEpochs(rand.New(rand.NewPCG(0, 0)))
		c.rows = map[string]modelRow{"t0": {value: []byte("0"), version: api.Position{Epoch: 1, Index: afterIndex}}}
		for i, base := range []api.ZeroBase{api.ZeroBaseStored, test.secondBase} {
			epoch, id, add := uint64(i+1), fmt.Append(nil, i), newOperation(api.OpAdd, 0, 0)
			add.Delta = []int64{test.firstDelta, 10}[i]
			c.unusedIDs[api.HashRequestID(id)] = true
			c.reportRecord(api.Position{Epoch: epoch, Index: afterIndex + 1}, "", &lostwrite.Record{
				ID: api.HashRequestID(id), IDText: id, Fingerprint: 1, Results: []int64{5, add.Delta},
				ZeroBases: api.ZeroBases("").AppendBase(1, base), Operations: []api.Operation{newOperation(api.OpAdd, 1, 0), add},
			})
			page, err := ResubmitWrites(t.Context(), expiringCluster{c, 1000}, lostlist.ResubmitQuery{Query: lostlist.Query{Epoch: epoch}})
			require.NoError(t, err)
			require.Equal(t, lostlist.ResultResubmitted, page.Results[0].State, page.Results[0].Reason)
		}
		require.Equal(t, test.expectedValue, c.listValues()[0], test)
		require.Equal(t, test.isReplaced, c.rows["t0"].replacedAt != api.Position{}, "a delete ends the TTL: %v", test)
	}
}
