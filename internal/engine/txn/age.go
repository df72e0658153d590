package txn

import "github.com/tervola/quorate/internal/api"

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
	if r.Since != (api.Position{}) {
		if err := s.checkSince(r.Since); err != nil {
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

func (s *Sequencer) checkSince(since api.Position) *api.Error {
	// This also keeps a request out of every epoch before that of its Since, on which resolveTables relies.
	if s.getLastPosition().Less(since) {
		return api.Errorf(api.CodeErr, "%s %v is beyond the end of this cluster's log, %v",
			api.StaleSincePrefix, since, s.getLastPosition())
	}
	if s.state.IsForeign(since) {
		return api.Errorf(api.CodeErr, "%s %v belongs to another cluster, or to history that a restore discarded",
			api.StaleSincePrefix, since)
	}
	if forgotten := s.horizon.ForgottenIndex; forgotten != 0 && s.state.History.FindSharedIndex(since) <= forgotten {
		s.host.CountEvent("stale_since_refused")
		return api.Errorf(api.CodeUnknown,
			"%s %v is older than the remembered request IDs: this attempt had no effect, but an earlier one may have",
			api.StaleSincePrefix, since)
	}
	return nil
}

func (s *Sequencer) getLastPosition() api.Position {
	return api.Position{Epoch: s.state.Epoch, Index: s.appender.GetLastIndex()}
}

func (s *Sequencer) sequencePosition() {
	s.answerAtOnce(&api.Response{Version: s.getLastPosition(), UnixMillis: s.host.WallTime().UnixMilli()})
}
