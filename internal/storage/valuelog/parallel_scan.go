package valuelog

import (
	"cmp"
	"errors"
	"slices"
	"sync"
)

// A scan spends three quarters of its time on its records, mostly in the kernel. A scan whose result depends on the order of
// the rows cannot be split into key ranges. So it splits each batch by ID instead, which keeps a sorted run, and its slot in
// the scan cache, with one goroutine. See journal/large-maintenance.md.

// parallelScan is the memory of one call of ScanRecordsInParallel.
type parallelScan struct {
	// sorted has the lookups of a call in order of their IDs, and offsets their offsets in the call.
	sorted  []Lookup
	offsets []int
	// values has an element for each lookup of the call. It is nil if the record does not exist.
	values [][]byte
	// buffers and errs have an element for each goroutine.
	buffers [][]byte
	errs    []error
}

var parallelScanPool = sync.Pool{New: func() any { return new(parallelScan) }}

// ScanRecordsInParallel is ScanRecords on goroutineCount goroutines, which must be positive. It holds all values at once,
// and visits none if a read fails.
func (l *Log) ScanRecordsInParallel(goroutineCount int, lookups []Lookup, visit func(offset int, value []byte) error) error {
	s := parallelScanPool.Get().(*parallelScan)
	defer parallelScanPool.Put(s)
	s.buffers, s.errs = slices.Grow(s.buffers[:0], goroutineCount)[:goroutineCount], make([]error, goroutineCount)
	s.sorted, s.offsets, s.values = s.sorted[:0], s.offsets[:0], s.values[:0]
	for offset := range lookups {
		s.offsets, s.values = append(s.offsets, offset), append(s.values, nil)
	}
	slices.SortFunc(s.offsets, func(a, b int) int { return cmp.Compare(lookups[a].ID, lookups[b].ID) })
	for _, offset := range s.offsets {
		s.sorted = append(s.sorted, lookups[offset])
	}
	var readers sync.WaitGroup
	for partIndex := 1; partIndex < goroutineCount; partIndex++ {
		readers.Go(func() { s.readPart(l, partIndex) })
	}
	s.readPart(l, 0)
	readers.Wait()
	err := errors.Join(s.errs...)
	for offset, value := range s.values {
		if err == nil && value != nil {
			err = visit(offset, value)
		}
	}
	return err
}

func (s *parallelScan) readPart(l *Log, partIndex int) {
	start, end := len(s.sorted)*partIndex/len(s.buffers), len(s.sorted)*(partIndex+1)/len(s.buffers)
	buffer := slices.Grow(s.buffers[partIndex][:0], 1) // An empty value must not be nil.
	s.errs[partIndex] = l.ScanRecords(s.sorted[start:end], func(offset int, value []byte) error {
		buffer = append(buffer, value...)
		s.values[s.offsets[start+offset]] = buffer[len(buffer)-len(value):]
		return nil
	})
	s.buffers[partIndex] = buffer
}
