package kvstore

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tervola/quorate/internal/base/batchthread"
	"github.com/tervola/quorate/internal/storage/diskio"
	"github.com/tervola/quorate/internal/storage/valuelog"
)

// Pebble proves a key absent by consulting every level, and reads a block of the last one. rowFilter proves most such
// keys absent with one word of memory. It is not stored: a background scan of Pebble's keys builds it, and every drain
// adds its keys. It is built again when it has twice its first keys and is full, which also forgets the deleted ones.
// Beyond maxBytes, only its false positives grow. The same scan fills the record index. See journal/store-row-filter.md.

const (
	// Pebble's tables take 30 to 90 bytes per row, beside the blob files. So a new filter has at least 120 bits per key
	// while it is small, which saves scans, and at least 20 until it reaches maxBytes.
	tableBytesPerSmallFilterByte = 2
	tableBytesPerLargeFilterByte = 12
	// The smallest filter has one part in filterSizeRange of smallBytes.
	filterSizeRange = 64
	// A filter with bytesPerKeptKey for each of its keys has hardly any false positives.
	bytesPerKeptKey = 4
	// The first scan has one goroutine for each processorsPerScanner processors. A replica needs less than the rest.
	processorsPerScanner = 2
)

// rowFilter has no false negatives for the rows that are in Pebble and that no record of the write buffer hides.
type rowFilter struct {
	base                 *pebbleDatabase
	log                  *valuelog.Log
	records              recordIndex
	smallBytes, maxBytes int
	unfiltered           unfilteredTables
	canAllocate          func(byteCount int64) bool
	// scannerCount key ranges are read in parallel while there is no filter.
	scannerCount int
	// complete is nil until a scan has ended.
	complete atomic.Pointer[keyFilter]
	// hasScanEnded is also set by a scan that fails.
	hasScanEnded atomic.Bool

	// commitMutex is held from the addition of a batch's keys until Pebble has committed it, and to change the filters.
	// So a key is either added to partial, or is in Pebble before the scan begins. A scan holds it for reading
	// while it adds a page to the record index, which must get no pointer that a drain has replaced.
	commitMutex sync.RWMutex
	// partial is the filter of the scan in progress, or nil.
	partial *keyFilter

	// buildRequests has room for one request, which every drain sends. It starts a scan if the filter is missing
	// or full.
	buildRequests chan struct{}
	// rebuildKeyCount is the keyCount at which complete is replaced. Only buildOnRequest uses it.
	rebuildKeyCount int64
}

func newRowFilter(base *pebbleDatabase, log *valuelog.Log, options Options) *rowFilter {
	limits := divideIndexBytes(options.IndexBytes)
	return &rowFilter{
		base: base, smallBytes: int(min(options.RowCacheBytes, DefaultRowCacheBytes) / 4),
		maxBytes: int(limits.filterBytes), canAllocate: options.CanAllocate,
		log: log, records: recordIndex{maxBucketCount: int(limits.tableBytes/cacheLineBytes) + 1},
		unfiltered:    unfilteredTables{listTables: options.ListScannedTables},
		buildRequests: make(chan struct{}, 1), scannerCount: max(runtime.GOMAXPROCS(0)/processorsPerScanner, 1),
	}
}

// chooseSize returns the bytes of a new filter, for tables of tableBytes.
func (f *rowFilter) chooseSize(tableBytes int) int {
	smallBytes := min(max(tableBytes/tableBytesPerSmallFilterByte, f.smallBytes/filterSizeRange), f.smallBytes)
	return min(max(smallBytes, tableBytes/tableBytesPerLargeFilterByte), f.maxBytes)
}

// mayContain reports whether Pebble may hold the row with key, which has hash. It reads unfiltered after the filter.
func (f *rowFilter) mayContain(hash uint64, key []byte) bool {
	complete := f.complete.Load()
	return complete == nil || complete.mayContain(hash) || f.unfiltered.containsRow(key)
}

// addKeys requires commitMutex.
func (f *rowFilter) addKeys(hashes []uint64) {
	for _, filter := range [...]*keyFilter{f.complete.Load(), f.partial} {
		if filter != nil {
			filter.addKeys(hashes)
		}
	}
}

// buildOnRequest returns once ctx ends.
func (f *rowFilter) buildOnRequest(ctx context.Context) {
	_ = f.log.LoadIndexes(ctx) // The first read of a file loads its index again, and reports the error.
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.buildRequests:
		}
		table := f.newLargerTable()
		if complete := f.complete.Load(); table == nil && complete != nil && complete.keyCount.Load() < f.rebuildKeyCount {
			continue
		}
		err := f.buildFilter(ctx, table)
		if err != nil && !errors.Is(err, ErrClosed) {
			f.base.logger.Warn("cannot build the store's filter of row keys", "error", err)
		}
	}
}

// newLargerTable returns nil if the record index has room, or the process has none.
func (f *rowFilter) newLargerTable() *recordTable {
	recordCount := f.log.GetTotals().RecordCount
	if !f.records.needsGrowth(recordCount) {
		return nil
	}
	bucketCount := f.records.chooseBucketCount(recordCount)
	if f.canAllocate != nil && !f.canAllocate(int64(bucketCount)*cacheLineBytes) {
		return nil
	}
	return newRecordTable(bucketCount)
}

// buildFilter replaces the complete filter. If the scan fails, it leaves none. table, if set, replaces that of the record
// index.
func (f *rowFilter) buildFilter(ctx context.Context, table *recordTable) error {
	byteCount := f.chooseSize(int(f.base.db.Metrics().Total().TablesSize))
	built := f.complete.Load()
	// The growth of the record index need not replace a filter that is nearly empty, whose new memory would stall other cores.
	if built != nil && 8*len(built.words) >= max(byteCount/2, bytesPerKeptKey*int(built.keyCount.Load())) {
		byteCount = 8 * len(built.words)
	} else {
		built = newKeyFilter(byteCount)
	}
	f.commitMutex.Lock()
	if f.partial = built; table != nil {
		f.records.beginFill(table)
	}
	f.commitMutex.Unlock()
	err := f.scanKeys(ctx, built, table)
	f.rebuildKeyCount = max(2*built.keyCount.Load(), int64(byteCount))
	if err != nil {
		built = nil
	}
	f.commitMutex.Lock()
	defer f.commitMutex.Unlock()
	f.complete.Store(built)
	f.hasScanEnded.Store(true)
	f.partial = nil
	f.records.endFill()
	return err
}

// scanKeys adds the key of every row that Pebble holds throughout the call, within the budget for background I/O.
// table may be nil.
func (f *rowFilter) scanKeys(ctx context.Context, target *keyFilter, table *recordTable) error {
	scanPage := func(keys span) ([]byte, error) { return f.scanPage(target, table, keys) }
	task, rows := diskio.Task{Budget: f.base.fs.budget}, newPrefixSpan(prefixRow)
	if table != nil {
		task.GetPressure = f.records.getGrowthPressure
	}
	if f.complete.Load() != nil {
		return scanRowPages(ctx, rows, task, scanPage)
	}
	// Until the scan ends, each absent key costs random reads, which load the disk more than the scan does.
	task.GetPressure = func() float64 { return 1 }
	splitKeys, err := f.base.listSplitKeys(rows, f.scannerCount)
	if err != nil {
		return err
	}
	bounds := slices.Concat([][]byte{rows.lower}, splitKeys, [][]byte{rows.upper})
	var scanners errgroup.Group
	for i := range len(bounds) - 1 {
		scanners.Go(func() error {
			batchthread.BindGoroutine()
			return scanRowPages(ctx, span{lower: bounds[i], upper: bounds[i+1]}, task, scanPage)
		})
	}
	return scanners.Wait()
}

func (f *rowFilter) scanPage(target *keyFilter, table *recordTable, keys span) (next []byte, err error) {
	// A page that continues within a table proves that the table exists, so the skips end.
	if f.unfiltered.updateTables(); len(keys.lower) > tablePrefixBytes && f.unfiltered.containsRow(keys.lower) {
		if next = newTableSpan(prefixRow, decodeTable(keys.lower)).upper; !keys.contains(next) {
			return nil, nil
		}
		return next, nil
	}
	if table != nil {
		f.commitMutex.RLock()
		defer f.commitMutex.RUnlock()
	}
	var hashes, separatedHashes, recordIDs []uint64
	addKeys := func() {
		if target.addKeys(hashes); len(recordIDs) > 0 {
			table.setRecords(separatedHashes, recordIDs)
		}
		hashes, separatedHashes, recordIDs = hashes[:0], separatedHashes[:0], recordIDs[:0]
	}
	next, err = f.base.scanRowPage(keys, func(key []byte, pointer rowPointer) {
		if f.unfiltered.containsRow(key) {
			return
		}
		hash := hashKey(key)
		if hashes = append(hashes, hash); table != nil && pointer.id != 0 {
			setBits(&f.records.tables, getTableBit(key))
			separatedHashes, recordIDs = append(separatedHashes, hash), append(recordIDs, pointer.id)
		}
		if len(hashes) == prefetchCount {
			addKeys()
		}
	})
	addKeys()
	return next, err
}
