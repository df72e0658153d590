package engine

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/host"
)

// Prepare implements host.Preparer. It decodes a request batch and, on a serving leader, does the part of its
// sequencing that depends on no other request.
func (e *Engine) Prepare(from api.NodeID, channel host.Channel, payload []byte) (receive func()) {
	if channel != host.ChannelRequest || forward.IsMirror(payload) {
		return nil
	}
	decoded, err := forward.DecodeRequests(payload)
	if err != nil {
		return nil // Receive handles a path probe, and reports a malformed batch.
	}
	return e.PrepareDecoded(from, &decoded, len(payload))
}

// PrepareDecoded is Prepare for a valid batch whose encoding has byteCount bytes. The engine then owns its requests.
func (e *Engine) PrepareDecoded(from api.NodeID, decoded *forward.RequestBatch, byteCount int) (receive func()) {
	e.recycler.recycleAll()
	batch := newQueuedBatch(decoded, byteCount)
	batch.prepared = e.preparer.Load().Prepare(batch.Requests)
	return func() {
		if e.view.State != nil {
			e.acceptBatch(from, batch)
		} else {
			batch.prepared.Abandon()
		}
	}
}

// batchRecycler passes sequenced batches back to the goroutines that prepare new ones. Zeroing a batch's arrays would cost
// the loop a fifteenth of its time, and move them to its cache just before another core fills them. Idle gateways send
// probes, so no batch stays here for long.
type batchRecycler chan *queuedBatch

const maxRecycledBatchCount = 64

// addBatch leaves batch to the garbage collector if r is full or nil.
func (r batchRecycler) addBatch(batch *queuedBatch) {
	select {
	case r <- batch:
	default:
	}
}

func (r batchRecycler) recycleAll() {
	for {
		select {
		case batch := <-r:
			batch.opened.Recycle()
			batch.Recycle()
		default:
			return
		}
	}
}

// publishPreparer follows every change of the leader's state, and the start of its service.
func (l *leader) publishPreparer() {
	if l.isServing {
		l.engine.preparer.Store(l.sequencer.GetPreparer())
	}
}

func newQueuedBatch(decoded *forward.RequestBatch, byteCount int) *queuedBatch {
	return &queuedBatch{
		RequestBatch: *decoded, summary: summarizeRequests(decoded.Requests), loadUsers: listLoadUsers(decoded.Requests),
		bytes: byteCount,
	}
}

func (e *Engine) receiveRequests(from api.NodeID, payload []byte) error {
	if forward.IsPathProbe(payload) {
		return e.receivePathProbe(from, host.ChannelRequest, payload)
	}
	if forward.IsMirror(payload) {
		return e.receiveMirrorAnswer(from, payload)
	}
	decoded, err := forward.DecodeRequests(payload)
	if err == nil {
		e.acceptBatch(from, newQueuedBatch(&decoded, len(payload)))
	}
	return err
}

func (e *Engine) acceptBatch(from api.NodeID, batch *queuedBatch) {
	l, now := e.leader, e.host.Now()
	isCurrent := l != nil && batch.Epoch == e.view.State.Epoch
	if !isCurrent || !l.streams.accept(now, from, batch) {
		if batch.prepared.Abandon(); isCurrent {
			l.paths.recordLoss(now)
		}
		e.sendReplyBatch(from, &forward.ReplyBatch{Stream: batch.Stream, Reset: true}, nil, nil)
		return
	}
	l.paths.recordBatch(now, from, batch)
	l.health.reported.Add(batch.WriteReport)
	if len(batch.MirroredWrites) > 0 {
		l.forwardMirroredWrites(now, l.streams.findStream(from, batch.Stream), &batch.RequestBatch)
	}
	l.progress.CountRequestBytes(from, batch.bytes)
	l.recordArrival(from, &batch.RequestBatch)
	if batch.HasServedInteractive {
		l.interactiveUntil = now + interactiveTimeout
	}
}
