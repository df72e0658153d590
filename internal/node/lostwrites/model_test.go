package lostwrites

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostlist"
	"github.com/tervola/quorate/internal/codec/lostwrite"
	"github.com/tervola/quorate/internal/metadata"
)

const lossCount, writesPerLoss = 3, 8

type lostWrite struct {
	lostwrite.Record
	position api.Position
}

// loseEpochs returns a cluster that has lost unconditional writes in each of lossCount epochs, and those in order.
func loseEpochs(random *rand.Rand) (c *modelCluster, writes []lostWrite) {
	c = newModelCluster()
	for epoch := uint64(1); epoch <= lossCount; epoch++ {
		if epoch > 1 {
			table := metadata.Table{ID: api.TableID(1 + epoch), Name: metadata.FormatLostWriteTableName(epoch)}
			c.state.Tables = append(c.state.Tables, table)
			c.state.Losses = append(c.state.Losses, c.state.Losses[0])
			c.state.Losses[epoch-1].Epoch = epoch
		}
		for index := range uint64(writesPerLoss) {
			write := lostWrite{position: api.Position{Epoch: epoch, Index: afterIndex + 1 + index}}
			write.IDText = fmt.Append(nil, write.position)
			write.ID = api.HashRequestID(write.IDText)
			write.Fingerprint = 1
			write.IsGenerated = index%2 == 0
			for range 1 + random.IntN(2) {
				kind := []api.OperationKind{api.OpPut, api.OpDelete, api.OpAdd, api.OpAdd}[random.IntN(4)]
				write.Operations = append(write.Operations, newOperation(kind, random.IntN(keyCount), 1+len(writes)))
			}
			c.reportRecord(write.position, "", &write.Record)
			c.unusedIDs[write.ID] = true
			writes = append(writes, write)
		}
	}
	c.last = api.Position{Epoch: lossCount + 1, Index: afterIndex}
	return c, writes
}

// overlapRuns makes some transactions of a run wait while other runs begin and end, and while IDs are forgotten.
func overlapRuns(random *rand.Rand, c *modelCluster, runOther func()) {
	remainingCount := 3
	c.beforeResubmit = func() {
		if remainingCount > 0 && random.IntN(6) == 0 {
			remainingCount--
			runOther()
		}
		if random.IntN(4) == 0 {
			clear(c.outcomes)
		}
	}
}

func TestOverlappingRunsOverSeveralLossesRestoreEveryWriteThatWasNotCancelled(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, reference := rand.New(rand.NewPCG(seed, 2)), newModelCluster()
			c, writes := loseEpochs(random)
			expectedCounts := map[api.Position]int{}
			for _, write := range writes {
				if random.IntN(6) == 0 {
					cancelled := api.Errorf(api.CodeAborted, "cancelled").WithReason(api.ErrorCancelled)
					c.outcomes[write.ID] = api.Response{Error: cancelled}
					delete(c.unusedIDs, write.ID)
				} else {
					require.NoError(t, reference.commit(write.Operations...))
					expectedCounts[write.position] = 1
				}
			}
			actualCounts := map[api.Position]int{}
			for epoch := uint64(1); epoch <= lossCount; epoch++ {
				runResubmission := func() {
					for _, result := range c.resubmitEpoch(t, epoch) {
						if result.State == lostlist.ResultResubmitted {
							actualCounts[result.Position]++
						}
					}
				}
				overlapRuns(random, c, runResubmission)
				runResubmission()
			}
			require.Equal(t, expectedCounts, actualCounts)
			require.Equal(t, reference.listValues(), c.listValues())
		})
	}
}

// Whatever is skipped, the rows are those of the resubmitted writes in their lost order, followed by the newer writes.
func TestRunsInAnyOrderKeepTheOrderOfTheWrites(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 3))
			c, writes := loseEpochs(random)
			var newer []api.Operation
			isResubmitted := map[api.Position]bool{}
			runAny := func() {
				if random.IntN(2) == 0 {
					operation := newOperation(api.OperationKind(random.IntN(3)), random.IntN(keyCount), 100+len(newer))
					require.NoError(t, c.commit(operation))
					newer = append(newer, operation)
				}
				for _, result := range c.resubmitEpoch(t, 1+random.Uint64N(lossCount)) {
					isResubmitted[result.Position] = isResubmitted[result.Position] || result.State != lostlist.ResultSkipped
				}
			}
			// Some writes are skipped at first, and resubmitted after later ones.
			allIDs := maps.Clone(c.unusedIDs)
			for _, write := range writes {
				c.unusedIDs[write.ID] = random.IntN(4) > 0
			}
			overlapRuns(random, c, runAny)
			for range 2 {
				for range lossCount {
					runAny()
				}
				c.unusedIDs = allIDs
			}

			reference := newModelCluster()
			for _, write := range writes {
				if isResubmitted[write.position] {
					require.NoError(t, reference.commit(write.Operations...))
				}
			}
			require.NoError(t, reference.commit(newer...))
			require.Equal(t, reference.listValues(), c.listValues())
		})
	}
}

func TestWritesOfADroppedTableStayOutOfItsNamesake(t *testing.T) {
	c := newModelCluster()
	c.state.Users = []metadata.User{{Name: "app", Rights: writeRights}}
	c.last = api.Position{Epoch: 2}
	c.state.Tables[0].ReplacesAfter = api.Position{Epoch: 1, Index: afterIndex + 1}
	for key, table := range []api.TableID{7, 1} {
		c.reportRecord(api.Position{Epoch: 1, Index: afterIndex + 1 + uint64(key)}, "app", &lostwrite.Record{
			ID: api.RequestID{byte(table)}, IsGenerated: true, Fingerprint: 1,
			Operations: []api.Operation{newOperation(api.OpPut, key, 1)},
		})
	}
	c.unusedIDs = map[api.RequestID]bool{{7}: true, {1}: true}
	require.Contains(t, c.resubmitAll(t)[0].Reason, "was dropped")
	require.Equal(t, [keyCount]string{"", "1000"}, c.listValues())
}

func TestUserSeesOnlyTheLostWritesThatItMayRead(t *testing.T) {
	c := newModelCluster()
	c.state.Tables[0].ReplacesAfter = api.Position{Epoch: 1, Index: afterIndex + 1}
	for key, table := range []api.TableID{7, 1} {
		c.reportRecord(api.Position{Epoch: 1, Index: afterIndex + 1 + uint64(key)}, "app", &lostwrite.Record{
			ID: api.RequestID{byte(table)}, Fingerprint: 1,
			Operations: []api.Operation{newOperation(api.OpPut, key, 1)},
		})
	}
	for expectedCount, rights := range []map[string]string{nil, writeRights, {"*": "read"}} {
		c.state.Users = []metadata.User{{Name: "app", Rights: rights}}
		list, err := ListWrites(t.Context(), c, "app", lostlist.Query{Epoch: 1})
		require.NoError(t, err)
		require.Len(t, list.Writes, expectedCount, rights)
		require.Len(t, list.Gaps, 2-expectedCount, rights)
	}
}
