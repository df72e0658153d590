package lostwrites

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostlist"
)

// loseAddsOutOfOrder has resubmitted the second of two lost ADDs. Late reports then list the first, and a later put.
func loseAddsOutOfOrder(t *testing.T, clusterVersion int) *modelCluster {
	c := newModelCluster()
	c.state.ClusterVersion, c.last = clusterVersion, api.Position{Epoch: 2}
	c.reportWrite(afterIndex+2, "", true, newOperation(api.OpAdd, 0, 0))
	c.resubmitAll(t)
	c.reportWrite(afterIndex+1, "", true, newOperation(api.OpAdd, 0, 0))
	c.reportWrite(afterIndex+3, "", true, newOperation(api.OpPut, 0, 1))
	return c
}

// F1055.
func TestPutIsResubmittedAfterAddsOutOfOrder(t *testing.T) {
	c := loseAddsOutOfOrder(t, api.ClusterVersion6)
	require.Equal(t, lostlist.ResultResubmitted, c.resubmitAll(t)[2].State)
	require.Equal(t, [keyCount]string{"1000"}, c.listValues())
}

// Release 0.5.0 ignores a mark with further fields, and would take its resubmission for a client's write.
func TestMarkHasNoVersionsBeforeClusterVersion6(t *testing.T) {
	c := loseAddsOutOfOrder(t, api.ClusterVersion5)
	c.resubmitAll(t)
	table, err := openTable(t.Context(), c, 1)
	require.NoError(t, err)
	marks, err := table.readResubmissions()
	require.NoError(t, err)
	mark := marks.byPosition[api.Position{Epoch: 2, Index: 2}]
	require.Len(t, mark.NewerKeyHashes, 1)
	require.Empty(t, mark.NewerVersions)
}

func TestPutReplacesNoAddThatIsConcurrentWithAResubmission(t *testing.T) {
	for addCount := 1; addCount <= maxCounterConflictCount+1; addCount++ {
		c, remainingCount := loseAddsOutOfOrder(t, api.ClusterVersion6), addCount
		c.beforeResubmit = func() {
			if remainingCount--; remainingCount >= 0 {
				require.NoError(t, c.commit(newOperation(api.OpAdd, 0, 0)))
			}
		}
		results := c.resubmitAll(t)
		require.Equal(t, lostlist.ResultResubmitted, results[0].State)
		require.Contains(t, results[2].Reason, "has the newer version")
		require.Equal(t, [keyCount]string{strconv.Itoa(2 + addCount)}, c.listValues())
	}
}

// F1200: a conflict names only one counter, so an attempt for each would exceed maxAttemptCount.
func TestWriteToManyBusyCountersIsResubmitted(t *testing.T) {
	c := newModelCluster()
	c.last = api.Position{Epoch: 2}
	var additions []api.Operation
	for key := range maxAttemptCount {
		additions = append(additions, newOperation(api.OpAdd, key, 0))
	}
	c.reportWrite(afterIndex+1, "", true, additions...)
	c.beforeResubmit = func() { require.NoError(t, c.commit(additions...)) }
	c.beforeResubmit()
	require.Equal(t, lostlist.ResultResubmitted, c.resubmitAll(t)[0].State)
	require.Equal(t, maxCounterConflictCount+1, c.pipelineCount)
	require.Equal(t, strconv.Itoa(c.pipelineCount+2), c.listValues()[0])
}

// The writes of several losses are listed in random order. A put is skipped exactly if a later write has been resubmitted.
func TestPutIsSkippedOnlyForALaterLostWrite(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 4))
			c, writes := loseEpochs(random)
			clear(c.rows)
			var last api.Position
			for _, offset := range random.Perm(len(writes))[:6] {
				write, kind := &writes[offset], []api.OperationKind{api.OpAdd, api.OpAdd, api.OpPut}[random.IntN(3)]
				write.Operations = []api.Operation{newOperation(kind, 0, 1)}
				c.reportRecord(write.position, "", &write.Record)
				for _, result := range c.resubmitEpoch(t, write.position.Epoch) {
					isResubmitted := result.State == lostlist.ResultResubmitted
					if result.Position == write.position && kind == api.OpPut {
						require.Equal(t, last.Less(write.position), isResubmitted, "%+v", result)
					}
					if isResubmitted && last.Less(result.Position) {
						last = result.Position
					}
				}
			}
		})
	}
}
