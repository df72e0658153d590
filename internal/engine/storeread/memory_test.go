// Under the race detector, sync.Pool drops a quarter of its items, so each of thousands of point reads allocates an iterator.

//go:build !race

package storeread

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/index"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

// maxUnreservedBytes is what a read without a reservation may allocate, on each of a node's read workers.
const maxUnreservedBytes = 768 << 10

// rowShape describes the rows of a table with an index of their first element.
type rowShape struct{ rowCount, keyBytes, fieldBytes, valueBytes int }

func (s rowShape) formatKey(number int) []byte { return fmt.Appendf(nil, "%0*d", s.keyBytes, number) }

func newShapedStore(t *testing.T, shape rowShape) *changingStore {
	store, err := kvstore.Open(t.TempDir(), kvstore.Options{RowCacheBytes: 1 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	definition := index.NewDefinition(&metadata.Table{Index: &metadata.Index{Fields: []string{"/0"}}})
	writes := []logentry.Write{{Table: testTables.Index, Key: index.ProgressKey, Value: (&index.Progress{IsReady: true}).Encode()}}
	value := fmt.Appendf(nil, `["%s"]`, bytes.Repeat([]byte("f"), shape.fieldBytes))
	value = append(value, bytes.Repeat([]byte(" "), max(shape.valueBytes-len(value), 0))...)
	for number := range shape.rowCount {
		entries, err := definition.AppendEntries(nil, shape.formatKey(number), value[:shape.fieldBytes+4])
		require.NoError(t, err)
		writes = append(writes, logentry.Write{Table: testTables.Rows, Key: shape.formatKey(number), Value: value},
			logentry.Write{Table: testTables.Index, Key: entries[0].Key})
	}
	s := &changingStore{Store: store, t: t}
	for part := range slices.Chunk(writes, max((1<<20)/(len(value)+shape.keyBytes), 2)) {
		s.applyWrites(part...)
	}
	return s
}

// measureAllocatedBytes returns the least of several runs, which excludes background work and the filling of pools.
func measureAllocatedBytes(run func()) int {
	leastBytes := math.MaxInt
	for range 4 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		run()
		runtime.ReadMemStats(&after)
		leastBytes = min(leastBytes, int(after.TotalAlloc-before.TotalAlloc))
	}
	return leastBytes
}

// Each read repeats with the byte limit that its deferral names, as at a gateway, and must end with rows.
func TestReadsAllocateNoMoreThanTheyReserve(t *testing.T) {
	random := rand.New(rand.NewPCG(952, 1))
	shapes := []rowShape{
		{34, 8, 1, api.MaxValueBytes}, {80, 8, 1, 60_000}, {40, 8, 1, 127 << 10}, {api.MaxRangeRows + 1, 5, 1, 0},
		{3000, api.MaxKeyBytes, 512, 0}, {700, 1 + random.IntN(api.MaxKeyBytes), random.IntN(512), 4000 + random.IntN(8000)},
	}
	for _, shape := range shapes {
		s := newShapedStore(t, shape)
		for _, location := range []string{"write buffer", "disk"} {
			for _, kind := range []api.RequestKind{api.KindGet, api.KindRange, api.KindQuery} {
				for _, rowLimit := range []int{1 + random.IntN(100), api.MaxRangeRows} {
					request := &api.Request{Kind: kind, Key: shape.formatKey(0)}
					if kind == api.KindQuery {
						request = newQuery(t, index.Bounds{})
					}
					request.Limit, request.ReplyByteLimit = rowLimit, 16<<10<<random.IntN(6)
					requireBoundedAttempts(t, s, request, fmt.Sprintf("%+v in the %s", shape, location))
				}
			}
			require.NoError(t, s.Flush())
		}
	}
}

func requireBoundedAttempts(t *testing.T, s *changingStore, request *api.Request, description string) {
	for {
		var response api.Response
		var err error
		allocatedBytes := measureAllocatedBytes(func() { response, err = ReadRows(s, testTables, request, false) })
		require.NoError(t, err)
		require.LessOrEqual(t, allocatedBytes, max(EstimateReadBytes(request), maxUnreservedBytes),
			"kind %v, limit %d, byte limit %d, %s", request.Kind, request.Limit, request.ReplyByteLimit, description)
		if !response.IsDeferred() {
			require.True(t, response.Found || len(response.Rows) > 0, description)
			return
		}
		require.Greater(t, response.RequiredByteLimit, request.ReplyByteLimit, description)
		request.ReplyByteLimit = min(response.RequiredByteLimit, forward.GetMaxByteLimit(request.Kind))
	}
}
