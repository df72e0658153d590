package engine

import (
	"cmp"
	"math"
	"slices"

	"github.com/tervola/quorate/internal/engine/txn"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

const (
	// maxPassOperations take about half a millisecond. Confirmations, receipts and frames wait no longer for a backlog.
	maxPassOperations = 384
	// maxReadingBatches bounds the work that one stream gives to the workers. Requests that need no
	// worker do not wait for it.
	maxReadingBatches = 32
)

// sequenceRequests gives each stream its turn. It starts with another stream in each pass, since the first ones may
// use up the pass.
func (l *leader) sequenceRequests(now host.Time) (deadline host.Time) {
	e := l.engine
	options, unreplicatedBytes := &e.config.Options, l.batcher.unreplicated.Bytes
	l.sequencer.WriteRefusal = l.findWriteRefusal()
	spillBytes := math.MaxInt
	if l.sequencer.WriteRefusal == nil && unreplicatedBytes > options.SpillBytes {
		spillBytes = options.SpillBytes
	}
	l.sequencer.AdvanceSpill(spillBytes)
	l.sequencer.UnixMillis = e.readClusterTime(now)
	l.sequencer.PassedMillis = cmp.Or(e.view.Time.PassedMicros/1000, e.config.Store.GetAppliedMillis())
	l.sequencer.LeaseLength = e.view.LeaseUntil - e.view.PromisedAt
	hasEndedWaiters := l.streams.dropEndedWaiters(l.tracker)
	l.passCount++
	start, operationBudget := e.host.Now(), maxPassOperations
	ready := l.streams.ready // A response can add to the list.
	for i := range ready {
		s := ready[(l.passCount+i)%len(ready)]
		weakIndex := l.sequencer.WeakIndex
		s.sequence(now, l.sequencer, &e.view, &operationBudget)
		if l.sequencer.WeakIndex != weakIndex {
			s.weakIndex = l.sequencer.WeakIndex
		}
		start = l.recordSequencing(s, start)
	}
	deadline = min(l.advanceSnapshots(now), l.sequencer.AdvanceReads(now)) // The streams have added their rows.
	if operationBudget <= 0 {
		l.issuer.ObserveLoopDelay(l.streams.getLoopDelay(now))
		return now
	}
	l.issuer.ObserveLoopDelay(0)
	if hasEndedWaiters {
		return now
	}
	return deadline
}

// advanceSnapshots ends a frame at each snapshot's entry, because a store has a state only between frames.
func (l *leader) advanceSnapshots(now host.Time) (deadline host.Time) {
	previousIndex := l.batcher.lastIndex
	deadline = l.sequencer.AdvanceSnapshots(now)
	if l.batcher.lastIndex > previousIndex && len(l.batcher.entries) > 0 {
		l.batcher.cutFrame(now)
	}
	return deadline
}

// sequence takes the stream's batches as far as their reads and operationBudget allow.
func (s *stream) sequence(now host.Time, sequencer *txn.Sequencer, view *metadata.View, operationBudget *int) {
	for s.openCount < s.batches.Len() && s.batches.At(s.openCount).StateVersion <= view.State.Version {
		batch := s.batches.At(s.openCount)
		batch.opened = sequencer.OpenBatch(batch.Requests, batch.prepared)
		batch.prepared = nil
		batch.opened.DeferralCount = batch.DeferralCount
		s.openCount++
	}
	s.advanceReads(sequencer)
	sequencer.SequenceReady(now, s.queue, operationBudget)
	s.removeReleased()
	for s.admittedCount < s.openCount {
		batch := s.batches.At(s.admittedCount)
		if batch.waitsForClock(view) || !sequencer.Admit(now, s.queue, batch.opened, operationBudget) {
			break
		}
		s.admittedCount++
		if batch.opened.IsReleased() {
			s.removeBatch(s.admittedCount - 1)
		} else {
			s.waiting.passBatch(batch)
			s.updateSequenced()
		}
	}
}

// advanceReads starts the prefetch of further batches.
func (s *stream) advanceReads(sequencer *txn.Sequencer) {
	s.reading = slices.DeleteFunc(s.reading, func(batch *txn.Batch) bool { return !batch.IsReading() })
	for s.prefetchedCount < s.openCount && len(s.reading) < maxReadingBatches {
		batch := s.batches.At(s.prefetchedCount).opened
		sequencer.Prefetch(batch)
		if batch.IsReading() {
			s.reading = append(s.reading, batch)
		}
		s.prefetchedCount++
	}
}

func (b *queuedBatch) waitsForClock(view *metadata.View) bool {
	return b.summary.hasTTL && b.receivedAt >= view.Time.CheckedAt
}
