package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/control/filedisk"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/datadir"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/kvstore"
	"github.com/tervola/quorate/internal/storage/wal"
)

// survivor is the data directory of a stopped node.
type survivor struct {
	*control.DiskInfo
	// stateEpoch is the last epoch whose election the control records have. See completeHistory.
	stateEpoch   uint64
	directory    *datadir.Directory
	storeOptions kvstore.Options
	// changesLog says that the recovery writes to the log, or to the Origin beside it.
	changesLog bool
	// store and log are nil for a witness. logState has the headers above the store's applied position.
	store    *kvstore.Store
	log      storage.Log
	logState storage.LogState
	setAside []*setAsideFiles
	// interrupted is nil unless the directory is the holder of an unfinished recovery in place.
	interrupted *datadir.Recovery
	closers     []io.Closer
}

func (s *survivor) openFiles(path string) error {
	// Opening would create what is missing.
	if _, err := os.Stat(filepath.Dir(datadir.GetControlPath(path))); err != nil {
		return fmt.Errorf("not a data directory: %w", err)
	}
	directory, err := datadir.Lock(path)
	if err != nil {
		return err
	}
	s.directory = directory
	s.closers = append(s.closers, directory, ownerRestorer(path))
	rejected, err := directory.ListRejected()
	if err == nil {
		s.DiskInfo, err = findControlRecords(directory, rejected)
	}
	if err == nil && len(s.State.History) > 0 {
		s.stateEpoch = s.State.History[len(s.State.History)-1].Epoch
	}
	if err == nil && s.changesLog {
		err = directory.DetachLog()
	}
	if err == nil {
		err = s.inspectSetAside(rejected)
	}
	if err == nil {
		s.interrupted, err = directory.ReadRecovery()
	}
	if err != nil || !directory.HasData() {
		return err
	}
	if s.interrupted != nil && s.interrupted.ClusterID != s.State.ClusterID {
		s.interrupted = nil // Only the mark was left to remove.
	}
	if err := s.openData(path); err != nil {
		return err
	}
	return s.extendLog()
}

// findControlRecords also reads damaged records, and those that a node has set aside without being able to rejoin,
// or to join the cluster of a recovery in place.
func findControlRecords(directory *datadir.Directory, setAside []datadir.Rejected) (*control.DiskInfo, error) {
	if info := filedisk.ReadDamaged(datadir.GetControlPath(directory.Path)); info != nil && info.State != nil {
		return info, nil
	}
	origin, originErr := directory.ReadOrigin()
	for _, rejected := range slices.Backward(setAside) {
		info := filedisk.ReadDamaged(rejected.GetControlPath())
		if info != nil && info.State != nil && (info.Membership.ClusterID == origin.ClusterID || rejected.Reason.IsClusterChange) {
			info.Incarnation = 0 // The files may lack what that incarnation confirmed.
			return info, nil
		}
	}
	return nil, cmp.Or(originErr, errors.New("the node has not joined a cluster, or its control records are unreadable"))
}

func (s *survivor) openData(path string) (err error) {
	if s.store, err = kvstore.Open(datadir.GetStorePath(path), s.storeOptions); err != nil {
		return err
	}
	s.closers = append(s.closers, s.store)
	log, err := wal.Open(datadir.GetLogPath(path), wal.Options{})
	if err != nil {
		return err
	}
	s.log = log
	s.closers = append(s.closers, log)
	s.logState, err = log.LoadState(s.store.GetApplied().Index)
	if err != nil {
		return err
	}
	if s.hasMergeFrames() {
		return s.completeHistory(s.interrupted.Position)
	}
	return s.completeHistory(s.logState.Last)
}

// completeHistory adds the epoch of last to the history, if the control file that recorded its election is lost.
// An intact node never has an entry of an epoch that is later than its history.
func (s *survivor) completeHistory(last api.Position) error {
	state := s.State
	if last.Epoch == 0 || (len(state.History) > 0 && last.Epoch <= state.History[len(state.History)-1].Epoch) {
		return nil
	}
	whole, err := s.log.LoadState(0)
	firstIndex := whole.Base.Index // The best bound, if the epoch's first frame has been trimmed.
	if whole.Base.Epoch < last.Epoch && err == nil {
		offset := slices.IndexFunc(whole.Headers, func(header logentry.Header) bool { return header.Epoch == last.Epoch })
		firstIndex = whole.Headers[offset].FirstIndex
	}
	start := metadata.EpochStart{Epoch: last.Epoch, FirstIndex: firstIndex, Leader: s.Self}
	state.Epoch, state.History = max(state.Epoch, last.Epoch), append(state.History.CutAt(firstIndex-1), start)
	return err
}

// findLogTime returns the time of the log at last, which is not before the store's position.
func (s *survivor) findLogTime(last api.Position) time.Time {
	unixMillis := s.store.GetAppliedMillis()
	for _, header := range s.logState.Headers {
		if header.LastIndex <= last.Index {
			unixMillis = max(unixMillis, header.UnixMillis)
		}
	}
	return time.UnixMilli(unixMillis)
}

func (s *survivor) closeFiles() (err error) {
	for _, closer := range slices.Backward(s.closers) {
		err = errors.Join(err, closer.Close())
	}
	return err
}

// frameRange is the part of a survivor's log or orphan log that ends at last and starts after afterIndex.
type frameRange struct {
	afterIndex uint64
	last       api.Position
	read       func(index uint64, maxBytes int) ([]logentry.Frame, error)
}

// hasMergeFrames reports whether an interrupted recovery in place has extended the log beyond the old cluster's.
func (s *survivor) hasMergeFrames() bool {
	return s.interrupted != nil && s.logState.Last.Epoch == s.interrupted.MergeEpoch
}

// findUnapplied returns the frames that lie in history but not in the store.
func (s *survivor) findUnapplied(history metadata.History) frameRange {
	applied := s.store.GetApplied()
	if s.hasMergeFrames() {
		return frameRange{applied.Index, s.interrupted.Position, s.log.Read}
	}
	frames := frameRange{applied.Index, applied, s.log.Read}
	for _, header := range s.logState.Headers {
		if history.Contains(header.Last()) {
			frames.last = header.Last()
		}
	}
	return frames
}

// findOrphans returns the frames behind fence. A node that never learned of the fence has them in its log, and after a
// repair those beyond a gap in an orphan log.
func (s *survivor) findOrphans(fence *metadata.Fence) frameRange {
	frames := frameRange{fence.AfterIndex, api.Position{Epoch: fence.Epoch, Index: fence.AfterIndex}, s.log.Read}
	for _, header := range s.logState.Headers {
		if header.Epoch == fence.Epoch && frames.last.Less(header.Last()) {
			frames.last = header.Last()
		}
	}
	logEndIndex := frames.last.Index
	for _, end := range s.logState.Orphans {
		if end.Epoch == fence.Epoch && frames.last.Less(end) {
			frames.last = end
			frames.read = func(index uint64, maxBytes int) ([]logentry.Frame, error) {
				if index <= logEndIndex {
					logged, err := s.log.Read(index, maxBytes)
					return slices.DeleteFunc(logged, func(frame logentry.Frame) bool { return frame.Epoch != end.Epoch }), err
				}
				return s.log.ReadOrphans(end.Epoch, index, maxBytes)
			}
		}
	}
	return frames
}

// cutAtGap returns the part of the range before the first index that it lacks. An orphan log can have gaps.
func (r frameRange) cutAtGap() (frameRange, error) {
	for index := r.afterIndex + 1; index <= r.last.Index; {
		frames, err := r.read(index, chunkBytes)
		if err != nil {
			return r, err
		}
		startIndex := index
		for i := 0; i < len(frames) && frames[i].FirstIndex == index; i++ {
			index = frames[i].LastIndex + 1
		}
		if index == startIndex {
			r.last.Index = index - 1
		}
	}
	return r, nil
}

// visitFrames calls visit with each frame of the range in order.
func (r frameRange) visitFrames(ctx context.Context, visit func(*logentry.Frame) error) error {
	for index := r.afterIndex + 1; index <= r.last.Index; {
		frames, err := r.read(index, chunkBytes)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if len(frames) == 0 || frames[0].FirstIndex != index {
			return fmt.Errorf("%w: the log that ends at %s lacks index %d", storage.ErrCorrupt, r.last, index)
		}
		for i := 0; i < len(frames) && index <= r.last.Index; i++ {
			if err := visit(&frames[i]); err != nil {
				return err
			}
			index = frames[i].LastIndex + 1
		}
	}
	return nil
}
