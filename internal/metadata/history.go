package metadata

import "github.com/tervola/quorate/internal/api"

// FindSharedIndex returns an index below that of every entry that was logged, or merged, after position was
// assigned. For a position beyond the end of its epoch, that is the fork.
func (h History) FindSharedIndex(position api.Position) uint64 {
	index := position.Index
	for i := len(h) - 1; i >= 0 && h[i].Epoch > position.Epoch; i-- {
		index = min(index, h[i].FirstIndex-1)
	}
	return index
}
