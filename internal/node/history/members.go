package history

import (
	"cmp"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// The IDs of MemberWatch's events are one of these, the member's name, a space and a token.
const silentKeyPrefix, answeringKeyPrefix = "silent ", "answering "

// MemberWatch records when a member stops and resumes answering the leader's heartbeats. A member that stays down
// cannot report that itself, and a witness keeps no history. It is not safe for concurrent use.
type MemberWatch struct {
	// leasedSince is the first of the consecutive calls under the lease of epoch, and observedAt the last.
	leasedSince, observedAt host.Time
	epoch                   uint64
	// answeredAt holds the last call that has found each member answering, until its silence is recorded.
	answeredAt map[string]host.Time
}

// ObserveView follows the node's control view, which may be nil, several times in each metadata.AnswerTimeout.
func (w *MemberWatch) ObserveView(store *Store, now host.Time, view *metadata.View) {
	if view == nil || view.LeaseUntil <= now {
		return
	}
	// A leader that is new, or was paused, has had no time to hear every member.
	if view.State.Epoch != w.epoch || now-w.observedAt > metadata.AnswerTimeout {
		w.leasedSince, w.epoch, w.answeredAt = now, view.State.Epoch, map[string]host.Time{}
	}
	w.observedAt = now
	lastReports := store.findMemberReports()
	for _, member := range view.State.Members {
		if member.Role == metadata.RoleReadReplica {
			continue // It answers no heartbeat.
		}
		last := lastReports[member.Name]
		isListedAsSilent := last != nil && strings.HasPrefix(last.Key, silentKeyPrefix)
		addEvent := func(keyPrefix, text string, age time.Duration) {
			event := api.ClusterEvent{
				ID: keyPrefix + member.Name + " " + newToken(), UnixMillis: store.readTime().Add(-age).UnixMilli(),
				Kind: api.EventNode, Epoch: w.epoch, IsRecovery: isListedAsSilent,
				Message: member.Name + text,
			}
			if last != nil {
				event.UnixMillis = max(event.UnixMillis, last.UnixMillis+1)
			}
			store.AddEvent(event)
		}
		switch {
		case view.AnsweringNodes.Contains(member.ID) || member.ID == view.Self:
			w.answeredAt[member.Name] = now
			if isListedAsSilent {
				addEvent(answeringKeyPrefix, " answers again", 0)
			}
		case !isListedAsSilent && now-w.leasedSince >= metadata.AnswerTimeout:
			silentSince := w.leasedSince
			if answeredAt, hasAnswered := w.answeredAt[member.Name]; hasAnswered {
				silentSince = answeredAt - metadata.AnswerTimeout
			} else if member.IsBeingAdded() {
				continue
			}
			addEvent(silentKeyPrefix, " does not answer the leader: it is down, paused or cut off", now-silentSince)
			delete(w.answeredAt, member.Name)
		}
	}
}

// findMemberReports returns the last event of any leader's MemberWatch about each member.
func (s *Store) findMemberReports() map[string]*Record {
	records, _ := s.listAfter(0)
	lastReports := map[string]*Record{}
	for _, record := range records {
		if record.Kind != KindEvent {
			continue
		}
		prefix, rest, _ := strings.Cut(record.Key, " ")
		name, _, _ := strings.Cut(rest, " ")
		isReport := prefix+" " == silentKeyPrefix || prefix+" " == answeringKeyPrefix
		if isReport && cmp.Or(lastReports[name], record).UnixMillis <= record.UnixMillis {
			lastReports[name] = record
		}
	}
	return lastReports
}
