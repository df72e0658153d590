package storage

import (
	"errors"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
)

// ErrNotInMemory ends a MemoryOnly read. The store remains usable.
var ErrNotInMemory = errors.New("the read may need the disk")

// RowRead is one read of Store.GetRows.
type RowRead struct {
	Table   api.TableID
	Key     []byte
	Options storedvalue.ReadOptions
	// Value is the result.
	Value storedvalue.Value
	// IsNotInMemory replaces the result where Store.Get would return ErrNotInMemory.
	IsNotInMemory bool
}

// RangeQuery selects the keys in [Start, End). An empty bound is open.
type RangeQuery struct {
	Table      api.TableID
	Start, End []byte
	Limit      int
	Reverse    bool
	Spilled    bool // As in ReadOptions.
	// StopBytes, if positive, allows the page to end once its keys and decompressed values exceed that size.
	StopBytes int
	// The last SpareCount rows of Limit are read only while they fit StopBytes.
	SpareCount int
	// MaxStepCount, if positive, allows ErrStepLimit once the scan has passed that many keys, including deleted ones.
	MaxStepCount int
	// MaxRowBytes, if positive, keeps the scan from loading a row whose stored size is larger. A page that needs one ends
	// with ErrRowLimit.
	MaxRowBytes int
}

// ErrStepLimit ends a range at RangeQuery.MaxStepCount. The store remains usable.
var ErrStepLimit = errors.New("the range exceeds its step limit")

// ErrRowLimit ends a range at a row above RangeQuery.MaxRowBytes. The store remains usable.
var ErrRowLimit = errors.New("a row of the range exceeds its byte limit")

// ExpiredKey is a key whose expiry time has passed.
type ExpiredKey struct {
	Key     []byte
	Version api.Position
	// ValueBytes is the decompressed size of the row's value.
	ValueBytes int
	// ExpiresAt is in Unix milliseconds.
	ExpiresAt int64
}

// SpilledEntry is a committed logentry.KindWrite entry that cannot be applied yet.
type SpilledEntry struct {
	Position api.Position
	Entry    *logentry.Entry
}

// Intent is an logentry.KindWrite entry that apply has skipped, and that no later entry has decided.
type Intent struct {
	Index uint64
	Entry *logentry.Entry
}

// Store is a node's applied state. Apply, PreviewFrames, Spill and DropSpill are serialized by the caller. Every other
// method may run concurrently with them, and sees each entry entirely or not at all. After a crash the
// store holds a prefix of the applied frames that includes GetFlushedIndex.
type Store interface {
	Checkpointer
	RowReader

	// EstimateFraction returns the part of table's stored bytes that precedes key, from 0 to 1.
	EstimateFraction(table api.TableID, key []byte) (float64, error)
	// GetApplied returns the end of the last applied frame. It does not block.
	GetApplied() api.Position
	// GetAppliedMillis returns the UnixMillis of the last applied frame. It does not block.
	GetAppliedMillis() int64
	// Apply applies whole frames that continue from GetApplied. Entries whose index is in aborted
	// (ascending) change no key and are remembered as aborted.
	Apply(frames []logentry.Frame, aborted []uint64) error
	// PreviewFrames takes committed frames that continue from GetApplied or from its last result, whichever is later, and
	// returns their end. It applies none, but forgets the request IDs that applying them would. It ignores other frames.
	PreviewFrames(frames []logentry.Frame) (previewedIndex uint64, err error)
	// GetFlushedIndex returns the applied index that survives a crash. It is called about once a second.
	GetFlushedIndex() (uint64, error)
	// GetPressure rises from 0 to 1 with the backlog of flushes and compactions. It is below 0.5 while they keep up. At 1,
	// Apply is about to wait for them, or the disk is full. It does not block.
	GetPressure() float64

	// FindSnapshot returns the snapshot of an applied logentry.KindSnapshot entry, or nil if the store lacks it or its
	// lease has ended at unixMillis. It does not block.
	FindSnapshot(id api.SnapshotID, unixMillis int64) Snapshot
	// GetRequest returns the applied or spilled record that decides a request. In order of precedence, that is a
	// committed write or a conflict with its fingerprint, another committed write, a cancellation, another conflict,
	// and the last aborted write. A committed write without a fingerprint has every fingerprint.
	GetRequest(query RequestQuery) (RequestRecord, error)
	// PrefetchRequests starts to load into the CPU's cache what a GetRequest of each of keys reads first. It does not block.
	PrefetchRequests(keys []api.RequestID)
	// GetRequestHorizon accounts for every record that an earlier GetRequest missed by expiry. It does not block.
	GetRequestHorizon() RequestHorizon
	// ScanExpired returns up to limit keys of table with 0 < ExpiresAt <= unixMillis, in order of expiry time.
	// It starts after cursor, which is nil or the next of an earlier call.
	ScanExpired(table api.TableID, cursor []byte, unixMillis int64, limit int) (keys []ExpiredKey, next []byte, err error)
	// IsFenced reports whether the last applied catalog fences table. It does not block.
	IsFenced(table api.TableID) bool
	// IsDropped reports whether table's rows are deleted, or are about to be. It does not block.
	IsDropped(table api.TableID) bool
	// FindIntent reports whether an undecided write changes a key of table in [start, end); an empty end is open.
	// addedCount grows with each such write, before any read sees a later one. It does not wait for the disk.
	FindIntent(table api.TableID, start, end []byte) (isFound bool, addedCount uint64)
	// ListEpochIntents returns epoch's intents in index order. After that epoch, they are those behind its fence.
	ListEpochIntents(epoch uint64) ([]Intent, error)
	// ListAborted returns the applied indexes in [firstIndex, lastIndex] that were aborted or suspended, ascending.
	ListAborted(firstIndex, lastIndex uint64) ([]uint64, error)
	// GetMergedIndex returns the index of the first applied copy of the transaction with version, or 0.
	GetMergedIndex(version api.Position) (uint64, error)
	// GetTombstone returns the version of the last applied delete or logentry.Write.ReplacesCounter of key, since its
	// table has kept tombstones, or zero.
	GetTombstone(table api.TableID, key []byte) (api.Position, error)
	// GetLastMerged returns the highest Version.Index among epoch's applied merged entries, or 0.
	GetLastMerged(epoch uint64) (uint64, error)

	// Spill stores entries, in ascending order above GetApplied, for reads that ask for spilled writes.
	// A spilled write is ignored once its index is applied. None survives a restart or enters a checkpoint.
	Spill(entries []SpilledEntry) error
	// DropSpill discards all spilled entries.
	DropSpill() error
}
