package txn

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/index"
	"github.com/tervola/quorate/internal/codec/logentry"
)

// Some writes outlast their eviction, and some have more keys than maxUnsortedKeyCount. Keys differ before and after their prefixes.
func TestIndexKeysMatchTheWritesThatRemain(t *testing.T) {
	const firstIndexTable, indexCount = 2, 3
	for seed := range uint64(12) {
		random, tested := rand.New(rand.NewPCG(seed, 0)), new(newIndexKeys())
		drawKey := func() []byte {
			field := [][]byte{nil, {0x10}, []byte("\x40a\x00"), []byte("\x40b\x00"), []byte("\x40longer than a prefix\x00")}[random.IntN(5)]
			return slices.Concat(field, make([]byte, 6*random.IntN(4)), []byte{byte(random.IntN(3)), byte(random.IntN(20))})
		}
		var remaining []*pendingWrite
		retainedCount := 0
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
			for _, write := range pending.entry.Writes {
				pending.hashes = append(pending.hashes, hashSeed(seed).hashKey(write.Table, write.Key))
			}
			tested.addWrite(pending)
			remaining = append(remaining, pending)
			for len(remaining) > random.IntN(200) {
				offset := random.IntN(min(retainedCount+1, len(remaining)))
				if offset < retainedCount {
					tested.releaseWrite(remaining[offset])
					retainedCount--
				} else if random.IntN(3) == 0 {
					tested.retainWrite(remaining[offset])
					tested.evict(remaining[offset].Index)
					retainedCount++
					continue
				} else {
					tested.evict(remaining[offset].Index)
				}
				remaining = slices.Delete(remaining, offset, offset+1)
			}
			for range random.IntN(10) / 9 * (1 + int(seed)) {
				selector := keySelector{table: api.TableID(firstIndexTable + random.IntN(indexCount)), start: drawKey(), end: drawKey()}
				if length := index.MeasureFields(selector.start, 1); length > 0 && random.IntN(2) == 0 {
					selector.start = selector.start[:length+random.IntN(2)]
					selector.end = append(bytes.Clone(selector.start[:length]), index.AfterAllTags)
				} else if random.IntN(2) == 0 {
					selector.end = nil
				}
				checkIndexKeys(t, tested, remaining, selector)
			}
		}
	}
}

// No budget counts the memory of an index without a key, and a dropped index never gets another.
func TestIndexKeysKeepNoIndexWithoutKeys(t *testing.T) {
	tested := new(newIndexKeys())
	addWrite := func(logIndex uint64, table api.TableID) *pendingWrite {
		pending := newPendingWrite(0)
		pending.Index, pending.hashes = logIndex, make([]uint64, 2)
		pending.entry.Writes = []logentry.Write{{Table: 1}, {Table: table, IsIndexEntry: true, Key: []byte("\x40a\x00")}}
		tested.addWrite(pending)
		return pending
	}
	addWrite(1, 2)
	retained := addWrite(2, 3)
	addWrite(3, 4)
	tested.retainWrite(retained)
	tested.evict(2)
	require.ElementsMatch(t, []api.TableID{3, 4}, slices.Collect(maps.Keys(tested.byTable)))
	tested.releaseWrite(retained)
	tested.evict(3)
	require.Empty(t, tested.byTable)
	require.Empty(t, tested.queuing)
}

func checkIndexKeys(t *testing.T, tested *indexKeys, remaining []*pendingWrite, selector keySelector) {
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
