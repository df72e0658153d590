package engine

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/host"
)

// Prepare implements host.Preparer. It decodes a request batch and, on a serving leader, does the part of its
// sequencing that depends on no other request.
func (e *Engine) Prepare(from api.NodeID, channel host.Channel, payload []byte) (receive func()) {
	if channel != host.ChannelRequest || forward.IsHints(payload) {
		return nil
	}
	batch, err := decodeBatch(payload)
	if err != nil {
		return nil // Receive reports it.
	}
	batch.prepared = e.preparer.Load().Prepare(batch.Requests)
	return func() {
		if e.view.State != nil {
			e.acceptBatch(from, batch)
		}
	}
}

// publishPreparer follows every change of the leader's state, and the start of its service.
func (l *leader) publishPreparer() {
	if l.isServing {
		l.engine.preparer.Store(l.sequencer.GetPreparer())
	}
}

func decodeBatch(payload []byte) (*queuedBatch, error) {
	decoded, err := forward.DecodeRequests(payload)
	if err != nil {
		return nil, err
	}
	return &queuedBatch{RequestBatch: decoded, summary: summarizeRequests(decoded.Requests), bytes: len(payload)}, nil
}

func (e *Engine) receiveRequests(from api.NodeID, payload []byte) error {
	if forward.IsHints(payload) {
		return e.receiveHints(from, payload)
	}
	batch, err := decodeBatch(payload)
	if err == nil {
		e.acceptBatch(from, batch)
	}
	return err
}

func (e *Engine) acceptBatch(from api.NodeID, batch *queuedBatch) {
	l, now := e.leader, e.host.Now()
	if l == nil || batch.Epoch != e.view.State.Epoch || !l.streams.accept(now, from, batch) {
		reset := forward.ReplyBatch{Stream: batch.Stream, Reset: true}
		e.host.Send(from, host.ChannelReply, forward.EncodeReplies(&reset))
		return
	}
	l.recordArrival(from, &batch.RequestBatch)
	if batch.HasServedInteractive {
		l.interactiveUntil = now + interactiveTimeout
	}
}

func (e *Engine) receiveHints(from api.NodeID, payload []byte) error {
	hints, err := forward.DecodeHints(payload)
	if err == nil && e.leader != nil {
		e.leader.streams.acceptHints(from, &hints)
	}
	return err
}
