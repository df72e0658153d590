package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/histogram"
	"github.com/tervola/quorate/internal/engine/telemetry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/scope"
)

const (
	// maxSampleEntryCount bounds the rules, the scopes and the tables of a sample.
	maxSampleEntryCount = 24
	// maxRuleLength bounds the text of a rule in a sample.
	maxRuleLength = 120
	// InlineScopes stands for all scopes that clients send as text. No name has parentheses.
	InlineScopes = "(inline)"
)

// WriteTotals sums receipts. The zero value is empty.
type WriteTotals struct {
	Total          WriteSum
	Scopes, Tables map[string]*WriteSum
}

// WriteSum is the exact form of api.WriteStats.
type WriteSum struct {
	Latency       histogram.Histogram
	TotalLatency  time.Duration
	DegradedCount uint64
}

func (w *WriteSum) addReceipts(receipts *telemetry.Receipts) {
	w.Latency.Merge(receipts.Latency)
	w.TotalLatency += receipts.TotalLatency
	w.DegradedCount += receipts.Latency.GetCount() - receipts.StepCounts[0]
}

func (w *WriteSum) getStats() api.WriteStats {
	return api.WriteStats{
		Count: w.Latency.GetCount(), DegradedCount: w.DegradedCount,
		P50Millis: api.ConvertToMillis(w.Latency.FindQuantile(0.5)),
		P99Millis: api.ConvertToMillis(w.Latency.FindQuantile(0.99)),
	}
}

// AddBatch adds the receipts of batch.
func (t *WriteTotals) AddBatch(batch *telemetry.Batch) {
	if t.Scopes == nil {
		t.Scopes = map[string]*WriteSum{}
		t.Tables = map[string]*WriteSum{}
	}
	addTo := func(sums map[string]*WriteSum, name string, receipts *telemetry.Receipts) {
		if sums[name] == nil {
			sums[name] = new(WriteSum)
		}
		sums[name].addReceipts(receipts)
	}
	for i := range batch.Receipts {
		receipts := &batch.Receipts[i]
		t.Total.addReceipts(receipts)
		if scope.IsName(receipts.Scope.Name) {
			addTo(t.Scopes, receipts.Scope.Name, receipts)
		} else {
			addTo(t.Scopes, InlineScopes, receipts)
		}
		for _, table := range batch.State.GetTableNames(receipts.Tables) {
			if !metadata.IsInternalTable(table) {
				addTo(t.Tables, table, receipts)
			}
		}
	}
}

// countRules adds the receipts of batch to counts, by the rule that they name.
func countRules(counts map[string]uint64, batch *telemetry.Batch) {
	for _, receipts := range batch.Receipts {
		for step, count := range receipts.StepCounts {
			if count > 0 {
				counts[fmt.Sprintf("%.*s", maxRuleLength, receipts.Scope.Definition.Steps[step].Rule.Text)] += count
			}
		}
	}
}

func (t *WriteTotals) newSample(ruleCounts map[string]uint64) api.Sample {
	return api.Sample{
		Total: t.Total.getStats(), Rules: selectBusiest(ruleCounts, func(count uint64) uint64 { return count }),
		Scopes: describeBusiest(t.Scopes), Tables: describeBusiest(t.Tables),
	}
}

func describeBusiest(sums map[string]*WriteSum) map[string]api.WriteStats {
	stats := map[string]api.WriteStats{}
	for name, sum := range sums {
		stats[name] = sum.getStats()
	}
	return selectBusiest(stats, func(entry api.WriteStats) uint64 { return entry.Count })
}

// selectBusiest deletes all but maxSampleEntryCount entries.
func selectBusiest[Entry any](entries map[string]Entry, getCount func(Entry) uint64) map[string]Entry {
	names := slices.SortedFunc(maps.Keys(entries), func(a, b string) int {
		return cmp.Or(cmp.Compare(getCount(entries[b]), getCount(entries[a])), cmp.Compare(a, b))
	})
	for _, name := range names[min(len(names), maxSampleEntryCount):] {
		delete(entries, name)
	}
	return entries
}
