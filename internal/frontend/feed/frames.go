package feed

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/archive"
)

const readBytes = 256 << 10

// loadChunks returns consecutive chunks from the one that holds index, or none if that is not applied. Its error matches
// storage.ErrTrimmed if the log starts later, and either the archive lacks index or usesArchive is false.
func (f *Feed) loadChunks(ctx context.Context, index uint64, usesArchive bool) ([]*chunk, tier, error) {
	loaded, indexTier := f.cache.findChunks(index)
	var err error
	switch {
	case loaded != nil:
	case indexTier == tierLive:
		loaded, err = f.readLiveChunk(index)
	default:
		loaded, err = f.loadInSlot(ctx, func() ([]*chunk, error) { return f.readChunk(index, tierBacklog) })
	}
	if errors.Is(err, storage.ErrTrimmed) && usesArchive && f.archiveReader != nil {
		loaded, err = f.loadArchivedChunk(ctx, index, err)
	}
	return loaded, indexTier, err
}

func (f *Feed) readLiveChunk(index uint64) ([]*chunk, error) {
	f.liveReadMutex.Lock()
	defer f.liveReadMutex.Unlock()
	return f.readChunk(index, tierLive)
}

func (f *Feed) loadInSlot(ctx context.Context, load func() ([]*chunk, error)) ([]*chunk, error) {
	release, err := f.backlogReadSlots.Acquire(ctx, fairshare.GetOwner(ctx))
	if err != nil {
		return nil, err
	}
	defer release()
	return load()
}

// readChunk reads the log, unless another consumer has cached index while this one waited.
func (f *Feed) readChunk(index uint64, indexTier tier) ([]*chunk, error) {
	if cached, _ := f.cache.findChunks(index); cached != nil {
		return cached, nil
	}
	lastIndex, history := min(f.store.GetApplied().Index, f.cache.findGapEnd(index)), f.cluster.GetState().History
	frames, err := f.readLog(index)
	if frames = logentry.CutUnapplied(frames, lastIndex, history.Contains); len(frames) == 0 {
		return nil, err
	}
	read, err := newChunk(frames, f.store, indexTier)
	if err != nil {
		return nil, err
	}
	f.cache.addChunk(read, indexTier)
	return []*chunk{read}, nil
}

// loadArchivedChunk returns logErr if the archive lacks index. The cache does not get the chunk, because position 0:0
// stands for the start of the log.
func (f *Feed) loadArchivedChunk(ctx context.Context, index uint64, logErr error) ([]*chunk, error) {
	segment, err := f.archiveReader.loadSegment(ctx, f.cluster.GetState(), index)
	if errors.Is(err, archive.ErrGap) {
		return nil, logErr
	}
	if err != nil {
		return nil, archiveError{err}
	}
	appliedIndex, state := f.store.GetApplied().Index, f.cluster.GetState()
	frames, err := cutAtFork(listArchivedFrames(segment, index), state.History)
	if err != nil {
		return nil, archiveError{err}
	}
	if frames = logentry.CutUnapplied(frames, appliedIndex, state.History.Contains); len(frames) == 0 || frames[0].LastIndex < index {
		return nil, logErr // The archive has continued with another history.
	}
	var effects Effects = segment
	if segment.ClusterID != state.ClusterID {
		effects = f.store // A recovery commits writes that the former cluster may have aborted afterwards.
	}
	return f.loadInSlot(ctx, func() ([]*chunk, error) {
		read, err := newChunk(frames, effects, tierBacklog)
		if err != nil {
			return nil, err
		}
		return []*chunk{read}, nil
	})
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

// unappliedScan holds the result of the last scan of the unapplied frames. That stays valid until the log gets another frame.
type unappliedScan struct {
	// mutex is held during a scan.
	mutex sync.Mutex
	// logEnd preceded the scan. appliedIndex is where it started, and isComplete says that it reached logEnd.
	logEnd         api.Position
	appliedIndex   uint64
	isComplete     bool
	lastWriteIndex uint64
}

// findLastUnappliedWrite returns the index of the last write in the first unapplied frames. If there is none, the
// result is an applied index.
func (f *Feed) findLastUnappliedWrite() (uint64, error) {
	log, err := f.log.LoadState(math.MaxUint64)
	appliedIndex := f.store.GetApplied().Index
	if err != nil || log.Last.Index <= appliedIndex {
		return 0, markDiskError(err)
	}
	scan := &f.unappliedScan
	scan.mutex.Lock()
	defer scan.mutex.Unlock()
	if !scan.logEnd.Less(log.Last) && scan.logEnd.Epoch == log.Last.Epoch &&
		(scan.isComplete || scan.appliedIndex >= appliedIndex) {
		return min(scan.lastWriteIndex, log.Last.Index), nil
	}
	frames, err := f.readLog(appliedIndex + 1)
	if errors.Is(err, storage.ErrTrimmed) {
		return 0, nil // Those frames have been applied meanwhile.
	}
	if len(frames) == 0 {
		return 0, err
	}
	lastWriteIndex, err := findLastWrite(frames)
	if err == nil {
		scan.logEnd, scan.appliedIndex, scan.lastWriteIndex = log.Last, appliedIndex, lastWriteIndex
		scan.isComplete = frames[len(frames)-1].LastIndex >= log.Last.Index
	}
	return lastWriteIndex, err
}

// findLastWrite returns the last index of the last of frames that has a write, or 0.
func findLastWrite(frames []logentry.Frame) (uint64, error) {
	var decoder logentry.Decoder
	for _, frame := range slices.Backward(frames) {
		entries, err := decoder.Decode(&frame)
		if err != nil || slices.ContainsFunc(entries, func(logged logentry.Entry) bool { return len(logged.Writes) > 0 }) {
			return frame.LastIndex, markDiskError(err)
		}
	}
	return 0, nil
}
