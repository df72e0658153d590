// Package hotkeys ranks rows by the write leader's recent samples of operations and conflicts. The samples hold users'
// keys, so they stay in that node's memory, and enter neither the history nor a log.
package hotkeys

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/telemetry"
	"github.com/tervola/quorate/internal/host"
)

const (
	windowLength = 10 * time.Second
	// A report has maxKeyCount rows, of which the first maxContendedCount at most are chosen by their conflicts.
	maxKeyCount, maxContendedCount = 20, 10
	// minSampleCount excludes a row that was drawn by chance, and whose rate would be only the weight of a sample.
	minSampleCount = 3
)

// Window holds the samples of the last windowLength. It is safe for concurrent use.
type Window struct {
	mutex sync.Mutex
	// intervals is oldest first. The first one starts at startedAt.
	intervals []interval
	startedAt host.Time
}

type interval struct {
	endedAt host.Time
	samples []telemetry.KeySamples
}

// AddBatches takes what the engine has recorded up to now.
func (w *Window) AddBatches(now host.Time, batches []telemetry.Batch, isLeading bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// The start of the first call's batches is unknown, and the clock does not begin with the process.
	if !isLeading || w.startedAt == 0 {
		w.intervals, w.startedAt = nil, now
		return
	}
	added := interval{endedAt: now}
	for i := range batches {
		added.samples = append(added.samples, batches[i].Keys)
	}
	w.intervals = append(w.intervals, added)
	for w.intervals[0].endedAt <= now-windowLength {
		w.startedAt = w.intervals[0].endedAt
		w.intervals = w.intervals[1:]
	}
}

// total adds up samples of one kind.
type total struct{ sampleCount, weight int }

func (t *total) addSample(sample telemetry.KeySample) {
	t.sampleCount++
	t.weight += sample.Weight
}

type rowTotals struct {
	row                   api.RowName
	operations, conflicts total
}

// RankKeys returns nil unless the node leads. The result lacks the leader's name.
func (w *Window) RankKeys() *api.HotKeys {
	w.mutex.Lock()
	intervals, startedAt := w.intervals, w.startedAt
	w.mutex.Unlock()
	if len(intervals) == 0 {
		return nil
	}
	rows, allOperations := sumSamples(intervals)
	duration := max(intervals[len(intervals)-1].endedAt-startedAt, time.Millisecond)
	computeRate := func(t total) float64 { return float64(t.weight) / duration.Seconds() }
	report := &api.HotKeys{
		WindowMillis: api.ConvertToMillis(duration), OperationRate: computeRate(allOperations), Keys: []api.HotKey{},
	}
	ranked := selectHighest(rows, maxContendedCount, func(r *rowTotals) total { return r.conflicts })
	rows = slices.DeleteFunc(rows, func(r *rowTotals) bool { return slices.Contains(ranked, r) })
	ranked = append(ranked, selectHighest(rows, maxKeyCount-len(ranked), func(r *rowTotals) total { return r.operations })...)
	for _, r := range ranked {
		conflictRate := computeRate(r.conflicts)
		report.Keys = append(report.Keys, api.HotKey{
			RowName: r.row, OperationRate: max(computeRate(r.operations), conflictRate), ConflictRate: conflictRate,
		})
	}
	return report
}

func sumSamples(intervals []interval) (rows []*rowTotals, allOperations total) {
	rowsByName := map[[2]string]*rowTotals{}
	findRow := func(row api.RowName) *rowTotals {
		name := [2]string{row.Table, row.GetKey()}
		if rowsByName[name] == nil {
			rowsByName[name] = &rowTotals{row: row}
		}
		return rowsByName[name]
	}
	for _, current := range intervals {
		for _, samples := range current.samples {
			for _, sample := range samples.Operations {
				findRow(sample.Row).operations.addSample(sample)
				allOperations.addSample(sample)
			}
			for _, sample := range samples.Conflicts {
				findRow(sample.Row).conflicts.addSample(sample)
			}
		}
	}
	return slices.Collect(maps.Values(rowsByName)), allOperations
}

// selectHighest returns up to count rows in descending order of getTotal.
func selectHighest(rows []*rowTotals, count int, getTotal func(*rowTotals) total) []*rowTotals {
	selected := slices.DeleteFunc(slices.Clone(rows), func(r *rowTotals) bool { return getTotal(r).sampleCount < minSampleCount })
	slices.SortFunc(selected, func(a, b *rowTotals) int {
		return cmp.Or(cmp.Compare(getTotal(b).weight, getTotal(a).weight), cmp.Compare(a.row.Table, b.row.Table),
			cmp.Compare(a.row.GetKey(), b.row.GetKey()))
	})
	return selected[:min(count, len(selected))]
}
