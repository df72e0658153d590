package history

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/advice"
	"github.com/tervola/quorate/internal/scope"
)

// Page is an api.History whose samples stay encoded.
type Page struct {
	api.History
	Samples []json.RawMessage `json:"samples"`
}

// GetPage returns what has arrived since cursor.
func (s *Store) GetPage(cursor string) Page {
	numberText, isOwn := strings.CutPrefix(cursor, s.origin+":")
	arrivalNumber, err := strconv.ParseUint(numberText, 10, 63)
	if !isOwn || err != nil {
		arrivalNumber = 0
	}
	records, lastNumber := s.listAfter(arrivalNumber)
	page := Page{Samples: []json.RawMessage{}, History: api.History{
		Cursor: fmt.Sprintf("%s:%d", s.origin, lastNumber), IsComplete: arrivalNumber == 0,
		UnixMillis: s.readTime().UnixMilli(), Outages: s.ListOutages(),
	}}
	for _, record := range selectRecords(records, KindSample) {
		page.Samples = append(page.Samples, record.Body)
	}
	page.Events = joinEvents(selectRecords(records, eventKinds...), nil)
	return page
}

// ListRecentEvents returns the last count events together with others, oldest first.
func (s *Store) ListRecentEvents(count int, others []api.ClusterEvent) []api.ClusterEvent {
	records, _ := s.listAfter(0)
	records = selectRecords(records, eventKinds...)
	return joinEvents(records[max(len(records)-count, 0):], others)
}

// selectRecords returns the records of kinds, oldest first. Of several reports of one event, the earliest counts.
func selectRecords(records []*Record, kinds ...Kind) []*Record {
	selected := sortByTime(slices.DeleteFunc(slices.Clone(records), func(record *Record) bool {
		return !slices.Contains(kinds, record.Kind)
	}))
	isListed := map[string]bool{}
	return slices.DeleteFunc(selected, func(record *Record) bool {
		isRepeated := record.Key != "" && isListed[record.Key]
		isListed[record.Key] = true
		return isRepeated
	})
}

// joinEvents returns a slice that is not nil.
func joinEvents(records []*Record, others []api.ClusterEvent) []api.ClusterEvent {
	events, isListed := append([]api.ClusterEvent{}, others...), map[string]bool{}
	for _, event := range others {
		isListed[event.ID] = true
	}
	for _, record := range records {
		var event api.ClusterEvent
		if !isListed[record.Key] && json.Unmarshal(record.Body, &event) == nil {
			events = append(events, event)
		}
	}
	slices.SortStableFunc(events, func(a, b api.ClusterEvent) int { return cmp.Compare(a.UnixMillis, b.UnixMillis) })
	return events
}

// ComputeAdvice evaluates the writes that the named scope had during the last period, while it had the rules of
// definition. It fails if there are none.
func (s *Store) ComputeAdvice(
	name string, definition *scope.Scope, targetShare float64, period time.Duration,
) (api.ScopeAdvice, error) {
	s.adviceMutex.Lock()
	defer s.adviceMutex.Unlock()
	records, _ := s.listAfter(0)
	minMillis := s.readTime().Add(-period).UnixMilli()
	total, epochs := advice.Period{Scope: name, Rules: definition.FormatRules()}, map[uint64]bool{}
	var startMillis, endMillis int64
	for _, record := range records {
		if record.Kind != KindAdvice || record.UnixMillis < minMillis || !strings.HasPrefix(record.Key, name+" ") {
			continue
		}
		var next advice.Period
		if json.Unmarshal(record.Body, &next) != nil || next.Rules != total.Rules || next.WriteCount == 0 {
			continue
		}
		if len(epochs) == 0 || record.StartMillis < startMillis {
			startMillis = record.StartMillis
		}
		endMillis = max(endMillis, record.UnixMillis)
		epochs[next.Epoch] = true
		total.Merge(&next)
	}
	if total.WriteCount == 0 {
		return api.ScopeAdvice{}, fmt.Errorf("no write of scope %q with its present rules is recorded for the last %v: "+
			"run a typical load under that name first", name, period)
	}
	result := total.ComputeAdvice(definition.Steps[0].Timeout, targetShare)
	result.Rule = definition.Steps[0].Rule.Text
	result.EpochCount = len(epochs)
	result.From = time.UnixMilli(startMillis).UTC()
	result.To = time.UnixMilli(endMillis).UTC()
	return result, nil
}
