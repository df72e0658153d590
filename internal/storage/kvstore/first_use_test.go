package kvstore

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/storedvalue"
)

// A drain skips the record index and the row cache for a table that neither has held since the store opened. So each
// table here has one row, and few operations between two restarts: every part of the cache is often a table's only one.
func TestFirstReadsAndWritesOfATableLeaveNoStaleRow(t *testing.T) {
	t.Parallel()
	// Tables 1 and 65 share their getTableBit. A size of -1 deletes.
	tables := []api.TableID{1, 2, 3, 4, 5, 6, 63, 64, 65}
	sizes := []int{-1, 0, 1, minSeparatedValueBytes, 2 * maxCachedBytes}
	for seed := range *seedCount {
		f, random := newPebbleFixture(t), rand.New(rand.NewPCG(seed, 0))
		expected := map[api.TableID]storedvalue.Value{}
		checkRow := func(table api.TableID, isVersionOnly bool) {
			value, err := f.Get(table, []byte("k"), storedvalue.ReadOptions{VersionOnly: isVersionOnly})
			require.NoError(t, err)
			require.Equal(t, expected[table].Version, value.Version, "seed %d, table %d", seed, table)
			require.True(t, isVersionOnly || string(expected[table].Data) == string(value.Data), "seed %d, table %d", seed, table)
		}
		for range 6 {
			for range 5 {
				for _, table := range tables {
					switch random.IntN(3) {
					case 0:
						checkRow(table, random.IntN(2) == 0)
					case 1:
						size := sizes[random.IntN(len(sizes))]
						write := newPut(table, "k", strings.Repeat("v", max(size, 0)))
						write.Delete = size < 0
						require.NoError(t, applyEntries(f.Store, 0, newWriteEntry(write)))
						if expected[table] = (storedvalue.Value{Version: f.GetApplied(), Data: write.Value}); write.Delete {
							delete(expected, table)
						}
					}
				}
				require.NoError(t, f.Flush())
			}
			for _, table := range tables {
				checkRow(table, true)
			}
			require.NoError(t, errors.Join(f.Flush(), f.Close()))
			f.openStore()
		}
	}
}
