package kvstore

import (
	"runtime"
	"sync/atomic"

	"github.com/tervola/quorate/internal/base/cpucache"
)

// keyFilter is a Bloom filter that keeps the four bits of a key in one word. It has 0.5% of false positives at 16 bits
// per key, and 3% at 8. Any number of goroutines may add keys and test them.
type keyFilter struct {
	// words is unmapped when the filter is unreachable.
	words []atomic.Uint64
	// keyCount counts the added keys that the filter did not seem to contain.
	keyCount atomic.Int64
}

// newKeyFilter returns a smaller filter if the system has no room for byteCount. That only has more false positives.
func newKeyFilter(byteCount int) *keyFilter {
	words, memory := mapHugeTable[atomic.Uint64](byteCount/8 + 1)
	for ; words == nil && byteCount > pageBytes; byteCount /= 2 {
		words, memory = mapHugeTable[atomic.Uint64](byteCount/16 + 1)
	}
	if words == nil {
		words, memory = mapTable[atomic.Uint64](byteCount/8 + 1)
	}
	created := &keyFilter{words: words}
	runtime.AddCleanup(created, unmapMemory, memory)
	return created
}

func (f *keyFilter) findBits(hash uint64) (word *atomic.Uint64, mask uint64) {
	mask = 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
	return &f.words[scaleHash(hash, len(f.words))], mask
}

// addKeys adds the keys that have hashes.
func (f *keyFilter) addKeys(hashes []uint64) {
	for _, hash := range hashes {
		cpucache.Prefetch(&f.words[scaleHash(hash, len(f.words))])
	}
	addedCount := int64(0)
	for _, hash := range hashes {
		if setBits(f.findBits(hash)) {
			addedCount++
		}
	}
	f.keyCount.Add(addedCount)
}

func (f *keyFilter) mayContain(hash uint64) bool {
	defer runtime.KeepAlive(f)
	word, mask := f.findBits(hash)
	return word.Load()&mask == mask
}

// setBits does not write to a word that already has the bits, which keeps its cache line shared.
func setBits(word *atomic.Uint64, mask uint64) (isChanged bool) {
	if word.Load()&mask == mask {
		return false
	}
	word.Or(mask)
	return true
}
