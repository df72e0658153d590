package lostwrites

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostlist"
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
