package history

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/telemetry"
	"github.com/tervola/quorate/internal/host"
)

// The ID of a scope's event is one of these, the epoch, the time and the scope's name, separated by spaces.
const transitionKeyPrefix, refusalKeyPrefix = "scope ", "refusal "

// inheritanceDelay is the time that a new leader needs to report a fault that continues.
const inheritanceDelay = 4 * time.Second

// ScopeWatch records when a scope starts and stops refusing writes, and ends the degrades and refusals that earlier
// leaders have left open. It is not safe for concurrent use.
type ScopeWatch struct {
	epoch uint64
	// startedAt is the first call in epoch. The earlier epochs' events are compared again at compareAt, since they may
	// arrive late.
	startedAt, compareAt host.Time
	refusals             map[string]refusalState
}

type refusalState struct {
	refusedCount uint64
	isListed     bool
}

// ObserveScopes follows the results of engine.Engine.ReviewScopes in epoch.
func (w *ScopeWatch) ObserveScopes(store *Store, now host.Time, epoch uint64, summaries []telemetry.ScopeSummary) {
	if len(summaries) == 0 {
		return
	}
	if epoch != w.epoch {
		*w = ScopeWatch{epoch: epoch, startedAt: now, compareAt: now + inheritanceDelay}
	}
	previous := w.refusals
	w.refusals = map[string]refusalState{}
	for _, summary := range summaries {
		last := previous[summary.Name]
		hasRefused := summary.RefusedCount != last.refusedCount && summary.RefusedCount > 0
		isRefusing := hasRefused || (last.isListed && summary.IsUnreachable)
		if isRefusing != last.isListed {
			w.addRefusalEvent(store, &summary, isRefusing, store.readTime().UnixMilli())
		}
		w.refusals[summary.Name] = refusalState{summary.RefusedCount, isRefusing}
	}
	if now >= w.compareAt {
		w.compareAt = now + SampleInterval
		w.endInheritedFaults(store, store.readTime().Add(w.startedAt-now).UnixMilli(), summaries)
	}
}

func (w *ScopeWatch) addRefusalEvent(store *Store, summary *telemetry.ScopeSummary, isRefusing bool, unixMillis int64) {
	event := api.ClusterEvent{
		ID: fmt.Sprintf("%s%d %d %s", refusalKeyPrefix, w.epoch, unixMillis, summary.Name), UnixMillis: unixMillis,
		Kind: api.EventRestore, Epoch: w.epoch, IsRecovery: true, Message: "Scope " + summary.Name + " accepts writes again",
	}
	if isRefusing {
		event.Kind, event.IsRecovery = api.EventDegrade, false
		event.Message = fmt.Sprintf("Scope %s refuses writes: its floor %.200s is unreachable (not confirming in time: %s)",
			summary.Name, summary.Floor, strings.Join(summary.Blocking, ", "))
	}
	store.AddEvent(event)
}

// endInheritedFaults dates its events to startMillis, the start of the epoch. A new leader starts each scope at its first
// step, and so reports no transition if that step is met.
func (w *ScopeWatch) endInheritedFaults(store *Store, startMillis int64, summaries []telemetry.ScopeSummary) {
	transitions, refusals := store.findLastScopeEvents(transitionKeyPrefix), store.findLastScopeEvents(refusalKeyPrefix)
	for _, summary := range summaries {
		if last := transitions[summary.Name]; last.Transition != nil && last.Epoch < w.epoch && !summary.IsDegraded &&
			(last.Transition.Degraded || last.Transition.Rule != summary.Rule) {
			store.AddEvent(DescribeTransition(w.epoch, api.ScopeEvent{
				UnixMicros: 1000 * max(startMillis, last.UnixMillis+1), Scope: summary.Name, Rule: summary.Rule,
				Reason: last.Transition.Reason, Detail: fmt.Sprintf("the leader of epoch %d has begun at the first step", w.epoch),
			}))
		}
		if last := refusals[summary.Name]; last.Kind == api.EventDegrade && last.Epoch < w.epoch && !summary.IsUnreachable {
			w.addRefusalEvent(store, &summary, false, max(startMillis, last.UnixMillis+1))
		}
	}
}

// findLastScopeEvents returns, by the scope's name, the latest event whose ID has keyPrefix.
func (s *Store) findLastScopeEvents(keyPrefix string) map[string]api.ClusterEvent {
	records, _ := s.listAfter(0)
	events := map[string]api.ClusterEvent{}
	for _, record := range slices.Backward(selectRecords(records, KindTransition)) {
		name := record.Key[strings.LastIndexByte(record.Key, ' ')+1:]
		var event api.ClusterEvent
		if _, isListed := events[name]; !isListed && strings.HasPrefix(record.Key, keyPrefix) &&
			json.Unmarshal(record.Body, &event) == nil {
			events[name] = event
		}
	}
	return events
}
