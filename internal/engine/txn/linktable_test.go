package txn

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The table has few buckets, so that hashes share them, and its links pass through many chunks.
func TestLinkTableListsTheSameLinksAsASlice(t *testing.T) {
	type modelLink struct {
		hash       uint64
		owner      *pendingWrite
		isRetained bool
	}
	random, table := rand.New(rand.NewPCG(1, 2)), newLinkTable(16*overlayBytesPerBucket)
	hashes := make([]uint64, 200)
	for i := range hashes {
		hashes[i] = random.Uint64()
	}
	var model []modelLink
	for range 20_000 {
		hash := hashes[random.IntN(1+random.IntN(len(hashes)))]
		switch choice := random.IntN(1000); {
		case choice < 700:
			owner := &pendingWrite{}
			owner.Index = table.nextNumber
			table.insertLink(hash, owner)
			model = append(model, modelLink{hash: hash, owner: owner})
		case choice < 702:
			endNumber := table.firstNumber + random.Uint64N(table.nextNumber-table.firstNumber+1)
			for i := range model {
				if link := &model[i]; !link.isRetained && link.owner.Index < endNumber && random.IntN(10) == 0 {
					link.isRetained = true
					table.retainLinks(link.owner.Index, link.owner.Index+1)
				}
			}
			table.expireLinks(endNumber)
			model = slices.DeleteFunc(model, func(link modelLink) bool { return !link.isRetained && link.owner.Index < endNumber })
		case choice < 800 && len(model) > 0:
			offset := random.IntN(len(model))
			removed := model[offset]
			model = slices.Delete(model, offset, offset+1)
			for link := range table.listLinks(removed.hash) {
				if link.owner == removed.owner && (!removed.isRetained || choice%2 == 0) {
					link.remove()
				}
			}
			if removed.isRetained && choice%4 != 0 { // Otherwise a removed link stays in its list.
				table.releaseRetained(removed.owner)
			}
		}
		var expected, actual []uint64
		for _, link := range slices.Backward(model) {
			if link.hash == hash {
				expected = append(expected, link.owner.Index)
			}
		}
		for link := range table.listLinks(hash) {
			actual = append(actual, link.owner.Index)
		}
		require.Equal(t, expected, actual)
	}
	require.Greater(t, table.firstNumber, uint64(10*linksPerChunk))
}
