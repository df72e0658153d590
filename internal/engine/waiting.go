package engine

import (
	"slices"

	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/host"
)

// A request can wait for its reads for up to forward.HoldTimeout, while the other sessions of its stream overtake it. So a
// batch leaves the stream as soon as its own requests are sequenced, and the stream's first admittedCount batches are
// exactly those with a waiting request. Replies name these as exceptions to forward.ReplyBatch.Sequenced, so the gateway's
// windows stay open for the other sessions. See journal/slow-requests.md.

// waitingReport holds what a stream's replies say about its waiting batches.
type waitingReport struct {
	// isAccepted is forward.RequestBatch.AcceptsWaiting.
	isAccepted bool
	// passedSequence is the last batch that has been admitted or refused, and passedDeferralCount its DeferralCount.
	passedSequence, passedDeferralCount uint64
	// reportedCount counts the first batches that a reply has had in forward.Waiting.Started.
	reportedCount int
}

// passBatch records that batch and all earlier ones have been admitted or refused.
func (w *waitingReport) passBatch(batch *queuedBatch) {
	if batch.Sequence > w.passedSequence {
		w.passedSequence, w.passedDeferralCount = batch.Sequence, batch.DeferralCount
	}
}

// removeBatch removes the batch at offset, and abandons its unsequenced requests. Only the first batch may be one that
// has not been admitted.
func (s *stream) removeBatch(offset int) {
	batch := s.batches.Remove(offset)
	s.queuedBytes -= batch.bytes
	s.waiting.passBatch(batch)
	if offset < s.waiting.reportedCount {
		s.reply.Waiting.Ended = append(s.reply.Waiting.Ended, batch.Sequence)
	}
	switch {
	case batch.opened == nil:
		batch.prepared.Abandon()
	case !batch.opened.IsReleased(): // Workers and the queue may still refer to its requests.
		batch.opened.Abandon()
	case batch.opened.CanRecycle():
		s.set.recycler.addBatch(batch)
	}
	for _, count := range [...]*int{&s.openCount, &s.prefetchedCount, &s.admittedCount, &s.waiting.reportedCount} {
		if offset < *count {
			*count--
		}
	}
	s.updateSequenced()
}

// removeReleased removes the admitted batches that the queue has released since the last call. They are mostly the first
// ones, so a long backlog is not searched.
func (s *stream) removeReleased() {
	for offset, count := 0, s.queue.TakeReleasedCount(); count > 0 && offset < s.admittedCount; {
		if s.batches.At(offset).opened.IsReleased() {
			s.removeBatch(offset)
			count--
		} else {
			offset++
		}
	}
}

// updateSequenced follows each admission and each removal of a batch.
func (s *stream) updateSequenced() {
	sequence, deferralCount := s.waiting.passedSequence, s.waiting.passedDeferralCount
	if s.admittedCount > 0 {
		first := s.batches.Front()
		deferralCount = first.DeferralCount
		if !s.waiting.isAccepted {
			sequence = first.Sequence - 1
		}
	}
	s.reply.Sequenced = max(s.reply.Sequenced, sequence)
	s.queue.Deferrals.Acknowledge(deferralCount)
}

// reportWaiting precedes the replies of a pass. Most waits end before any reply leaves, and are never reported. One that
// lasts for busyTickInterval causes a reply, because its calls may fill a window of the gateway.
func (s *stream) reportWaiting(now host.Time) {
	w := &s.waiting
	if !w.isAccepted || w.reportedCount == s.admittedCount {
		return
	}
	s.isReplyDue = s.isReplyDue || now-s.batches.At(w.reportedCount).receivedAt >= busyTickInterval
	for ; w.reportedCount < s.admittedCount && (s.isReplyDue || len(s.reply.Responses) > 0); w.reportedCount++ {
		batch := s.batches.At(w.reportedCount)
		started := forward.WaitingBatch{Sequence: batch.Sequence, Tags: slices.Collect(batch.listUnsequencedTags)}
		s.reply.Waiting.Started = append(s.reply.Waiting.Started, started)
	}
}

func (b *queuedBatch) listUnsequencedTags(visit func(tag uint64) bool) {
	for offset := range b.Requests {
		if !b.opened.IsSequenced(offset) && !visit(b.Requests[offset].Tag) {
			return
		}
	}
}

// abandonBatches releases the memory of every request, at the end of the epoch.
func (set *streamSet) abandonBatches() {
	for _, s := range set.listStreams() {
		for s.batches.Len() > 0 {
			s.removeBatch(0)
		}
	}
}
