package store

import (
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

// generationBytesPerWord gives a generation of 1 KB values 32 filter bits per key.
const generationBytesPerWord = 2 << 10

// keyFilter is a Bloom filter that keeps each key's bits in one word. One writer may add keys during reads.
type keyFilter []atomic.Uint64

func (f keyFilter) findBits(key []byte) (word *atomic.Uint64, mask uint64) {
	hash := xxh3.Hash(key)
	return &f[(hash>>32)*uint64(len(f))>>32], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63)
}

func (f keyFilter) addKey(key []byte) { setBits(f.findBits(key)) }

func (f keyFilter) mayContain(key []byte) bool {
	word, mask := f.findBits(key)
	return word.Load()&mask == mask
}

// setBits does not write to a word that already has the bits, which keeps its cache line shared.
func setBits(word *atomic.Uint64, mask uint64) {
	if word.Load()&mask != mask {
		word.Or(mask)
	}
}
