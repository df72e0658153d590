package txn

import (
	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/host"
)

// maxGenerationSize bounds each map of failedAttempts.
const maxGenerationSize = 1 << 16

// failedAttempts remembers the attempts under clients' IDs that this leader has aborted or refused.
type failedAttempts struct {
	// count numbers the attempts. It is forward.Contact.UnloggedCount.
	count uint64
	// current and previous are keyed by commit.Attempt.RequestHash.
	current, previous map[uint64]failedRequest
	// forgotten stands for each user's requests in the maps that have been dropped. It has no source.
	forgotten  map[string]failedRequest
	queueCount uint64
}

// failedRequest describes the failed attempts of one request.
type failedRequest struct {
	user string
	// source, number and failedAt are those of the last attempt. otherFailedAt is the time of the last one that is
	// not ordered with it, or 0.
	source                  commit.AttemptSource
	number                  uint64
	failedAt, otherFailedAt host.Time
}

func (f *failedAttempts) findRequest(requestHash uint64) failedRequest {
	if found, exists := f.current[requestHash]; exists {
		return found
	}
	return f.previous[requestHash]
}

func (f *failedAttempts) addAttempt(user string, attempt *commit.Attempt, failedAt host.Time) {
	last := f.findRequest(attempt.RequestHash)
	if !last.source.IsOrderedWith(attempt.Source) {
		last = failedRequest{otherFailedAt: max(last.failedAt, last.otherFailedAt)}
	}
	if f.current == nil || len(f.current) == maxGenerationSize {
		f.startGeneration()
	}
	f.count++
	f.current[attempt.RequestHash] = failedRequest{
		user: user, source: attempt.Source, number: f.count,
		failedAt: max(last.failedAt, failedAt), otherFailedAt: last.otherFailedAt,
	}
}

func (f *failedAttempts) startGeneration() {
	if f.forgotten == nil {
		f.forgotten = map[string]failedRequest{}
	}
	for _, dropped := range f.previous {
		earlier := f.forgotten[dropped.user]
		f.forgotten[dropped.user] = failedRequest{
			number:        max(earlier.number, dropped.number),
			otherFailedAt: max(earlier.otherFailedAt, dropped.failedAt, dropped.otherFailedAt),
		}
	}
	f.previous, f.current = f.current, map[uint64]failedRequest{}
}

// hasAttemptAfter reports whether an attempt of the request that is not ordered with attempt may have followed the first
// knownCount ones.
func (f *failedAttempts) hasAttemptAfter(user string, attempt *commit.Attempt, knownCount uint64) bool {
	if f.count <= knownCount || *attempt == (commit.Attempt{}) {
		return false
	}
	last := f.findRequest(attempt.RequestHash)
	isOrdered := last.otherFailedAt == 0 && last.source.IsOrderedWith(attempt.Source)
	return (last.number > knownCount && !isOrdered) || f.forgotten[user].number > knownCount
}

// hasAttemptSince reports whether an attempt of the request that is not ordered with attempt may have failed at
// or after arrivedAt.
func (f *failedAttempts) hasAttemptSince(user string, attempt *commit.Attempt, arrivedAt host.Time) bool {
	last := f.findRequest(attempt.RequestHash)
	latestAt := max(f.forgotten[user].otherFailedAt, last.otherFailedAt)
	if !last.source.IsOrderedWith(attempt.Source) {
		latestAt = max(latestAt, last.failedAt)
	}
	return latestAt != 0 && latestAt >= arrivedAt
}
