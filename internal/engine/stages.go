package engine

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/host"
)

// This file feeds each stream's stages.Timeline, which affects no decision, and wakes the parked streams.

// recordArrival follows the acceptance of batch.
func (l *leader) recordArrival(from api.NodeID, batch *forward.RequestBatch) {
	now := l.engine.host.Now()
	arrivedAt := now
	if getArrivalTime := l.engine.config.GetArrivalTime; getArrivalTime != nil {
		arrivedAt = getArrivalTime()
	}
	l.streams.findStream(from, batch.Stream).timeline.AddBatch(batch.Sequence, batch.Requests, arrivedAt, now)
}

// recordSequencing follows a call of s.sequence that began at start. It returns the start of the next one.
func (l *leader) recordSequencing(s *stream, start host.Time) host.Time {
	if !s.timeline.IsSequencingNew(s.waiting.passedSequence) {
		return start
	}
	s.lastIndex = l.batcher.lastIndex
	end := l.engine.host.Now()
	s.timeline.MarkSequenced(s.waiting.passedSequence, l.batcher.lastIndex, start, end)
	return end
}

// recordProgress runs after the batcher's turn, and before replies are sent.
func (l *leader) recordProgress() {
	now, framedIndex, safeIndex := l.engine.host.Now(), l.engine.log.Last.Index, l.grants.SafeIndex
	l.streams.setProgress(now, streamProgress{l.proof, framedIndex, safeIndex, l.grants.NeedsTableGrant()})
	for _, s := range l.streams.ready {
		s.timeline.MarkProgress(framedIndex, safeIndex, now)
	}
}
