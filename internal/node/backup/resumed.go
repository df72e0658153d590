package backup

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage/archive"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

// A suspended write's receipt names its original position, and a snapshot at a later position includes it. So a restore
// to a position looks beyond it for the copies of the writes that are suspended there, and applies them as Recover
// does.

// maxSuspension exceeds the longest abort timeout. It ends the search for a write that the backup may have aborted.
const maxSuspension = 5 * time.Minute

// resolveSuspended replaces the spans of the backup's suspended writes, in result.Losses, with those of the writes that
// the restore leaves undecided.
func (r *replay) resolveSuspended(ctx context.Context, result *Result) error {
	snapshot, err := r.data.OpenSnapshot()
	if err != nil {
		return err
	}
	suspended, err := describeSuspended(snapshot)
	if err := errors.Join(err, snapshot.Close()); err != nil {
		return err
	}
	spans := slices.Concat(result.Losses, suspended.listLosses(result.Position.Epoch))
	if r.point.Position != nil {
		if err := r.commitResumed(ctx, result, spans); err != nil {
			return err
		}
	}
	result.Losses = nil
	for _, span := range spans {
		if err := result.addUncommittedSpan(r.data, span, r.isAborted); err != nil {
			return err
		}
	}
	return r.data.DiscardIntents()
}

// commitResumed applies the later copies of the writes in spans. Those behind damage or a gap remain losses.
func (r *replay) commitResumed(ctx context.Context, result *Result, spans []metadata.Loss) error {
	position, deadline := result.Position, r.getLogTime().Add(maxSuspension)
	isUndecided := map[uint64]bool{}
	for _, span := range spans {
		indexes, err := listUncommitted(r.data, span, r.isAborted)
		if err != nil {
			return err
		}
		for i := 0; i < len(indexes) && span.Epoch == position.Epoch; i++ {
			isUndecided[indexes[i]] = true
		}
	}
	if len(isUndecided) == 0 {
		return nil
	}
	result.logBeforeCopies = r.manifest.Log.Extend(result.State, position, r.data.GetLastWriteIndex)
	result.mergeEpoch = metadata.DrawRestoredEpoch(result.State.Epoch)
	for segment, err := range r.archive.ScanSegments(ctx, result.State.ClusterID, position.Index) {
		if errors.Is(err, archive.ErrGap) || errors.Is(err, archive.ErrDamaged) {
			return nil
		}
		if err == nil {
			err = r.applyResumed(segment, isUndecided, result)
		}
		if err != nil || len(isUndecided) == 0 || segment.GetLastTime().After(deadline) {
			return err
		}
	}
	return nil
}

// applyResumed removes from isUndecided the indexes that segment decides.
func (r *replay) applyResumed(segment *archive.Segment, isUndecided map[uint64]bool, result *Result) error {
	var decoder logentry.Decoder
	for _, frame := range segment.Frames {
		entries, err := decoder.Decode(&frame)
		if err != nil {
			return err
		}
		for offset, logged := range entries {
			index := frame.FirstIndex + uint64(offset)
			if logged.Kind != logentry.KindResumed || !isUndecided[logged.Version.Index] {
				continue
			}
			if _, isSkipped := slices.BinarySearch(segment.Aborted, index); isSkipped {
				continue
			}
			delete(isUndecided, logged.Version.Index)
			copied := result.encodeNextCopy(&entries[offset], r.getLogTime())
			options := kvstore.ReplayOptions{Tables: r.tables}
			options.Superseded = map[uint64][]uint32{copied.FirstIndex: segment.Superseded[index]}
			if err := r.data.Replay([]logentry.Frame{copied}, nil, options); err != nil {
				return err
			}
			if err := result.copies.appendCopy(result.Position, copied); err != nil {
				return err
			}
		}
		for _, index := range frame.Aborted {
			delete(isUndecided, index)
			r.isAborted[index] = true
		}
	}
	return nil
}
