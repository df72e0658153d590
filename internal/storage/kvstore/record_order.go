package kvstore

import (
	"bytes"
	"slices"
	"sort"
	"sync"
)

// A scan needs the write buffer in key order, which writes and point reads do not. So a generation is sorted on demand:
// a scan sorts the records that were added since the last scan, and leaves the run for later scans. To bound the number
// of runs, it merges the latest ones with its own, so each run covers more than runGrowthFactor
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

// newSortedRange abbreviates sorted, which is not empty.
func newSortedRange(source *arena, sorted run, endOffset int) sortedRange {
	created := sortedRange{
		records: sorted, endOffset: endOffset, abbreviations: make([]uint64, 0, len(sorted)),
		commonPrefix: bytes.Clone(findCommonPrefix(source.getKey(sorted[0]), source.getKey(sorted[len(sorted)-1]))),
	}
	for chunk := range source.iterateChunks(sorted, false) {
		for _, r := range chunk {
			created.abbreviations = append(created.abbreviations, abbreviateKey(source.getKey(r)[len(created.commonPrefix):]))
		}
	}
	return created
}

func findCommonPrefix(left, right []byte) []byte {
	length := 0
	for length < min(len(left), len(right)) && left[length] == right[length] {
		length++
	}
	return left[:length]
}

// mergeRanges returns the range of the records of older and of newer, which follows it. It loads each key once, where a sort
// would load it for each seven bytes that it shares with another.
func mergeRanges(source *arena, older, newer *sortedRange) sortedRange {
	count := len(older.records) + len(newer.records)
	merged := sortedRange{
		records: make(run, 0, count), endOffset: newer.endOffset, abbreviations: make([]uint64, 0, count),
		commonPrefix: findCommonPrefix(older.commonPrefix, newer.commonPrefix),
	}
	olderKeys, newerKeys := keyCursor{source: source, records: older.records}, keyCursor{source: source, records: newer.records}
	for olderKey, newerKey := olderKeys.advance(), newerKeys.advance(); olderKey != nil || newerKey != nil; {
		order := bytes.Compare(olderKey, newerKey)
		if olderKey == nil {
			order = 1
		} else if newerKey == nil {
			order = -1
		}
		taken, key := newerKeys.current, newerKey
		if order < 0 {
			taken, key = olderKeys.current, olderKey
		}
		merged.records = append(merged.records, taken)
		merged.abbreviations = append(merged.abbreviations, abbreviateKey(key[len(merged.commonPrefix):]))
		if order <= 0 {
			olderKey = olderKeys.advance()
		}
		if order >= 0 {
			newerKey = newerKeys.advance()
		}
	}
	return merged
}

// keyCursor reads the keys of records in order, and prefetches the later ones.
type keyCursor struct {
	source     *arena
	records    run
	nextOffset int
	current    record
}

// advance returns the key of the next record, or nil after the last.
func (c *keyCursor) advance() []byte {
	if c.nextOffset == len(c.records) {
		return nil
	}
	if c.nextOffset%prefetchCount == 0 {
		c.source.prefetchKeys(c.records[min(c.nextOffset+prefetchCount, len(c.records)):min(c.nextOffset+2*prefetchCount, len(c.records))])
	}
	c.current = c.records[c.nextOffset]
	c.nextOffset++
	return c.source.getKey(c.current)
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
	return o.appendRange(source, newSortedRange(source, source.sortRecords(records[o.getRecordCount():]), len(records)), keptCount)
}

// appendRange returns o with added, which it merges with the latest runs, except those of the first keptCount records.
func (o sectionOrder) appendRange(source *arena, added sortedRange, keptCount int) sectionOrder {
	for o.getRecordCount() > keptCount {
		earlier := o[:len(o)-1]
		lastCount := o.getRecordCount() - earlier.getRecordCount()
		addedCount := added.endOffset - o.getRecordCount()
		if lastCount > runGrowthFactor*addedCount || lastCount+addedCount > maxRunRecordCount {
			break
		}
		o, added = earlier, mergeRanges(source, &o[len(o)-1], &added)
	}
	return append(slices.Clip(o), added)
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

// mergeRuns makes one run of the records since its last call, and holds no lock during the merges. getRecords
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
	replacedCount, unsealed := len(c.order), c.order[len(sealed):]
	c.mutex.Unlock()
	if !isScanned || len(unsealed) == 0 {
		return
	}

	added := unsealed[len(unsealed)-1]
	for i := len(unsealed) - 2; i >= 0; i-- {
		added = mergeRanges(source, &unsealed[i], &added)
	}
	merged := sealed.appendRange(source, added, 0)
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
