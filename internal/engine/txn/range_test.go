package txn

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

// readPage resends a deferred range, as a gateway does.
func (f *fixture) readPage(request api.Request) *api.Response {
	request.Kind = api.KindRange
	request.Table = []byte("t")
	request.ReplyByteLimit = 256
	for {
		response := f.commitBatch(f.prefetch(request))
		if response.RequiredByteLimit == 0 {
			return response
		}
		require.Greater(f.t, response.RequiredByteLimit, request.ReplyByteLimit)
		request.ReplyByteLimit = response.RequiredByteLimit
	}
}

func (f *fixture) writeKeys(kind api.OperationKind, start, end int) {
	var operations []api.Operation
	for index := start; index < end; index++ {
		operations = append(operations, newOperation(kind, fmt.Sprintf("%07d", index), "v"))
	}
	require.Nil(f.t, f.write(operations...).Error)
}

func TestPageIsFullAfterManyUnappliedDeletes(t *testing.T) {
	f := newFixture(t)
	f.writeKeys(api.OpPut, 0, 1000)
	f.applyAll()
	f.writeKeys(api.OpDelete, 0, 900)
	response := f.readPage(api.Request{Limit: 10})
	require.Len(t, response.Rows, 10)
	require.Equal(t, "0000910", string(response.Next))
}

func TestRangesMatchAModel(t *testing.T) {
	f, random, model := newFixture(t), rand.New(rand.NewPCG(1, 2)), map[string]string{}
	f.sequencer.overlay.runKeyCount = 7
	drawKey := func() string { return fmt.Sprintf("%02d", random.IntN(80)) }
	var delayed *Batch
	for step := range 3000 {
		if key := drawKey(); random.IntN(2) == 0 {
			f.write(newOperation(api.OpDelete, key, ""))
			delete(model, key)
		} else {
			model[key] = fmt.Sprint(step)
			f.write(newOperation(api.OpPut, key, model[key]))
		}
		if random.IntN(60) == 0 {
			// An unsequenced batch keeps the writes after it in the overlay, so eviction ends inside a run.
			f.applyAll()
			if delayed != nil {
				delayed.Release()
			}
			delayed = f.prefetch(api.Request{Kind: api.KindOutcome})
		}
		start, end := []string{"", drawKey()}[random.IntN(2)], []string{"", drawKey()}[random.IntN(2)]
		request := api.Request{Key: []byte(start), End: []byte(end), Limit: 1 + random.IntN(12), Reverse: random.IntN(2) == 0}
		var expected, actual []string
		for _, key := range slices.Sorted(maps.Keys(model)) {
			if key >= start && (end == "" || key < end) {
				expected = append(expected, key+"="+model[key])
			}
		}
		for hasMore := true; hasMore; {
			response := f.readPage(request)
			for _, row := range response.Rows {
				actual = append(actual, fmt.Sprintf("%s=%s", row.Key, row.Value))
			}
			hasMore = len(response.Next) > 0
			if request.Reverse {
				request.End = response.Next
			} else {
				request.Key = response.Next
			}
			require.True(t, !hasMore || len(response.Rows) == request.Limit, "a page before the last is short")
		}
		if request.Reverse {
			slices.Reverse(actual)
		}
		require.Equal(t, expected, actual, "step %d", step)
	}
}

func BenchmarkRangeOverUnappliedWrites(b *testing.B) {
	for _, start := range []string{"", "outside"} {
		b.Run("start="+start, func(b *testing.B) {
			f := newFixture(b)
			f.sequencer.overlayBytes.Limit = math.MaxInt
			for _, index := range rand.Perm(100_000) {
				f.writeKeys(api.OpPut, 2*index, 2*index+2)
			}
			for b.Loop() {
				f.commitBatch(f.prefetch(api.Request{Kind: api.KindRange, Table: []byte("t"), Key: []byte(start), Limit: 10}))
			}
		})
	}
}
