package txn

import (
	"cmp"
	"fmt"

	"github.com/tervola/quorate/internal/api"
)

// An ID that is not found proves nothing if the request is older than the store's memory. Two positions bound its
// age without a clock. Since, from the client, precedes the first attempt, so every record of the request lies
// above it. Contact, from the gateway, precedes only this attempt, and bounds how long it can have waited anywhere.
// See journal/request-age.md.

// checkAge returns the reason why r, whose ID was not found, cannot be taken for a new request, or nil. It follows
// the prefetch, so the horizon covers every record that the lookup missed.
func (s *Sequencer) checkAge(r *prefetchedRequest) *api.Error {
	if r.key == (api.RequestID{}) {
		return nil
	}
	if r.Since != (api.Position{}) && !s.isUnusedID(r, r.findResubmittedTable(s.catalog)) {
		if err := cmp.Or(r.checkResubmission(s.catalog), s.checkSince(r)); err != nil {
			return err
		}
	}
	if s.state.History.FindSharedIndex(r.Contact) < s.horizon.StaleIndex {
		s.host.CountEvent("stale_attempt_refused")
		return api.Errorf(api.CodeRefused,
			"the request may have waited on its node for more than %v, so it is not executed",
			s.horizon.MaxAttemptAge*3/4)
	}
	return nil
}

func (s *Sequencer) checkSince(r *prefetchedRequest) *api.Error {
	since := r.Since
	// This also keeps a request out of every epoch before that of its Since, on which resolveTables relies.
	if s.getLastPosition().Less(since) {
		return newSinceError(api.CodeErr, since, fmt.Sprint("is beyond the end of this cluster's log, ", s.getLastPosition()))
	}
	if s.state.IsForeign(since) {
		return newSinceError(api.CodeErr, since, "belongs to another cluster, or to history that a restore discarded")
	}
	if !s.remembersIDsSince(since) {
		s.host.CountEvent("stale_since_refused")
		return newSinceError(api.CodeUnknown, since,
			"is older than the remembered request IDs: this attempt had no effect, but an earlier one may have")
	}
	// A client that has logged in again may resend a request of the former user, whose record has another key.
	if since.Less(r.owner.CreatedAfter) && s.state.WasUserDropped(r.GetIDOwner()) {
		return newSinceError(api.CodeUnknown, since,
			"precedes this user: this attempt had no effect, but one by a dropped user with its name may have")
	}
	return nil
}

func (s *Sequencer) remembersIDsSince(since api.Position) bool {
	forgotten := s.horizon.ForgottenIndex
	isTooOld := forgotten != 0 && s.state.History.FindSharedIndex(since) <= forgotten
	return !isTooOld
}

func newSinceError(code api.Code, since api.Position, defect string) *api.Error {
	return api.Errorf(code, "the SINCE position %v %s", since, defect).WithReason(api.ErrorStaleSince)
}

func (s *Sequencer) getLastPosition() api.Position {
	return api.Position{Epoch: s.state.Epoch, Index: s.appender.GetLastIndex()}
}

// sequencePosition answers with the time by which rows expire. A TTL that a client derives from it never ends early.
func (s *Sequencer) sequencePosition() {
	tracedIndex := api.EncodeTracedIndex(s.tracker.GetTracedIndex())
	s.answerAtOnce(&api.Response{Version: s.getLastPosition(), UnixMillis: s.PassedMillis, Value: tracedIndex})
}
