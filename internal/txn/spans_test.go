package txn

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/commit"
	"github.com/tervola/quorate/internal/entry"
)

func TestIterateSpanMatchesLinearScan(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	o := overlay{newest: map[uint64]*keyLink{}}
	var index uint64
	for range 100 {
		for range random.IntN(3 * maxLinksIndexedPerRange) {
			index++
			write := entry.Write{Table: api.TableID(1 + random.IntN(3)), Key: []byte{byte(random.IntN(50))}}
			pending := &pendingWrite{entry: entry.Entry{Writes: []entry.Write{write}}, links: []keyLink{{hash: hashKey(write.Table, write.Key)}}}
			if pending.Index = index; index%7 == 0 {
				pending.State = commit.Aborted
			}
			o.add(pending)
		}
		o.evict(index-min(index, 2500), index-min(index, 1500))
		start := byte(random.IntN(50))
		expected, actual := map[byte][]uint64{}, map[byte][]uint64{}
		for _, pending := range slices.AppendSeq(slices.Collect(o.pinned.Iter()), o.writes.Iter()) {
			if write := pending.entry.Writes[0]; write.Table == 2 && write.Key[0] >= start && write.Key[0] < start+10 {
				expected[write.Key[0]] = append(expected[write.Key[0]], pending.Index)
			}
		}
		for link := range o.iterateSpan(2, []byte{start}, []byte{start + 10}) {
			actual[link.write.Key[0]] = append(actual[link.write.Key[0]], link.owner.Index)
		}
		require.Equal(t, expected, actual)
	}
	o.evict(index, index)
	require.Zero(t, o.spans.links.Len())
}
