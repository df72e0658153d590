package kvstore

import (
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/tervola/quorate/internal/base/batchthread"
	"github.com/tervola/quorate/internal/storage/diskio"
)

// Pebble proves a key absent by consulting every level, and reads a block of the last one. rowFilter proves most such
// keys absent with one word of memory. It is not stored: a background scan of Pebble's keys builds it, and every drain
// adds its keys. It is built again when it has twice its first keys and is full, which also forgets the deleted ones.
// Beyond maxBytes, only its false positives grow. See journal/store-row-filter.md.

const (
	// Pebble's tables take 30 to 90 bytes per row, beside the blob files. So a new filter has at least 120 bits per key
	// while it is small, which saves scans, and at least 20 until it reaches maxBytes.
	tableBytesPerSmallFilterByte = 2
	tableBytesPerLargeFilterByte = 12
	// The smallest filter has one part in filterSizeRange of smallBytes.
	filterSizeRange = 64
	// filterScanKeyCount keys are read with one iterator, which keeps obsolete files from being deleted.
	filterScanKeyCount = 16 << 10
	// The first scan has one goroutine for each processorsPerScanner processors.
	processorsPerScanner = 4
)

// rowFilter has no false negatives for the rows that are in Pebble and that no record of the write buffer hides.
type rowFilter struct {
	base                 *pebbleDatabase
	smallBytes, maxBytes int
	// scannerCount key ranges are read in parallel while there is no filter.
	scannerCount int
	// complete is nil until a scan has ended.
	complete atomic.Pointer[keyFilter]

	// commitMutex is held from the addition of a batch's keys until Pebble has committed it, and to change the filters.
	// So a key is either added to partial, or is in Pebble before the scan begins.
	commitMutex sync.Mutex
	// partial is the filter of the scan in progress, or nil.
	partial *keyFilter

	// buildRequests has room for one request, which every drain sends. It starts a scan if the filter is missing
	// or full.
	buildRequests chan struct{}
	// rebuildKeyCount is the keyCount at which complete is replaced. Only buildOnRequest uses it.
	rebuildKeyCount int64
}

func newRowFilter(base *pebbleDatabase, options Options) *rowFilter {
	return &rowFilter{
		base: base, smallBytes: int(options.RowCacheBytes / 4), maxBytes: int(options.MemoryBytes / 16),
		buildRequests: make(chan struct{}, 1), scannerCount: max(runtime.GOMAXPROCS(0)/processorsPerScanner, 1),
	}
}

// chooseSize returns the bytes of a new filter, for tables of tableBytes.
func (f *rowFilter) chooseSize(tableBytes int) int {
	smallBytes := min(max(tableBytes/tableBytesPerSmallFilterByte, f.smallBytes/filterSizeRange), f.smallBytes)
	return min(max(smallBytes, tableBytes/tableBytesPerLargeFilterByte), f.maxBytes)
}

// mayContain reports whether Pebble may hold the row whose key has hash.
func (f *rowFilter) mayContain(hash uint64) bool {
	complete := f.complete.Load()
	return complete == nil || complete.mayContain(hash)
}

// addKeys requires commitMutex.
func (f *rowFilter) addKeys(hashes []uint64) {
	for _, filter := range [...]*keyFilter{f.complete.Load(), f.partial} {
		if filter != nil {
			filter.addKeys(hashes)
		}
	}
}

// buildOnRequest returns once closing is closed.
func (f *rowFilter) buildOnRequest(closing <-chan struct{}) {
	for {
		select {
		case <-closing:
			return
		case <-f.buildRequests:
		}
		if complete := f.complete.Load(); complete != nil && complete.keyCount.Load() < f.rebuildKeyCount {
			continue
		}
		err := f.buildFilter(closing)
		if err != nil && !errors.Is(err, ErrClosed) {
			f.base.logger.Warn("cannot build the store's filter of row keys", "error", err)
		}
	}
}

// buildFilter replaces the complete filter. If the scan fails, it leaves none.
func (f *rowFilter) buildFilter(closing <-chan struct{}) error {
	tableBytes := int(f.base.db.Metrics().Total().TablesSize)
	byteCount := f.chooseSize(tableBytes)
	built := newKeyFilter(byteCount)
	f.setFilters(f.complete.Load(), built)
	err := f.scanKeys(built, closing)
	if err != nil {
		f.setFilters(nil, nil)
		return err
	}
	f.rebuildKeyCount = max(2*built.keyCount.Load(), int64(byteCount))
	f.setFilters(built, nil)
	return nil
}

func (f *rowFilter) setFilters(complete, partial *keyFilter) {
	f.commitMutex.Lock()
	defer f.commitMutex.Unlock()
	f.complete.Store(complete)
	f.partial = partial
}

// scanKeys adds the key of every row that Pebble holds throughout the call, within the budget for background I/O.
func (f *rowFilter) scanKeys(target *keyFilter, closing <-chan struct{}) error {
	task, rows := diskio.Task{Budget: f.base.fs.budget}, newPrefixSpan(prefixRow)
	if f.complete.Load() != nil {
		return f.scanRange(target, rows, task, closing)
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
			return f.scanRange(target, span{lower: bounds[i], upper: bounds[i+1]}, task, closing)
		})
	}
	return scanners.Wait()
}

func (f *rowFilter) scanRange(
	target *keyFilter, remaining span, task diskio.Task, closing <-chan struct{},
) (err error) {
	for err == nil && remaining.lower != nil {
		select {
		case <-closing:
			return ErrClosed
		default:
		}
		err = task.RunStep(func() (err error) {
			remaining.lower, err = f.scanPage(target, remaining)
			return err
		})
	}
	return err
}

// scanPage adds the first filterScanKeyCount of keys, and returns where to continue, or nil. It loads no value.
func (f *rowFilter) scanPage(target *keyFilter, keys span) (next []byte, err error) {
	var hashes []uint64
	options := &pebble.IterOptions{LowerBound: keys.lower, UpperBound: keys.upper}
	err = f.base.iterate(options, pebbleCursor{order: ascending, omitsValues: true}, func(key, _ []byte) error {
		hashes = append(hashes, hashKey(key))
		if len(hashes) < filterScanKeyCount {
			return nil
		}
		next = getSuccessor(key)
		return errStopScan
	})
	for part := range slices.Chunk(hashes, prefetchCount) {
		target.addKeys(part)
	}
	return next, err
}
