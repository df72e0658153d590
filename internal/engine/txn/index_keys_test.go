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
	for seed := range uint64(12) {
		random, tested := rand.New(rand.NewPCG(seed, 0)), indexKeys{}
		drawKey := func() []byte {
			return append(make([]byte, 6*random.IntN(4)), byte(random.IntN(3)), byte(random.IntN(20)))
		}
		var remaining []*pendingWrite
		for logIndex := uint64(1); logIndex <= 200; logIndex++ {
			pending, keyCount := newPendingWrite(0), 1+random.IntN(8)
			if seed < 2 && logIndex%90 == 0 {
				keyCount = (indexCount + 1) * maxUnsortedKeyCount
			}
			pending.Index, pending.entry.Writes = logIndex, []logentry.Write{{Table: 1}}
			for range keyCount {
				table := api.TableID(firstIndexTable + random.IntN(indexCount))
				pending.entry.Writes = append(pending.entry.Writes, logentry.Write{Table: table, IsIndexEntry: true, Key: drawKey()})
			}
			tested.addWrite(pending)
			remaining = append(remaining, pending)
			for len(remaining) > random.IntN(200) {
				offset := random.IntN(len(remaining)) * random.IntN(2)
				tested.removeWrite(remaining[offset])
				remaining = slices.Delete(remaining, offset, offset+1)
			}
			if random.IntN(10) == 0 {
				selector := keySelector{table: api.TableID(firstIndexTable + random.IntN(indexCount)), start: drawKey(), end: drawKey()}
				if random.IntN(2) == 0 {
					selector.end = nil
				}
				checkIndexKeys(t, tested, remaining, selector)
			}
		}
	}
}

func checkIndexKeys(t *testing.T, tested indexKeys, remaining []*pendingWrite, selector keySelector) {
	var expected [][]byte
	for _, pending := range remaining {
		for _, write := range pending.entry.Writes {
			if selector.containsKey(write.Table, write.Key) {
				expected = append(expected, write.Key)
			}
		}
	}
	slices.SortFunc(expected, bytes.Compare)
	selector.limit = len(expected) + 1
	expected = slices.CompactFunc(expected, bytes.Equal)
	require.GreaterOrEqual(t, tested.countKeys(&selector, selector.limit), len(expected))
	tested.selectKeys(&selector)
	selector.compactKeys()
	require.Equal(t, expected, selector.keys)
}
