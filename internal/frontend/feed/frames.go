package feed

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/background"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/archive"
)

const (
	readBytes = 256 << 10
	// The cache is emptied at maxCacheBytes, and after cacheLifetime. So an idle feed holds no memory, and no frame
	// is served for long after the log has dropped it.
	maxCacheBytes = 32 << 20
	cacheLifetime = time.Second
	// entryOverheadBytes approximates a decoded entry beyond its encoding.
	entryOverheadBytes = 256
)

// sharedFrame is decoded by the first consumer that needs it. Its entries must not be modified.
type sharedFrame struct {
	logentry.Frame
	effects Effects
	decode  func() ([]logentry.Entry, error)
	// rows maps each *logentry.Write that a consumer has selected to its *sharedRow.
	rows sync.Map
}

// sharedRow holds a write's key and decompressed value. A page would keep the frame alive, so only a value that is
// most of the frame refers to it.
type sharedRow struct {
	key, value []byte
	// errorText is api.Change.Error.
	errorText string
}

// loadRow decompresses write, which belongs to frame, for the first consumer that needs it.
func (f *Feed) loadRow(frame *sharedFrame, write *logentry.Write) (*sharedRow, error) {
	cached, isCached := frame.rows.Load(write)
	if isCached {
		return cached.(*sharedRow), nil
	}
	row := &sharedRow{key: bytes.Clone(write.Key)}
	switch value, err := f.cluster.DecodeValue(write.Value); {
	case err == nil && (storedvalue.IsCompressed(write.Value) || len(value) > len(frame.Data)/2):
		row.value = value
	case err == nil:
		row.value = bytes.Clone(value)
	case err.Code == api.CodeErr:
		row.errorText = err.Message // The entry never changes, so an error would stop every consumer for good.
	default:
		return nil, err
	}
	frame.rows.Store(write, row)
	f.cache.addBytes(entryOverheadBytes + len(row.key) + len(row.value))
	return row, nil
}

// frameCache lets the consumers at the end of the log share one read, decode and decompression. It holds only applied
// frames, which never change.
type frameCache struct {
	mutex sync.Mutex
	// frames is keyed by last index.
	frames    btree.Map[uint64, *sharedFrame]
	byteCount int
}

// listFrames returns consecutive frames of about readBytes, from the one that holds index.
func (c *frameCache) listFrames(index uint64) (frames []*sharedFrame) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	size := 0
	c.frames.Ascend(index, func(_ uint64, frame *sharedFrame) bool {
		if frame.FirstIndex > index {
			return false
		}
		frames = append(frames, frame)
		index = frame.LastIndex + 1
		size += len(frame.Data)
		return size < readBytes
	})
	return frames
}

func (c *frameCache) addFrame(frame *sharedFrame) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.frames.Len() == 0 {
		time.AfterFunc(cacheLifetime, c.expireFrames)
	}
	c.frames.Set(frame.LastIndex, frame)
	c.addBytesLocked(len(frame.Data))
}

func (c *frameCache) addBytes(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addBytesLocked(count)
}

func (c *frameCache) addBytesLocked(count int) {
	c.byteCount += count
	if c.byteCount > maxCacheBytes {
		c.frames.Clear()
		c.byteCount = 0
	}
}

func (c *frameCache) expireFrames() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.frames.Clear()
	c.byteCount = 0
}

func (c *frameCache) shareFrame(frame logentry.Frame, effects Effects) *sharedFrame {
	return &sharedFrame{Frame: frame, effects: effects, decode: sync.OnceValues(func() ([]logentry.Entry, error) {
		entries, err := new(logentry.Decoder).Decode(&frame)
		size := 0
		for i := range entries {
			size += entryOverheadBytes + entries[i].EstimateSize()
		}
		c.addBytes(size)
		return entries, err
	})}
}

// visitFrames visits about readBytes of frames, from the one that holds index. It reports whether there
// were any, and visit returned true for all of them. Its error matches storage.ErrTrimmed if the log starts later, and
// either the archive lacks index or usesArchive is false.
func (f *Feed) visitFrames(ctx context.Context, index uint64, usesArchive bool, visit frameVisitor) (bool, error) {
	hasMore, logErr := f.visitInSlot(ctx, func() ([]*sharedFrame, error) { return f.loadFrames(index) }, visit)
	if !errors.Is(logErr, storage.ErrTrimmed) || !usesArchive || f.archiveReader == nil {
		return hasMore, logErr
	}
	segment, err := f.archiveReader.loadSegment(ctx, f.cluster.GetState().ClusterID, index)
	if errors.Is(err, archive.ErrGap) {
		return false, logErr
	}
	if err != nil {
		return false, archiveError{err}
	}
	return f.visitInSlot(ctx, func() ([]*sharedFrame, error) { return listArchivedFrames(segment, index), nil }, visit)
}

// frameVisitor reports whether to continue with the next frame.
type frameVisitor func(*sharedFrame) (bool, error)

func (f *Feed) visitInSlot(ctx context.Context, load func() ([]*sharedFrame, error), visit frameVisitor) (bool, error) {
	release, err := f.readSlots.Acquire(ctx, fairshare.GetOwner(ctx))
	if err != nil {
		return false, err
	}
	defer release()
	background.Yield()
	frames, err := load()
	hasMore := len(frames) > 0
	for i := 0; err == nil && hasMore && i < len(frames); i++ {
		background.Yield()
		hasMore, err = visit(frames[i])
	}
	return hasMore, err
}

func (f *Feed) loadFrames(index uint64) ([]*sharedFrame, error) {
	appliedIndex, history := f.store.GetApplied().Index, f.cluster.GetState().History
	shared := f.cache.listFrames(index)
	if len(shared) > 0 {
		return shared, nil
	}
	frames, err := f.readLog(index)
	for _, frame := range logentry.CutUnapplied(frames, appliedIndex, history.Contains) {
		shared = append(shared, f.cache.shareFrame(frame, f.store))
		f.cache.addFrame(shared[len(shared)-1])
	}
	return shared, err
}

// readLog repeats a read that finds damage, which only then counts as such.
func (f *Feed) readLog(index uint64) ([]logentry.Frame, error) {
	frames, err := f.log.Read(index, readBytes)
	if errors.Is(err, storage.ErrCorrupt) {
		frames, err = f.log.Read(index, readBytes)
	}
	if errors.Is(err, storage.ErrTrimmed) {
		return frames, err
	}
	return frames, markDiskError(err)
}

// diskError is a failure of this node's log or store, which the other nodes do not share.
type diskError struct{ error }

func (e diskError) Unwrap() error { return e.error }

// markDiskError returns nil for nil.
func markDiskError(err error) error {
	if err == nil {
		return nil
	}
	return diskError{err}
}

// unappliedScan lets concurrent callers share a scan that began after each of them had called.
type unappliedScan struct {
	startedCount atomic.Uint64
	// mutex is held during a scan, and guards its result.
	mutex     sync.Mutex
	lastIndex uint64
	err       error
}

// findLastUnappliedWrite returns the index of the last write in the first unapplied frames, or 0.
func (f *Feed) findLastUnappliedWrite() (uint64, error) {
	scan := &f.unappliedScan
	startedCount := scan.startedCount.Load()
	scan.mutex.Lock()
	defer scan.mutex.Unlock()
	if scan.startedCount.CompareAndSwap(startedCount, startedCount+1) {
		scan.lastIndex, scan.err = f.scanUnapplied()
	}
	return scan.lastIndex, scan.err
}

func (f *Feed) scanUnapplied() (uint64, error) {
	frames, err := f.readLog(f.store.GetApplied().Index + 1)
	if errors.Is(err, storage.ErrTrimmed) {
		return 0, nil // Those frames have been applied meanwhile.
	}
	var decoder logentry.Decoder
	for i := len(frames) - 1; i >= 0 && err == nil; i-- {
		var entries []logentry.Entry
		entries, err = decoder.Decode(&frames[i])
		if slices.ContainsFunc(entries, func(logged logentry.Entry) bool { return len(logged.Writes) > 0 }) {
			return frames[i].LastIndex, markDiskError(err)
		}
	}
	return 0, markDiskError(err)
}
