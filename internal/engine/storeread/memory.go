package storeread

import (
	"cmp"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
)

const (
	// maxUnreservedByteLimit covers the first attempt of every read. The number of read workers bounds their memory.
	maxUnreservedByteLimit = 64 << 10
	// A row of a RANGE, or an entry of a QUERY with its row, allocates this much beside its bytes, in slices that grow.
	rangeRowBytes, queryRowBytes = 512, 1536
)

// EstimateReadBytes returns the memory to reserve before ReadRows or ReadPage. It is 0 for a small read, and for a
// request that is no read.
func EstimateReadBytes(request *api.Request) int {
	byteLimit := cmp.Or(request.ReplyByteLimit, forward.GetMaxByteLimit(request.Kind))
	if !request.Kind.IsRead() || byteLimit <= maxUnreservedByteLimit {
		return 0
	}
	rowBytes := min(byteLimit, api.MaxValueBytes)
	switch request.Kind {
	case api.KindGet:
		return 2 * rowBytes // Its block, and its copy.
	case api.KindRange:
		// The row that exceeds the limit, the block of the one after it, and the allocator's rounding.
		return byteLimit*5/4 + 3*rowBytes + forward.GetRowLimit(request)*rangeRowBytes
	default:
		// The entries, the rows, and the rest of the last batch.
		return 3*byteLimit + 3*rowBytes + rowsPerBatch*minBatchedRowBytes + forward.GetRowLimit(request)*queryRowBytes
	}
}
