package engine

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/engine/merge"
	"github.com/tervola/quorate/internal/engine/replication"
	"github.com/tervola/quorate/internal/host"
)

// Receive implements host.Machine.
func (e *Engine) Receive(from api.NodeID, channel host.Channel, payload []byte) {
	if e.view.State == nil {
		return
	}
	var err error
	switch channel {
	case host.ChannelReplication:
		err = e.receiveReplication(from, payload)
	case host.ChannelRequest:
		err = e.receiveRequests(from, payload)
	case host.ChannelRetired:
	case host.ChannelMerge:
		err = e.receiveMerge(from, payload)
	default:
		e.transfer.Receive(from, payload)
	}
	if err != nil {
		e.host.CountEvent("malformed_message")
		e.host.Logger().Warn("discarded a malformed message", "from", from, "channel", channel, "error", err)
	}
}

func (e *Engine) hasRoleIn(epoch uint64) bool { return e.sender != nil && epoch == e.view.State.Epoch }

func (e *Engine) receiveReplication(from api.NodeID, payload []byte) error {
	if forward.IsPathProbe(payload) {
		return e.receivePathProbe(from, host.ChannelReplication, payload)
	}
	message, err := replication.DecodeMessage(payload)
	if err != nil {
		return err
	}
	if message.Shard != nil {
		message.Shard.Forward(e.host, message.Epoch)
	}
	switch now := e.host.Now(); {
	case message.AgeQuery != nil:
		e.answerAgeQuery(from, message.Session.Run, message.AgeQuery)
	case message.AgeReply != nil:
		e.receiveAge(from, message.Session.Run, message.AgeReply)
	case !e.hasRoleIn(message.Epoch):
	case message.Confirm != nil:
		e.sender.HandleConfirm(now, from, message.Session, message.Confirm)
		if e.leader != nil {
			e.leader.batcher.remoteIndex = max(e.leader.batcher.remoteIndex, message.Confirm.Durable)
			e.leader.progress.HandleConfirm(now, from, message.Session, message.Confirm, e.leader.getFreshIndex())
			e.sender.SetRedirected(from, e.leader.progress.IsRedirected(from))
		}
	case message.RepairRequest != nil:
		e.sender.HandleRepairRequest(now, from, message.Session, message.RepairRequest)
	case e.follower == nil:
	case message.CommitNotice != nil:
		e.log.HandleCommitNotice(message.CommitNotice)
	case message.Shard != nil:
		return e.follower.HandleShard(now, from, message.Shard)
	case message.Directive != nil:
		e.follower.HandleDirective(now, message.Session, message.Directive)
	default:
		e.follower.HandleAppend(now, message.Session, message.Append)
	}
	return nil
}

func (e *Engine) receiveMerge(from api.NodeID, payload []byte) error {
	if forward.IsPathProbe(payload) {
		return e.receivePathProbe(from, host.ChannelMerge, payload)
	}
	message, err := merge.DecodeMessage(payload)
	switch {
	case err != nil || !e.hasRoleIn(message.Epoch):
	case message.Kind == merge.KindFetch:
		e.reporter.HandleFetch(message.Start)
	case message.Kind == merge.KindCopy:
		e.log.AppendOrphans(e.view.State.FindFence(message.Start.Epoch), message.Start.Index, message.Frames)
	case message.Kind == merge.KindCopyProbe:
		e.reporter.HandleCopyProbe(message.Start)
	case e.leader == nil:
	case message.Kind == merge.KindCopyProbeReply:
		e.leader.merger.HandleCopyProbeReply(e.host.Now(), from, message.Start)
	case message.Kind == merge.KindFrames:
		err = e.leader.merger.HandleFrames(e.host.Now(), from, &message)
	case message.Kind == merge.KindReport:
		e.leader.merger.HandleReport(e.host.Now(), from, &message)
	}
	return err
}

// updateAwaited keeps the nodes that a fence awaits up to date, also in the text of its refusals.
func (l *leader) updateAwaited() {
	l.merger.AnsweringNodes = l.engine.view.AnsweringNodes
	if l.merger.UpdateAwaited() {
		l.sequencer.SetState(l.engine.view.State, l.merger.GetAwaited)
		l.publishPreparer()
	}
}
