package txn

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
)

// Writes leave in any order, and some have more keys than maxUnsortedKeyCount. Keys differ before and after their prefixes.
func TestIndexKeysMatchTheWritesThatRemain(t *testing.T) {
	const firstIndexTable, indexCount = 2, 3
	for seed := range uint64(8) {
		random, tested := rand.New(rand.NewPCG(seed, 0)), indexKeys{}
		var remaining []*pendingWrite
		for logIndex := uint64(1); logIndex <= 200; logIndex++ {
			pending, keyCount := newPendingWrite(0), 1+random.IntN(8)
			if random.IntN(60) == 0 {
				keyCount = (indexCount + 1) * maxUnsortedKeyCount
			}
			pending.Index, pending.entry.Writes = logIndex, []logentry.Write{{Table: 1}}
			for range keyCount {
				key := append(make([]byte, 6*random.IntN(4)), byte(random.IntN(3)), byte(random.IntN(20)))
				table := api.TableID(firstIndexTable + random.IntN(indexCount))
				pending.entry.Writes = append(pending.entry.Writes, logentry.Write{Table: table, IsIndexEntry: true, Key: key})
			}
			tested.addWrite(pending)
			remaining = append(remaining, pending)
			for len(remaining) > random.IntN(20) {
				offset := random.IntN(len(remaining)) * random.IntN(2)
				tested.removeWrite(remaining[offset])
				remaining = slices.Delete(remaining, offset, offset+1)
			}
			if random.IntN(10) == 0 {
				checkIndexKeys(t, tested, remaining, api.TableID(firstIndexTable+random.IntN(indexCount)))
			}
		}
	}
}

func checkIndexKeys(t *testing.T, tested indexKeys, remaining []*pendingWrite, table api.TableID) {
	var expected [][]byte
	for _, pending := range remaining {
		for _, write := range pending.entry.Writes {
			if write.Table == table {
				expected = append(expected, write.Key)
			}
		}
	}
	slices.SortFunc(expected, bytes.Compare)
	selector := keySelector{table: table, limit: len(expected) + 1}
	tested.sortKeys(table).selectKeys(&selector)
	require.Equal(t, slices.CompactFunc(expected, bytes.Equal), selector.keys)
}
