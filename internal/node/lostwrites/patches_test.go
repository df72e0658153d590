package lostwrites

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func newPatch(key int, text string) api.Operation {
	operation := newOperation(api.OpPatch, key, 0)
	operation.Value = []byte(text)
	return operation
}

func TestLostPatchesApplyOnceInOrderAndOnlyToUnchangedRows(t *testing.T) {
	c := newModelCluster()
	c.last = api.Position{Epoch: 1}
	require.NoError(t, c.commit(newOperation(api.OpPut, 0, 1), newOperation(api.OpPut, 1, 1), newOperation(api.OpPut, 3, 1)))
	c.last = api.Position{Epoch: 2}
	require.NoError(t, c.commit(newPatch(1, "[newer]")))
	for i, operation := range []api.Operation{
		newPatch(0, "[a]"), newPatch(0, "[b]"), newPatch(1, "[c]"), newPatch(2, "[d]"),
		// The client may have read another result of the patch than its resubmission gives.
		newPatch(3, "[e]"), newVersionedPut(3, afterIndex+5),
	} {
		c.reportWrite(afterIndex+1+uint64(i), "", true, operation)
	}
	for range 2 {
		results := c.resubmitAll(t)
		assert.Contains(t, results[2].Reason, "has the newer version")
		assert.Contains(t, results[3].Reason, "fails now")
		assert.Contains(t, results[5].Reason, "fails now")
		assert.Equal(t, [keyCount]string{"1000[a][b]", "1000[newer]", "", "1000[e]"}, c.listValues())
	}
}
