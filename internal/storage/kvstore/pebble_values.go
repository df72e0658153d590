package kvstore

import (
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tervola/quorate/internal/storage/valuelog"
)

// Pebble's blob files serve only a store that release 0.4.0 must still be able to open, and the spill database. Once a
// store has pointerFormatVersion it writes no new one: compactions keep the references, until rowConverter replaces them.
//
// Before that, values are kept in blob files, so that most compactions rewrite keys only. A compaction that does rewrite values
// frees a blob file only if it covers the file's whole key range. Otherwise it leaves garbage, whose removal copies the
// rest of the file again. So values are rewritten as they leave L0, where one compaction covers whole files, and most
// overwritten values are dropped. Its output files have narrow key ranges. See journal/store-steady-state.md.

const (
	minSeparatedValueBytes = 64
	// targetGarbageRatio is the part of the blob files that may be unreferenced before Pebble rewrites them.
	targetGarbageRatio = 0.2
	// minL0InputShare bounds the write amplification of a slow writer, whose L0 is much smaller than the base level.
	minL0InputShare = 0.25
	// Any other compaction rewrites values once a key range refers to too many blob files, each of which costs memory and
	// manifest space. The limit is random, because all ranges of a level would reach a fixed one at the same time.
	minReferenceDepthLimit, maxReferenceDepthLimit = 100, 1000
)

// valuePolicy decides which compactions rewrite values.
type valuePolicy struct {
	space         *spaceGauge
	storedFormat  *atomic.Uint32
	minRewriteAge time.Duration
	// referenceDepthLimit belongs to the compaction that began last. Pebble calls getPolicy without an argument, directly
	// after observeCompaction. If another compaction begins in between, the wrong limit costs only time.
	referenceDepthLimit atomic.Int64
}

func (p *valuePolicy) observeCompaction(info pebble.CompactionInfo) {
	if isL0LargeInput(info) {
		p.referenceDepthLimit.Store(0)
	} else {
		p.referenceDepthLimit.Store(minReferenceDepthLimit + rand.Int64N(maxReferenceDepthLimit-minReferenceDepthLimit))
	}
}

// isL0LargeInput reports whether a compaction moves at least minL0InputShare of its input out of L0.
func isL0LargeInput(info pebble.CompactionInfo) bool {
	var l0Bytes, totalBytes uint64
	for _, input := range info.Input {
		for _, table := range input.Tables {
			totalBytes += table.Size
			if input.Level == 0 {
				l0Bytes += table.Size
			}
		}
	}
	return info.Output.Level > 0 && float64(l0Bytes) >= minL0InputShare*float64(totalBytes)
}

func (p *valuePolicy) getPolicy() pebble.ValueSeparationPolicy {
	policy := pebble.ValueSeparationPolicy{
		Enabled:            true,
		MinimumSize:        minSeparatedValueBytes,
		TargetGarbageRatio: p.space.getGarbageRatio(),
		RewriteMinimumAge:  p.minRewriteAge,
		// Pebble refuses to open with 0.
		MaxBlobReferenceDepth: max(int(p.referenceDepthLimit.Load()), 1),
	}
	if p.storedFormat.Load() == pointerFormatVersion {
		// With Enabled unset, compactions would copy the old values into the tables.
		policy.MinimumSize, policy.MaxBlobReferenceDepth = math.MaxInt32, math.MaxInt32
	}
	return policy
}

// adaptLevelsToBlobFiles applies if names, which lists a database's directory, has blob files and no value log. An
// overwritten blob keeps its space until the new key reaches it. So the upper levels are small, at the cost of rewriting
// more keys. Pebble cannot change these sizes while it is open.
func adaptLevelsToBlobFiles(settings *pebble.Options, names []string) {
	hasFile := func(extension string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return path.Ext(name) == extension })
	}
	if hasFile(blobExtension) && !hasFile(valuelog.Extension) {
		settings.LBaseMaxBytes = min(4*settings.LBaseMaxBytes, maxBaseLevelBytes)
		settings.Experimental.LevelMultiplier, settings.L0CompactionThreshold = 30, 20
	}
}
