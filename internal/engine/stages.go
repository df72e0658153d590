package engine

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/slicepool"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/stages"
	"github.com/tervola/quorate/internal/host"
)

// This file feeds each stream's stages.Journal, which affects no decision, and wakes the parked streams.

// maxJournalLength bounds the events that a stream without replies keeps from its timeline.
const maxJournalLength = 1024

var eventPool slicepool.Pool[stages.Event]

// takeEvents empties the journal of s. The result must go to applyEvents.
func (s *stream) takeEvents() []stages.Event {
	events := s.journal.Events
	s.journal.Events = eventPool.Get(min(2*len(events), maxJournalLength))[:0]
	return events
}

// applyEvents is work of host.RunOutput.
func applyEvents(timeline *stages.Timeline, events []stages.Event) {
	timeline.Apply(events)
	eventPool.Put(events)
}

// recordArrival follows the acceptance of batch.
func (l *leader) recordArrival(from api.NodeID, batch *forward.RequestBatch) {
	now := l.engine.host.Now()
	arrivedAt := now
	if getArrivalTime := l.engine.config.GetArrivalTime; getArrivalTime != nil {
		arrivedAt = getArrivalTime()
	}
	l.streams.findStream(from, batch.Stream).journal.AddBatch(batch.Sequence, batch.Requests, arrivedAt, now)
}

// recordSequencing follows a call of s.sequence that began at start. It returns the start of the next one.
func (l *leader) recordSequencing(s *stream, start host.Time) host.Time {
	if !s.journal.IsSequencingNew(s.waiting.passedSequence) {
		return start
	}
	s.lastIndex = l.batcher.lastIndex
	end := l.engine.host.Now()
	s.journal.MarkSequenced(s.waiting.passedSequence, l.batcher.lastIndex, start, end)
	return end
}

// recordProgress runs after the batcher's turn, and before replies are sent.
func (l *leader) recordProgress() {
	now, framedIndex, safeIndex := l.engine.host.Now(), l.engine.log.Last.Index, l.grants.SafeIndex
	l.streams.setProgress(now, streamProgress{l.proof, framedIndex, safeIndex, l.grants.NeedsTableGrant()})
	for _, s := range l.streams.ready {
		s.journal.MarkProgress(framedIndex, safeIndex, now)
		if len(s.journal.Events) >= maxJournalLength {
			timeline, events := s.timeline, s.takeEvents()
			host.RunOutput(l.engine.host, func(host.SendFunc) { applyEvents(timeline, events) })
		}
	}
}
