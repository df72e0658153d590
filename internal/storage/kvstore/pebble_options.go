package kvstore

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/tervola/quorate/internal/base/descriptors"
)

// adaptiveCompression samples one block in ten, and compresses the others only while that pays. Most values arrive
// compressed.
var adaptiveCompression = block.CompressionProfile{
	Name:                           "Adaptive",
	DataBlocks:                     block.FastestCompression.DataBlocks,
	ValueBlocks:                    block.FastestCompression.ValueBlocks,
	OtherBlocks:                    block.NoCompression.OtherBlocks,
	MinReductionPercent:            12,
	AdaptiveReductionCutoffPercent: 12,
}

// targetGarbageRatio is the part of the blob files that may be unreferenced before Pebble rewrites them.
const targetGarbageRatio = 0.2

// newPebbleOptions returns the settings of the LSM tree. journal/store-write-path.md and store-hash-buffer.md have
// the measurements.
func newPebbleOptions(options Options, mode openMode) *pebble.Options {
	// A drained generation bypasses the memtable if it is larger than half of it.
	memtableBytes := min(options.WriteBufferBytes/8, 4<<20)
	if mode != modePrimary {
		options.WriteBufferBytes = min(options.WriteBufferBytes, 64<<20)
		memtableBytes, options.BlockCacheBytes = options.WriteBufferBytes/2, 0
	}
	result := &pebble.Options{
		FS:                 options.FS,
		DisableWAL:         true,
		ReadOnly:           mode == modeReadOnly,
		FormatMajorVersion: pebble.FormatValueSeparation,
		// Pebble charges whatever waits to be flushed to the cache.
		CacheSize:                   options.BlockCacheBytes + options.WriteBufferBytes,
		MemTableSize:                uint64(memtableBytes),
		MemTableStopWritesThreshold: int(4 * options.WriteBufferBytes / memtableBytes),
		L0CompactionThreshold:       20,
		L0StopWritesThreshold:       100,
		LBaseMaxBytes:               min(16*options.WriteBufferBytes, 2<<30),
		// Pebble rewrites a blob file only in a slot that no other compaction takes.
		CompactionConcurrencyRange: func() (lower, upper int) { return 2, 4 },
		MaxOpenFiles:               descriptors.Divide(descriptors.GetLimit()).StoreFiles,
	}
	for level := range result.TargetFileSizes {
		result.TargetFileSizes[level] = min(options.WriteBufferBytes/2, 32<<20) << min(level, 2)
	}
	// The other levels inherit these.
	result.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	result.Levels[0].Compression = func() *block.CompressionProfile { return &adaptiveCompression }
	// Flushes write most blob files, and hand each block to another goroutine. Lower levels keep small blocks of keys.
	result.Levels[0].BlockSize, result.Levels[1].BlockSize = 16<<10, 4<<10
	result.Levels[0].IndexBlockSize = 4 << 10
	// Values are kept in blob files, so that most compactions rewrite keys only.
	result.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: 64, TargetGarbageRatio: targetGarbageRatio, RewriteMinimumAge: options.FlushInterval,
			// A compaction rewrites values once its output would refer to more blob files than this.
			// A higher limit writes less, but each reference costs memory and manifest space.
			MaxBlobReferenceDepth: 200,
		}
	}
	return result
}
