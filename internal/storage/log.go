// Package storage declares the blocking disk interfaces of the data plane. State machines call them
// only inside host.Host.Run work, or before they start.
package storage

import (
	"errors"
	"fmt"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
)

var (
	// ErrCorrupt reports damage to durable data.
	ErrCorrupt = errors.New("stored data is corrupt")
	// ErrLogCorrupt is the ErrCorrupt of the log or an orphan log.
	ErrLogCorrupt = fmt.Errorf("%w in the log", ErrCorrupt)
	// ErrDiverged reports committed entries that are not in the cluster's history.
	ErrDiverged = errors.New("the node's history has diverged from the cluster's")
	// ErrDiskFull reports a change that had no effect for lack of space. It may be retried.
	ErrDiskFull = errors.New("disk is full")
	// ErrTrimmed reports a read below the first retained index.
	ErrTrimmed = errors.New("log index is no longer retained")
)

// LogState describes a log's durable contents.
type LogState struct {
	// Base is the position just before the first retained frame; zero for a new log.
	Base api.Position
	// Headers describes, in order, every retained frame that ends after the requested index.
	Headers []logentry.Header
	// Last is the end of the last frame, or Base if there is none.
	Last api.Position
	// Orphans holds the last position of each orphan log, in epoch order.
	Orphans []api.Position
	// TornEpoch, if not 0, says that a recovery has discarded an invalid last append, with entries of this epoch or
	// of later ones. It was torn, or it was confirmed and then damaged. The value lasts until ClearTornEpoch.
	TornEpoch uint64
}

// Log is a node's data log with its orphan logs. Changes are serialized by the caller and are durable
// when they return. Reads may run concurrently with them and with each other.
type Log interface {
	// LoadState returns the contents, with the headers of the frames that end after afterIndex.
	LoadState(afterIndex uint64) (LogState, error)
	// Append writes frames that continue the log, with one sync.
	Append(frames []logentry.Frame) error
	// Read returns consecutive frames, starting with the one that contains index, until their size
	// reaches maxBytes. It returns none past the end of the log, and ErrTrimmed at or below Base.
	Read(index uint64, maxBytes int) ([]logentry.Frame, error)
	// Truncate removes the frames after last, which is Base or the end of a frame. It first adds those
	// whose epoch is in orphanEpochs to that epoch's orphan log, which stays ordered by index and free of
	// duplicates. A crash leaves each such frame in at least one of the two logs.
	Truncate(last api.Position, orphanEpochs []uint64) error
	// Reset removes every frame and sets Base. Orphan logs stay.
	Reset(base api.Position) error
	// Trim releases old frames that end at or below maxIndex while more than retainBytes remain.
	// It may leave some of them to later calls. It returns the new Base.
	Trim(maxIndex uint64, retainBytes int64) (api.Position, error)
	// ReadOrphans returns frames of epoch's orphan log, starting with the first that ends at or after
	// index, until their size reaches maxBytes.
	ReadOrphans(epoch, index uint64, maxBytes int) ([]logentry.Frame, error)
	// AppendOrphans adds frames, which have one epoch, to that epoch's orphan log, as far as they continue both it and
	// afterIndex. Until they reach finalIndex it may only stage them: they are then neither readable nor durable, and
	// later frames continue them. It returns the new durable end, or zero if that has not changed.
	AppendOrphans(afterIndex, finalIndex uint64, frames []logentry.Frame) (api.Position, error)
	// DeleteOrphans removes epoch's orphan log.
	DeleteOrphans(epoch uint64) error
	// SetOrphansAside removes epoch's orphan log from the Log, and keeps its file for an operator.
	SetOrphansAside(epoch uint64) error
	// ClearTornEpoch sets LogState.TornEpoch to 0.
	ClearTornEpoch() error
}

// SelectContinuation returns the consecutive frames that start at lastIndex+1.
func SelectContinuation(frames []logentry.Frame, lastIndex uint64) (selected []logentry.Frame) {
	for _, frame := range frames {
		if frame.FirstIndex == lastIndex+1 {
			selected, lastIndex = append(selected, frame), frame.LastIndex
		}
	}
	return selected
}
