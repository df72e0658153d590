package engine

import (
	"maps"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

// A leader's first frame drops the inherited writes that lack a decision, and its predecessor's intents. Under a
// metadata.PendingLoss, the decision or the copy of each may have been safe above the fork. So the frame waits until the
// control state names those writes: a later leader that inherits the frame could not.

// droppedWrites is the leader's progress with that. It is nil without a PendingLoss for the epoch that its log ends in.
type droppedWrites struct {
	lossEpoch uint64
	// intents holds the indexes of that epoch's intents at the fork.
	intents    []uint64
	isProposed bool
	retryAt    host.Time
}

// readDroppedWrites takes the end of the log. It blocks.
func readDroppedWrites(
	state *metadata.State, store storage.Store, log storage.Log, last api.Position,
) (*droppedWrites, error) {
	if state.FindPendingLoss(last.Epoch) == nil {
		return nil, nil
	}
	// The store may advance meanwhile. The frames that it applies are then examined twice, with the same result.
	firstIndex := store.GetApplied().Index + 1
	stored, err := store.ListEpochIntents(last.Epoch)
	if err != nil {
		return nil, err
	}
	isOpen := map[uint64]bool{}
	for _, intent := range stored {
		isOpen[intent.Index] = true
	}
	err = visitFrames(log, firstIndex, last, func(frame *logentry.Frame) error {
		for _, index := range frame.Suspended {
			if state.History.Contains(api.Position{Epoch: last.Epoch, Index: index}) {
				isOpen[index] = true
			}
		}
		for _, index := range frame.Aborted {
			delete(isOpen, index)
		}
		entries, err := frame.DecodeEntries()
		for i := range entries {
			if entries[i].Kind == logentry.KindResumed {
				delete(isOpen, entries[i].Version.Index)
			}
		}
		return err
	})
	return &droppedWrites{lossEpoch: last.Epoch, intents: slices.Sorted(maps.Keys(isOpen))}, err
}

// proposeDroppedWrites reports whether the control state names the intents and aborted, and otherwise proposes them.
func (l *leader) proposeDroppedWrites(aborted []uint64) (isRecorded bool) {
	e, dropped := l.engine, l.droppedWrites
	if dropped == nil {
		return true
	}
	state, indexes := e.view.State, slices.Concat(dropped.intents, aborted)
	slices.Sort(indexes)
	command := &metadata.SetDroppedWrites{
		LossEpoch: dropped.lossEpoch, Writes: metadata.NewIndexRuns(indexes, len(state.ListClientTables())),
	}
	if state.HasDroppedWrites(command) {
		return true
	}
	if now := e.host.Now(); now >= dropped.retryAt {
		dropped.isProposed, dropped.retryAt = true, now+commit.ProposalRetryInterval
		e.host.CountEvent("dropped_writes_proposed")
		e.config.Link.ProposeAsLeader(metadata.LeaderCommand{Epoch: state.Epoch, SetDroppedWrites: command})
	}
	return false
}
