package engine

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/storage"
)

// inheritanceReadBytes bounds one read of the inherited entries.
const inheritanceReadBytes = 4 << 20

// examineInheritance finds the inherited writes that must not commit.
func (e *Engine) examineInheritance() {
	state, last := e.view.State, e.log.Last
	if fork := state.History[len(state.History)-1].FirstIndex - 1; last.Index != fork {
		e.resign("log_differs_from_fork", api.NoNode)
		return
	}
	inheritance := commit.NewInheritance(state, last.Epoch)
	sender, store, log, firstIndex := e.sender, e.config.Store, e.config.Log, e.log.CommitIndex+1
	var dropped *droppedWrites
	var err error
	e.host.Run(host.QueueRead, func() {
		if err = visitFrames(log, firstIndex, last, inheritance.AddFrame); err == nil {
			dropped, err = readDroppedWrites(state, store, log, last)
		}
	}, func() {
		// If the role has ended, the log may have been cut during the read.
		if e.sender != sender || !host.CheckError(e.host, "read the inherited entries", err) {
			return
		}
		e.startLeading(e.host.Now(), inheritance, dropped)
		e.log.MarkComplete(e.view.State.Epoch)
	})
}

// resolveInheritance releases the epoch's first frame, unless a node must first catch up to prove an inherited write,
// or a pending loss must first name the writes that the frame drops.
func (l *leader) resolveInheritance() {
	if l.inheritance == nil {
		return
	}
	// A proposal can commit at any later time, so the writes that it names must stay the dropped ones.
	if l.droppedWrites == nil || !l.droppedWrites.isProposed {
		l.inheritance.UpdateLogs(&l.progress.Durable)
	}
	if l.inheritance.FindAwaited() != 0 {
		return
	}
	aborted, suspended := l.inheritance.ListRevoked()
	if !l.proposeDroppedWrites(aborted) {
		return
	}
	h := l.engine.host
	if len(aborted) > 0 {
		h.CountEvent("inherited_write_aborted")
		h.Logger().Info("aborting inherited writes without a commit decision", "count", len(aborted))
	}
	if len(suspended) > 0 {
		h.CountEvent("inherited_write_suspended")
	}
	l.inheritance = nil
	l.batcher.startFraming(aborted, suspended)
}

// visitFrames calls visit for the frames from firstIndex to last. It blocks.
func visitFrames(log storage.Log, firstIndex uint64, last api.Position, visit func(*logentry.Frame) error) error {
	for firstIndex <= last.Index {
		frames, err := log.Read(firstIndex, inheritanceReadBytes)
		if err != nil || len(frames) == 0 {
			return err
		}
		for i := range frames {
			if err := visit(&frames[i]); err != nil {
				return err
			}
		}
		firstIndex = frames[len(frames)-1].LastIndex + 1
	}
	return nil
}

// listSuspects returns the replicas that the previous leader held, and those that may have failed with it.
func (e *Engine) listSuspects() api.NodeSet {
	state := e.view.State
	var absent api.NodeSet
	if !state.Resigned {
		absent = state.GetVotingReplicas()
		for _, log := range state.SealedLogs {
			absent = absent.Without(log.Node)
		}
	}
	return (absent | e.view.SlowNodes).Without(e.view.Self)
}
