package store

import (
	"os"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// getExperiment returns the integer in the environment variable STORE_<name>, or defaultValue.
func getExperiment(name string, defaultValue int) int {
	if value, err := strconv.Atoi(os.Getenv("STORE_" + name)); err == nil {
		return value
	}
	return defaultValue
}

var useLastLevelFilters = getExperiment("L6FILTER", 0) > 0

// useRequestKeys stores each request ID as a key of its own. They never expire, which favors this variant.
var useRequestKeys = getExperiment("REQUEST_KEYS", 0) > 0

var useKeyFilter = getExperiment("KEYFILTER", 1) > 0

var isRowCacheEnabled = getExperiment("ROWCACHE", 1) > 0

// applyExperiments sets the variants that journal/store-write-path.md compares.
func applyExperiments(o *pebble.Options) {
	o.L0CompactionThreshold = getExperiment("L0", o.L0CompactionThreshold)
	o.LBaseMaxBytes = int64(getExperiment("LBASE", int(o.LBaseMaxBytes>>20))) << 20
	o.TargetFileSizes[0] = int64(getExperiment("FILE_KB", int(o.TargetFileSizes[0]>>10))) << 10
	o.BytesPerSync = getExperiment("SYNC_KB", 512) << 10
	o.Levels[0].BlockSize = getExperiment("BLOCK", 4) << 10
	o.Levels[0].IndexBlockSize = getExperiment("INDEX", 4) << 10
	profiles := []*block.CompressionProfile{block.NoCompression, block.SnappyCompression, block.FastestCompression, block.ZstdCompression}
	profile := profiles[getExperiment("CODEC", 2)]
	o.Levels[0].Compression = func() *block.CompressionProfile { return profile }
	if getExperiment("BLOOM", 1) == 0 {
		o.Levels[0].FilterPolicy = nil
	}
	o.Experimental.ReadSamplingMultiplier = int64(getExperiment("SAMPLING", 0))
	policy := o.Experimental.ValueSeparationPolicy()
	policy.MaxBlobReferenceDepth = getExperiment("DEPTH", policy.MaxBlobReferenceDepth)
	policy.MinimumSize = getExperiment("MINSIZE", policy.MinimumSize)
	policy.Enabled = policy.MaxBlobReferenceDepth > 0
	o.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy { return policy }
}
