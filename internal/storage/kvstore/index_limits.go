package kvstore

// indexLimits divides Options.IndexBytes among the structures that grow with the rows, so that all reach their limits at
// about the same size of the store. None has to be complete: beyond its limit, it only makes some operation slower.
// See journal/memory-budget.md.
type indexLimits struct {
	// Beyond tableBytes, the oldest records have no slot in the record index, and a read of one asks Pebble.
	tableBytes int64
	// Beyond filterBytes, more reads of absent keys ask Pebble. There are two filters while one is built again.
	filterBytes int64
	// Beyond blockIndexBytes, a read of the value log also reads a part of its file's index.
	blockIndexBytes int64
	// Beyond censusBytes, a collection keeps more garbage until the next one.
	censusBytes int64
	// Beyond scanCacheBytes, a scan in key order reads a block for each row.
	scanCacheBytes int64
}

// IndexBytesPerRow is the sum of the shares below, for rows that take about 400 bytes and half of that in garbage.
const IndexBytesPerRow = 13.5

func divideIndexBytes(indexBytes int64) indexLimits {
	getShare := func(bytesPerRow float64) int64 { return int64(float64(indexBytes) * bytesPerRow / IndexBytesPerRow) }
	return indexLimits{
		tableBytes: getShare(8.35), filterBytes: getShare(1.4), blockIndexBytes: getShare(1.1),
		censusBytes: getShare(1), scanCacheBytes: getShare(0.25),
	}
}
