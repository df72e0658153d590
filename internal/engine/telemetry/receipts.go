package telemetry

import (
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/histogram"
	"github.com/tervola/quorate/internal/host"
)

// maxSeriesCount bounds the table sets that one Scope remembers. It forgets them all when it has more.
const maxSeriesCount = 1024

const recentSeriesBits = 4

// Receipts describes the acknowledged writes of one scope to one set of tables.
type Receipts struct {
	Scope *Scope
	// Tables is immutable.
	Tables []api.TableID
	// StepCounts counts them by the step that they met.
	StepCounts []uint64
	// Latency runs from the admission to the receipt, and TotalLatency is its sum.
	Latency      histogram.Histogram
	TotalLatency time.Duration
}

// series accumulates Receipts until they join a batch. StepCounts is nil unless it is in Recorder.changedSeries.
type series struct{ Receipts }

type tableSetHash uint64

// Timer follows one write from its admission to its receipt. The zero value records nothing.
type Timer struct {
	series    *series
	startedAt host.Time
}

// bucketCache saves the search for the writes that share both their admission and their receipt's pass.
type bucketCache struct {
	latency time.Duration
	bucket  histogram.Bucket
}

func (s *Scope) findSeries(tables []api.TableID) *series {
	var hash tableSetHash
	for _, table := range tables {
		hash = (hash + tableSetHash(table) + 1) * 0x9e3779b97f4a7c15
	}
	recent := &s.recentSeries[hash>>(64-recentSeriesBits)]
	if *recent != nil && slices.Equal((*recent).Tables, tables) {
		return *recent
	}
	found := s.series[hash]
	if found == nil || !slices.Equal(found.Tables, tables) {
		if s.series == nil || len(s.series) >= maxSeriesCount {
			s.series = map[tableSetHash]*series{}
		}
		found = &series{Receipts{Scope: s, Tables: slices.Clone(tables)}}
		s.series[hash] = found
	}
	*recent = found
	return found
}

// AddReceipt records that the write of timer is acknowledged at now, under step.
func (r *Recorder) AddReceipt(now host.Time, timer Timer, step int) {
	s := timer.series
	if s == nil {
		return
	}
	if s.StepCounts == nil {
		s.StepCounts = make([]uint64, len(s.Scope.Definition.Steps))
		r.changedSeries = append(r.changedSeries, s)
	}
	if latency := now - timer.startedAt; latency != r.buckets.latency {
		r.buckets = bucketCache{latency, histogram.FindBucket(latency)}
	}
	s.StepCounts[step]++
	s.TotalLatency += r.buckets.latency
	s.Latency.Add(r.buckets.bucket, 1)
}

func (r *Recorder) collectReceipts() {
	for _, s := range r.changedSeries {
		batch := &r.batches[len(r.batches)-1]
		batch.Receipts = append(batch.Receipts, s.Receipts)
		s.Receipts = Receipts{Scope: s.Scope, Tables: s.Tables}
	}
	r.changedSeries = nil
}
