package txn

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

// A router's link has no gateway that the leader could trust to pace costly requests.
func TestPassEndsAfterItsBudgetWhateverTheRequests(t *testing.T) {
	const budget, requestCount = 100, 1000
	for name, test := range map[string]struct {
		formatScope   func(number int) string
		expectedCount int
	}{
		"no operation": {func(int) string { return "" }, budget},
		"new scope texts": {func(number int) string {
			return fmt.Sprintf("ALL CLUSTER%sABORT ON (timeout=%dms)", strings.Repeat(" ", budget), 1000+number)
		}, 1},
	} {
		f, requests := newFixture(t), make([]api.Request, requestCount)
		for i := range requests {
			requests[i] = api.Request{Kind: api.KindAwait, Position: api.Position{Epoch: 1}, Scope: []byte(test.formatScope(i))}
		}
		batch := f.sequencer.OpenBatch(requests, nil)
		f.sequencer.Prefetch(batch)
		f.host.RunPending()
		require.False(t, f.sequencer.Admit(f.host.Time, f.queue, batch, new(budget)), name)
		require.Equal(t, test.expectedCount, batch.admittedCount, name)
	}
}
