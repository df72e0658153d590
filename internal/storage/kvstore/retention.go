package kvstore

import (
	"time"

	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/storage"
)

// Request records age by the retention clock, which is a function of the log: it stands still while no frame is
// logged, so a pause of the whole cluster forgets nothing. A client may resend for the configured retention. Its
// attempt may then wait unread at a gateway for one maximum attempt age before the gateway discards it, and for a
// second one between the gateway and the sequencer. Records outlast the sum. See journal/request-age.md.

const (
	maxAttemptAge   = 30 * time.Second
	maxExpiryPeriod = 10 * time.Second
)

// retentionPolicy decides when records expire. Its durations are on the retention clock.
type retentionPolicy struct {
	attemptAge   time.Duration
	recordMillis int64
	// maxStepMillis is what one frame can add. A gateway cannot see time pass while the log stands still, so this is
	// small against attemptAge.
	maxStepMillis int64
	// expiryPeriodMillis is the granularity of the records' expiry.
	expiryPeriodMillis int64
	// budgetBytes is Options.RequestIDMemoryBytes.
	budgetBytes int64
	// maxFilterBytes is Options.MaxRequestFilterBytes.
	maxFilterBytes int64
}

func newRetentionPolicy(retention time.Duration, budgetBytes int64) retentionPolicy {
	attemptAge := min(retention/2, maxAttemptAge)
	maxStep := min(attemptAge/4, storage.MaxClockStep)
	// The margins allow for a clock rate error of 10%, and for two whole steps: ten by default.
	recordLifetime := retention*11/10 + max(retention/90, 2*maxStep) + 2*attemptAge
	return retentionPolicy{
		recordMillis:       recordLifetime.Milliseconds(),
		attemptAge:         attemptAge,
		maxStepMillis:      maxStep.Milliseconds(),
		expiryPeriodMillis: min(retention/8, maxExpiryPeriod).Milliseconds(),
		budgetBytes:        budgetBytes,
	}
}

// retentionState is the part of the progress record that describes which requests are remembered.
type retentionState struct {
	forgottenIndex uint64
	// The last records without a fingerprint, and under a conflict key. Once they expire, lookups skip those keys.
	lastLegacyIndex, lastLaterConflictIndex uint64
	marks                                   storage.AgeMarks
}

// newLegacyRetentionState describes a store of format version 1. loadRetention lowers its forgottenIndex.
func newLegacyRetentionState(appliedIndex uint64) retentionState {
	state := retentionState{forgottenIndex: appliedIndex, lastLegacyIndex: appliedIndex}
	for i := range state.marks.Indexes {
		state.marks.Indexes[i] = appliedIndex
	}
	return state
}

func (s *retentionState) appendTo(buffer []byte) []byte {
	for _, index := range s.listIndexes() {
		buffer = wire.AppendUint(buffer, *index)
	}
	return wire.AppendInt(buffer, int64(s.marks.Elapsed))
}

func (s *retentionState) readFrom(reader *wire.Reader) {
	for _, index := range s.listIndexes() {
		*index = reader.Uint()
	}
	s.marks.Elapsed = time.Duration(reader.Int())
}

func (s *retentionState) listIndexes() []*uint64 {
	indexes := []*uint64{&s.forgottenIndex, &s.lastLegacyIndex, &s.lastLaterConflictIndex}
	for i := range s.marks.Indexes {
		indexes = append(indexes, &s.marks.Indexes[i])
	}
	return indexes
}

// advance moves the progress to the end of a frame.
func (p *progress) advance(frame *logentry.Header, policy *retentionPolicy) {
	if frame.Epoch == p.applied.Epoch {
		stepMillis := min(max(frame.UnixMillis-p.frameMillis, 0), policy.maxStepMillis)
		p.clockMillis += stepMillis
		p.retention.marks.Advance(time.Duration(stepMillis)*time.Millisecond, policy.attemptAge, p.applied.Index)
	}
	p.applied = frame.Last()
	p.frameMillis = frame.UnixMillis
}

// PreviewFrames implements storage.Store. Only a leader looks up a request, and it applies every committed frame before it
// serves. So no lookup misses a record that it would otherwise have found.
func (s *Store) PreviewFrames(frames []logentry.Frame) (previewedIndex uint64, err error) {
	err = s.useDatabase(func() error {
		a := &s.applier
		if a.preview.applied.Index <= a.progress.applied.Index {
			a.preview = a.progress
		}
		for i := range frames {
			if frames[i].FirstIndex == a.preview.applied.Index+1 {
				a.preview.advance(&frames[i].Header, &s.retention)
			}
		}
		if previewedIndex = a.preview.applied.Index; a.failure == nil {
			a.failure = s.database.update(func(changes batch) error {
				a.batch = changes
				a.finishBatch()
				return nil
			})
		}
		return a.failure
	})
	return previewedIndex, err
}

// expireRequests forgets the records that are due, and publishes the retention state. Both happen under one lock,
// so whoever has missed an expired record then gets a horizon that covers it.
func (a *applier) expireRequests() {
	s := a.store
	s.horizonMutex.Lock()
	defer s.horizonMutex.Unlock()
	firstIndex, endIndex := s.requests.expire(max(a.progress.clockMillis, a.preview.clockMillis))
	if firstIndex < endIndex {
		a.batch.discardSpan(span{
			lower: encodeIndexKey(prefixRequests, firstIndex), upper: encodeIndexKey(prefixRequests, endIndex),
		})
		a.progress.retention.forgottenIndex = max(a.progress.retention.forgottenIndex, endIndex-1)
	}
	s.publishRetention(&a.progress)
}

// loadRetention publishes the retention state of a database that was just opened.
func (s *Store) loadRetention() {
	s.horizonMutex.Lock()
	defer s.horizonMutex.Unlock()
	state := &s.applier.progress.retention
	isLegacy := state.forgottenIndex == s.applier.progress.applied.Index
	if firstIndex := s.requests.firstIndex.Load(); isLegacy && firstIndex != 0 {
		state.forgottenIndex = firstIndex - 1
	}
	s.publishRetention(&s.applier.progress)
}

// publishRetention requires horizonMutex.
func (s *Store) publishRetention(current *progress) {
	state := &current.retention
	s.horizon = storage.RequestHorizon{
		ForgottenIndex: state.forgottenIndex, StaleIndex: state.marks.GetStaleIndex(),
		MaxAttemptAge: s.retention.attemptAge,
		OldestAge:     time.Duration(s.requests.periods.getOldestAgeMillis(current.clockMillis)) * time.Millisecond,
	}
	s.hasLegacyRequests.Store(state.lastLegacyIndex > state.forgottenIndex)
	s.hasLaterConflicts.Store(state.lastLaterConflictIndex > state.forgottenIndex)
}

// GetRequestHorizon implements storage.Store.
func (s *Store) GetRequestHorizon() storage.RequestHorizon {
	s.horizonMutex.Lock()
	defer s.horizonMutex.Unlock()
	return s.horizon
}
