package kvstore

import (
	"bytes"
	"slices"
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
)

// sortedRange is the run of the records of a section from the end of the previous sortedRange up to endOffset.
type sortedRange struct {
	records   run
	endOffset int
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
	return append(slices.Clip(o), sortedRange{source.sortRecords(records[o.getRecordCount():]), len(records)})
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
}

// getOrder returns an order that covers records, which are the first records of the section. Its last run may cover later
// ones too, so that no state needs a run of its own.
func (c *orderCache) getOrder(source *arena, records []record) sectionOrder {
	c.mutex.Lock()
	defer c.mutex.Unlock()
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
	records := getRecords()
	sealed := c.order.truncateOrder(c.sealedCount)
	c.order = c.order.extendOrder(source, records, len(records))
	c.sealedCount = len(records)
	replacedCount := len(c.order)
	c.mutex.Unlock()

	merged := sealed.extendOrder(source, records, 0)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.order = slices.Concat(merged, c.order[replacedCount:])
}

// selectSpan returns the records of a run that are in keys.
func (a *arena) selectSpan(records run, keys span) run {
	compareKey := func(r record, key []byte) int { return bytes.Compare(a.getKey(r), key) }
	start, _ := slices.BinarySearchFunc(records, keys.lower, compareKey)
	// Most spans have few records of a run, and each probe of a distant key is a cache miss.
	maxCount := 0
	for start+maxCount < len(records) && compareKey(records[start+maxCount], keys.upper) < 0 {
		maxCount = 4*maxCount + 1
	}
	count, _ := slices.BinarySearchFunc(records[start:min(start+maxCount, len(records))], keys.upper, compareKey)
	return records[start : start+count]
}
