package node

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tervola/quorate/internal/base/histogram"
	"github.com/tervola/quorate/internal/engine/telemetry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/history"
)

// commitBounds are bounds of package histogram, so their counts are exact.
var commitBounds = []time.Duration{5e5, 1e6, 2e6, 3e6, 5e6, 1e7, 15e6, 2e7, 25e6, 5e7, 1e8, 25e7, 5e8, 1e9, 25e8}

// commitMetrics sums the receipts that this process has sent as a leader, by scope and by table.
type commitMetrics struct {
	mutex  sync.Mutex
	totals history.WriteTotals
}

func (m *commitMetrics) addBatch(batch *telemetry.Batch) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.totals.AddBatch(batch)
}

// writeCommits also forgets the scopes and tables that state lacks.
func (w sampleWriter) writeCommits(m *commitMetrics, state *metadata.State) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	maps.DeleteFunc(m.totals.Scopes, func(name string, _ *history.WriteSum) bool {
		return name != history.InlineScopes && state.FindScope(name) == nil
	})
	maps.DeleteFunc(m.totals.Tables, func(name string, _ *history.WriteSum) bool {
		return !slices.ContainsFunc(state.Tables, func(table metadata.Table) bool { return table.Name == name })
	})
	for label, sums := range map[string]map[string]*history.WriteSum{"scope": m.totals.Scopes, "table": m.totals.Tables} {
		description := prometheus.NewDesc("quorate_"+label+"_commit_seconds",
			"Time from a write's admission on this leader to its receipt.", []string{label}, nil)
		for name, sum := range sums {
			count, buckets := sum.Latency.GetCount(), map[float64]uint64{}
			for _, bound := range commitBounds {
				buckets[bound.Seconds()] = count - sum.Latency.CountAbove(histogram.FindBucket(bound))
			}
			sample, err := prometheus.NewConstHistogram(description, count, sum.TotalLatency.Seconds(), buckets, name)
			if err != nil {
				sample = prometheus.NewInvalidMetric(description, err)
			}
			w <- sample
		}
	}
}
