package kvstore

import (
	"bytes"
	"slices"
	"sort"
	"sync"
)

// A scan needs the write buffer in key order, which writes and point reads do not. So a generation is sorted on demand:
// a scan sorts the records that were added since the last scan, and leaves the run for later scans. To bound the number
// of runs, it sorts the records of the latest ones along with its own, so each run covers more than runGrowthFactor
// times as many records as the next. Runs stop growing near maxRunRecordCount. Once a table has been scanned, a
// goroutine of the write buffer sorts its rows as they arrive, and leaves a scan only the last few.

const (
	runGrowthFactor   = 3
	maxRunRecordCount = 128 << 10
	// Until a table is scanned in a generation, that goroutine sorts each record only once, in runs of unscannedRunRecordCount.
	unscannedRunRecordCount = 32 << 10
)

// sortedRange is the run of the records of a section from the end of the previous sortedRange up to endOffset.
type sortedRange struct {
	records   run
	endOffset int
	// abbreviations has the abbreviateKey of what follows commonPrefix in each key. A probe of a key would be two cache misses.
	commonPrefix  []byte
	abbreviations []uint64
}

// newSortedRange sorts records from startOffset on, of which there is at least one.
func newSortedRange(source *arena, records []record, startOffset int) sortedRange {
	sorted := source.sortRecords(records[startOffset:])
	first, last, length := source.getKey(sorted[0]), source.getKey(sorted[len(sorted)-1]), 0
	for length < len(first) && first[length] == last[length] {
		length++
	}
	abbreviations := make([]uint64, 0, len(sorted))
	for chunk := range source.iterateChunks(sorted, false) {
		for _, r := range chunk {
			abbreviations = append(abbreviations, abbreviateKey(source.getKey(r)[length:]))
		}
	}
	return sortedRange{sorted, len(records), bytes.Clone(first[:length]), abbreviations}
}

// sectionOrder is an immutable list of runs, from old to new, that cover the first records of a section.
type sectionOrder []sortedRange

func (o sectionOrder) getRecordCount() int {
	if len(o) == 0 {
		return 0
	}
	return o[len(o)-1].endOffset
}

// extendOrder returns an order of records, which begin with the records of o. It keeps the runs of the first
// keptCount records.
func (o sectionOrder) extendOrder(source *arena, records []record, keptCount int) sectionOrder {
	if o.getRecordCount() == len(records) {
		return o
	}
	for o.getRecordCount() > keptCount {
		earlier := o[:len(o)-1]
		lastCount := o.getRecordCount() - earlier.getRecordCount()
		addedCount := len(records) - o.getRecordCount()
		if lastCount > runGrowthFactor*addedCount || lastCount+addedCount > maxRunRecordCount {
			break
		}
		o = earlier
	}
	return append(slices.Clip(o), newSortedRange(source, records, o.getRecordCount()))
}

// truncateOrder returns the runs that cover no more than recordCount records.
func (o sectionOrder) truncateOrder(recordCount int) sectionOrder {
	for o.getRecordCount() > recordCount {
		o = o[:len(o)-1]
	}
	return o
}

// orderCache holds the longest order of a section that has been computed.
type orderCache struct {
	// mutex is held while a scan sorts, so that concurrent scans share the result.
	mutex sync.Mutex
	order sectionOrder
	// sealedCount is 0 or the end of a run. Only mergeRuns replaces the runs up to there.
	sealedCount int
	isScanned   bool
}

// getOrder returns an order that covers records, which are the first records of the section. Its last run may cover later
// ones too, so that no state needs a run of its own.
func (c *orderCache) getOrder(source *arena, records []record) sectionOrder {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isScanned = true
	if c.order.getRecordCount() < len(records) {
		c.order = c.order.extendOrder(source, records, c.sealedCount)
	}
	order := c.order.truncateOrder(len(records))
	if order.getRecordCount() < len(records) {
		order = c.order[:len(order)+1]
	}
	return order
}

// mergeRuns sorts the records since its last call into one run, and holds no lock during the longer sorts. getRecords
// returns the section's current records. It must not run concurrently with itself.
func (c *orderCache) mergeRuns(source *arena, getRecords func() []record) {
	c.mutex.Lock()
	records, isScanned := getRecords(), c.isScanned
	if !isScanned && len(records)-c.sealedCount < unscannedRunRecordCount {
		c.mutex.Unlock()
		return
	}
	sealed := c.order.truncateOrder(c.sealedCount)
	c.order = c.order.extendOrder(source, records, len(records))
	c.sealedCount = len(records)
	replacedCount := len(c.order)
	c.mutex.Unlock()
	if !isScanned {
		return
	}

	merged := sealed.extendOrder(source, records, 0)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.order = slices.Concat(merged, c.order[replacedCount:])
}

// selectSpan returns the records that are in keys.
func (s *sortedRange) selectSpan(source *arena, keys span) run {
	start := s.findOffset(source, keys.lower)
	return s.records[start:max(start, s.findOffset(source, keys.upper))]
}

// findOffset returns the offset of the first record at or above key.
func (s *sortedRange) findOffset(source *arena, key []byte) int {
	rest, hasPrefix := bytes.CutPrefix(key, s.commonPrefix)
	if !hasPrefix && bytes.Compare(key, s.commonPrefix) < 0 {
		return 0
	} else if !hasPrefix {
		return len(s.records)
	}
	abbreviation := abbreviateKey(rest)
	start, isFound := slices.BinarySearch(s.abbreviations, abbreviation)
	if !isFound || len(rest) <= abbreviatedBytes {
		return start
	}
	count := sort.Search(len(s.records)-start, func(i int) bool {
		return s.abbreviations[start+i] > abbreviation || bytes.Compare(source.getKey(s.records[start+i]), key) >= 0
	})
	return start + count
}
