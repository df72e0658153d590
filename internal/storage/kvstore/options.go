package kvstore

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/storage/diskio"
)

// The defaults of Options that a smaller machine must reduce.
const DefaultRowCacheBytes, DefaultWriteBufferBytes = 256 << 20, 256 << 20

// Options configures Open. A zero field selects its default. Sizes are limits: an idle store uses a few MiB.
type Options struct {
	// IndexBytes bounds the structures that grow with the number of rows. The default is 2 GiB.
	IndexBytes int64
	// BlockCacheBytes bounds the cache of decompressed blocks. The default is 512 MiB.
	BlockCacheBytes int64
	// RowCacheBytes bounds the cache of rows, which only point reads fill. The default is 256 MiB.
	RowCacheBytes int64
	// WriteBufferBytes is the amount of writes that is coalesced, sorted and flushed together. Up to three
	// times as much is in memory. The default is 256 MiB.
	WriteBufferBytes int64
	// FlushInterval bounds the age of applied frames that a restart must replay. The default is 10 s.
	FlushInterval time.Duration
	// RequestIDRetention is how long after its first attempt a request may be resent. The default is
	// api.RequestIDRetention.
	RequestIDRetention time.Duration
	// RequestIDMemoryBytes keeps each ID beyond the retention, until the later ones take that much of the index.
	RequestIDMemoryBytes int64
	// MaxRequestFilterBytes, if set, bounds what the index of request IDs allocates at once, until that is a 17th of it.
	MaxRequestFilterBytes int64
	// CanAllocate, if set, reports whether the process has room for a larger record index. Request IDs may have taken it.
	CanAllocate func(byteCount int64) bool
	// RequiresOldFormat, if set, reports whether release 0.4.0 must still be able to open the store. Until the first Apply at
	// which it does not, rows go to Pebble's blob files. From then on they go to the value log, and the older rows follow.
	RequiresOldFormat func() bool
	// ListScannedTables, if set, returns tables whose absent keys are seldom read. They take no room in the filter of row keys.
	ListScannedTables func() []api.TableID
	// MinAppliedIndex is an index that the store is known to have flushed. If it holds less, Open returns
	// storage.ErrCorrupt and deletes no table.
	MinAppliedIndex uint64
	// CancelOpen, once closed, makes Open fail instead of waiting for disk space.
	CancelOpen <-chan struct{}
	// Budget, if set, paces flushes, compactions, deletions, scrubs and checkpoint transfers.
	Budget *diskio.Budget
	// FS is the file system. The default is the operating system's.
	FS vfs.FS
	// Logger receives write stalls and background errors. The default discards them.
	Logger *slog.Logger

	tableDescriptors *tableDescriptors
}

func (o *Options) allowsPointers() bool { return o.RequiresOldFormat == nil || !o.RequiresOldFormat() }

func (o *Options) setDefaults() {
	o.IndexBytes = cmp.Or(o.IndexBytes, 2<<30)
	o.BlockCacheBytes = cmp.Or(o.BlockCacheBytes, 512<<20)
	o.RowCacheBytes = cmp.Or(o.RowCacheBytes, DefaultRowCacheBytes)
	o.WriteBufferBytes = cmp.Or(o.WriteBufferBytes, DefaultWriteBufferBytes)
	o.FlushInterval = cmp.Or(o.FlushInterval, 10*time.Second)
	o.RequestIDRetention = cmp.Or(o.RequestIDRetention, api.RequestIDRetention)
	o.FS = cmp.Or(o.FS, vfs.Default)
	o.tableDescriptors = cmp.Or(o.tableDescriptors, newTableDescriptors(getStoreFileCount()/2)) // The value log gets the rest.
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
}

// Metrics describes the storage engine. Counters start at zero when the store is opened or replaced.
type Metrics struct {
	DiskBytes uint64
	// WrittenBytes counts the bytes that flushes and compactions wrote to files.
	WrittenBytes uint64
	// CompactionDebtBytes estimates the compaction work that is outstanding.
	CompactionDebtBytes uint64
	// ReadAmplification is the number of sorted runs that a read may have to consult.
	ReadAmplification int
	WriteStallCount   uint64
	// UnconvertedBytes estimates the rows of an older format that have yet to move to the value log. It is 0 once none has.
	UnconvertedBytes uint64
	// ValueLogBytes is the part of DiskBytes that is in the value log. LiveValueBytes of it were no garbage at the last of
	// CensusCount censuses.
	ValueLogBytes, LiveValueBytes, CensusCount uint64
	// RequestIndexBytes is the memory used by the index of request IDs.
	RequestIndexBytes uint64
	// RowFilterBytes is the memory of the filter of row keys. It is 0 until the filter is built.
	RowFilterBytes uint64
	// RowFilterKeyCount estimates the keys in that filter, including those deleted since it was built.
	RowFilterKeyCount uint64
	// RecordIndexBytes is the memory of the index of the value log, and IndexedRowCount the number of its rows.
	RecordIndexBytes, IndexedRowCount uint64
	// MaxIndexedRowCount is the number of rows for which Options.IndexBytes has room.
	MaxIndexedRowCount uint64
	// UnindexedReadCount counts the point reads that searched Pebble, because the record index had no slot for their key.
	UnindexedReadCount uint64
	// BlockIndexBytes is the memory of the indexes of the value log's files.
	BlockIndexBytes uint64
}
