package history

import (
	"fmt"
	"maps"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/advice"
	"github.com/tervola/quorate/internal/engine/monitor"
	"github.com/tervola/quorate/internal/engine/telemetry"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

const (
	// SampleInterval is the usual length of an api.Sample.
	SampleInterval = 2 * time.Second
	// periodLength is the time that one advice record covers. Each sample replaces the record until it is complete.
	periodLength = time.Minute
)

// Sampler turns the telemetry of a node's engine into records. It is not safe for concurrent use.
type Sampler struct {
	// OnReceipts, unless nil, sees each batch too.
	OnReceipts func(*telemetry.Batch)

	store     *Store
	estimator *advice.Estimator
	// state is nil unless a sample is open. It began at startedAt, and its last pass was at passedAt.
	state               *metadata.State
	startedAt, passedAt host.Time
	writes              WriteTotals
	ruleCounts          map[string]uint64
	lagMillis           map[string]float64
	periods             map[string]*openPeriod
}

type openPeriod struct {
	Record
	resolved advice.Period
}

// NewSampler returns a Sampler that adds its records to store.
func NewSampler(store *Store, options monitor.Options) *Sampler {
	s := &Sampler{store: store, estimator: advice.NewEstimator(options), periods: map[string]*openPeriod{}}
	s.resetSample()
	return s
}

func (s *Sampler) resetSample() {
	s.startedAt = s.passedAt
	s.writes = WriteTotals{}
	s.ruleCounts = map[string]uint64{}
	s.lagMillis = map[string]float64{}
}

// AddBatches follows the engine at now. status is nil unless the node leads. needsAdvice brings the advice records up
// to date before the sample ends.
func (s *Sampler) AddBatches(now host.Time, batches []telemetry.Batch, status *api.LeaderStatus, needsAdvice bool) {
	previousPassAt := s.passedAt
	for i := range batches {
		s.addBatch(now, &batches[i])
	}
	switch {
	case status == nil || s.state == nil:
		s.endEpoch(now)
		return
	case s.passedAt != previousPassAt:
		// Without a pass the leader has no lease, and its status may be that of a deposed one.
		s.addStatus(status)
	}
	isComplete := s.passedAt-s.startedAt >= SampleInterval
	if isComplete || needsAdvice {
		s.addPeriods(s.convertTime(s.startedAt, now), s.convertTime(s.passedAt, now))
	}
	if isComplete {
		s.addSample(now)
	}
}

func (s *Sampler) addBatch(now host.Time, batch *telemetry.Batch) {
	if batch.IsFirst {
		s.endEpoch(now)
	}
	s.estimator.AddBatch(batch)
	if passes := batch.Observations; len(passes) > 0 {
		if s.state == nil {
			s.startedAt = passes[0].Time
		}
		s.state = batch.State
		s.passedAt = passes[len(passes)-1].Time
	}
	s.writes.AddBatch(batch)
	countRules(s.ruleCounts, batch)
	if s.OnReceipts != nil {
		s.OnReceipts(batch)
	}
	for _, transition := range batch.Transitions {
		s.store.AddEvent(DescribeTransition(batch.State.Epoch, transition))
	}
	name, epoch := batch.State.GetNodeName(batch.State.Leader), batch.State.Epoch
	for _, outage := range batch.Outages {
		s.store.addOutage(outageReport{Outage: outage, Epoch: epoch, Leader: name})
	}
	if batch.Resignation != "" {
		event := api.ClusterEvent{
			Kind: api.EventLeader, Epoch: epoch, Message: fmt.Sprintf("%s stops leading epoch %d: %s", name, epoch, batch.Resignation),
		}
		if s.state != nil {
			// A paused leader resigns only when it resumes, long after its last pass under the lease.
			event.UnixMillis = s.convertTime(s.passedAt, now)
		}
		s.store.AddEvent(event)
	}
}

func (s *Sampler) addStatus(status *api.LeaderStatus) {
	peaks := s.estimator.TakePeakLags()
	for _, replica := range status.Replicas {
		if member := s.state.FindMember(replica.Name); member != nil && (!replica.LagUnknown || replica.LagMillis > 0) {
			s.lagMillis[replica.Name] = max(s.lagMillis[replica.Name], replica.LagMillis, api.ConvertToMillis(peaks[member.ID]))
		}
	}
}

func (s *Sampler) endEpoch(now host.Time) {
	if s.state == nil {
		return
	}
	s.estimator.EndEpoch()
	s.addPeriods(s.convertTime(s.startedAt, now), s.convertTime(s.passedAt, now))
	s.addSample(now)
	s.state = nil
	clear(s.periods)
}

// convertTime returns the Unix milliseconds of a time before now.
func (s *Sampler) convertTime(earlier, now host.Time) int64 {
	return s.store.readTime().Add(earlier - now).UnixMilli()
}

func (s *Sampler) addSample(now host.Time) {
	if s.passedAt > s.startedAt {
		sample := s.writes.newSample(s.ruleCounts)
		sample.UnixMillis = s.convertTime(s.passedAt, now)
		sample.DurationMillis = api.ConvertToMillis(s.passedAt - s.startedAt)
		sample.Epoch, sample.Leader, sample.LagMillis = s.state.Epoch, s.state.GetNodeName(s.state.Leader), s.lagMillis
		s.store.Add(Record{Kind: KindSample, UnixMillis: sample.UnixMillis}, sample)
	}
	s.resetSample()
}

// addPeriods replaces the advice records that have changed. A record includes the overdue writes while it is the newest
// of its scope.
func (s *Sampler) addPeriods(startMillis, endMillis int64) {
	changed := map[*openPeriod]*advice.Period{}
	findOpen := func(period *advice.Period) *openPeriod {
		key := period.Scope + " " + period.Rules
		open := s.periods[key]
		if open != nil && endMillis-open.StartMillis > periodLength.Milliseconds() {
			s.store.Add(open.Record, &open.resolved)
			open = nil
		}
		if open == nil {
			open = &openPeriod{
				Record:   Record{Kind: KindAdvice, Key: period.Scope + " " + newToken()},
				resolved: advice.Period{Scope: period.Scope, Rules: period.Rules, Epoch: period.Epoch},
			}
			open.StartMillis = max(startMillis, endMillis-periodLength.Milliseconds())
			s.periods[key] = open
		}
		return open
	}
	for _, period := range s.estimator.TakePeriods() {
		open := findOpen(period)
		open.resolved.Merge(period)
		changed[open] = &advice.Period{Scope: period.Scope, Rules: period.Rules, Epoch: period.Epoch}
	}
	for _, overdue := range s.estimator.ListOverdue() {
		changed[findOpen(overdue)] = overdue
	}
	for open, period := range changed {
		period.Merge(&open.resolved)
		open.UnixMillis = endMillis
		s.store.Add(open.Record, period)
	}
	maps.DeleteFunc(s.periods, func(_ string, open *openPeriod) bool {
		return endMillis-open.UnixMillis > periodLength.Milliseconds()
	})
}
