package store

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// newPebbleOptions returns the settings of the LSM tree.
func newPebbleOptions(options Options, mode openMode) *pebble.Options {
	if mode != modePrimary {
		options.MemtableBytes, options.BlockCacheBytes = min(options.MemtableBytes, 32<<20), min(options.BlockCacheBytes, 32<<20)
	}
	result := &pebble.Options{
		DisableWAL:         true,
		ReadOnly:           mode == modeReadOnly,
		FormatMajorVersion: pebble.FormatValueSeparation,
		// Pebble charges memtables to the cache: the mutable one, and one that is flushing or kept for reuse.
		CacheSize:                   options.BlockCacheBytes + 2*options.MemtableBytes,
		MemTableSize:                uint64(options.MemtableBytes),
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       100,
		CompactionConcurrencyRange:  func() (lower, upper int) { return 1, 4 },
	}
	result.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	return result
}
