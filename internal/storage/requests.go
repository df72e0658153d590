package storage

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
)

// RequestQuery identifies a request to Store.GetRequest.
type RequestQuery struct {
	// Key is api.Request.DeriveKey.
	Key api.RequestID
	// LegacyKey is api.Request.ID, under which release 0.1 kept the records of all users.
	LegacyKey api.RequestID
	// Fingerprint is 0 to ask about the ID, whatever its operations were.
	Fingerprint uint64
	// MemoryOnly returns ErrNotInMemory in place of a read that may wait for the disk.
	MemoryOnly bool
}

// RequestRecord is what the store remembers of one log entry with a request ID. A record that is found, and
// is neither aborted, cancelled nor a conflict, is a committed write.
type RequestRecord struct {
	Found     bool
	Aborted   bool
	Cancelled bool
	// Origin, Fingerprint and Conflict are copied from the request's log entry.
	Origin      uint32
	Fingerprint uint64
	Conflict    *logentry.Conflict
	// Index is the entry's index in the log. It differs from Version.Index for a merged entry.
	Index     uint64
	Version   api.Position
	Results   []int64
	ZeroBases api.ZeroBases
	// WeakRules and Tables, which ascends, describe the entry of a spilled write. They are nil for an applied one.
	WeakRules []uint64
	Tables    []api.TableID
}

// IsCommitted reports whether the record is of a write that took effect.
func (r *RequestRecord) IsCommitted() bool {
	return r.Found && !r.Aborted && !r.Cancelled && r.Conflict == nil
}

// RequestHorizon says how far back the store remembers request IDs. Both indexes only grow.
type RequestHorizon struct {
	// ForgottenIndex is at or above the index of every record that has expired; 0 if none has.
	ForgottenIndex uint64
	// StaleIndex was the end of the applied log about MaxAttemptAge ago. The store keeps records long enough for an
	// attempt that reached its gateway after the log had reached StaleIndex.
	StaleIndex    uint64
	MaxAttemptAge time.Duration
	// OldestAge is the age of the oldest record, without the time in which no frame was logged; 0 if there is none.
	OldestAge time.Duration
}

// ageMarkCount is how often the end of the log is marked within one maximum attempt age.
const ageMarkCount = 4

// MaxClockStep bounds the time that counts between two frames, so that a pause or a jump of a clock ages nothing.
const MaxClockStep = time.Second

// AgeMarks remembers where the log ended during the last maximum attempt age. The zero value is ready.
type AgeMarks struct {
	// Indexes holds the end of the log at the ends of the last intervals, oldest first.
	Indexes [ageMarkCount]uint64
	// Elapsed is the time since the last of those intervals ended.
	Elapsed time.Duration
}

// Advance lets step pass while the log ends at index.
func (m *AgeMarks) Advance(step, maxAttemptAge time.Duration, index uint64) {
	interval := max(maxAttemptAge/ageMarkCount, time.Millisecond)
	for m.Elapsed += min(step, MaxClockStep); m.Elapsed >= interval; m.Elapsed -= interval {
		copy(m.Indexes[:], m.Indexes[1:])
		m.Indexes[ageMarkCount-1] = index
	}
}

// GetStaleIndex returns the end of the log between three quarters of the maximum attempt age ago, and all of it.
func (m *AgeMarks) GetStaleIndex() uint64 { return m.Indexes[0] }
