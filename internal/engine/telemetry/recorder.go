// Package telemetry records, inside the write leader's loop, the raw data of the history and of the advice. It affects
// no decision, and computes nothing: another goroutine takes the data and evaluates it. A write costs three counter
// changes and a map lookup, and a pass of the loop one Observation for each index that has changed.
package telemetry

import (
	"math/bits"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/scope"
)

const (
	// maxObservationCount holds about 10 s of a fully loaded leader. Passes beyond it are dropped until the next Take.
	maxObservationCount = 1 << 19
	maxTransitionCount  = 256
)

// Scope identifies one definition of a scope under one leader.
type Scope struct {
	// Name is the text of an inline scope. Name and Definition are immutable.
	Name       string
	Definition *scope.Scope

	// The open pass has admitted writeCount writes, up to lastIndex.
	writeCount uint32
	lastIndex  uint64
	series     map[tableSetHash]*series
	// recentSeries spares most writes that map.
	recentSeries [1 << recentSeriesBits]*series
}

// Kind is the type of an Observation.
type Kind uint8

// Kinds, in their order within a pass.
const (
	// KindWrites says that WriteCount writes of Scope were admitted, of which the last has Index.
	KindWrites Kind = iota
	// KindFramed says that the frames end at Index.
	KindFramed
	// KindDurable and KindApplied give the new Index of Node.
	KindDurable
	KindApplied
	// KindPassEnd ends the pass. Index is the host.Time by which the loop is due to run again.
	KindPassEnd
)

// Observation is one change that a pass of the loop has seen at Time.
type Observation struct {
	Time       host.Time
	Index      uint64
	Scope      *Scope
	WriteCount uint32
	Kind       Kind
	Node       api.NodeID
}

// Batch holds consecutive passes under one State.
type Batch struct {
	State *metadata.State
	// IsFirst says that the passes continue no earlier batch: the epoch has begun, or passes were dropped.
	IsFirst      bool
	Observations []Observation
	Receipts     []Receipts
	Transitions  []api.ScopeEvent
	Outages      []Outage
	Keys         KeySamples
	// Resignation is the reason, for an operator, if the leader has resigned after these passes.
	Resignation string
}

// Outage is an interval in which no write could commit, as one leader knows it. Its times are the cluster's, in Unix
// milliseconds. It replaces an earlier one with the same start.
type Outage struct {
	StartMillis int64 `json:"start_ms"`
	// EndMillis is 0 while the outage lasts.
	EndMillis int64 `json:"end_ms,omitempty"`
	// IsFailover says that it starts at the last frame of the earlier epochs.
	IsFailover bool `json:"failover,omitempty"`
	// Cause is the first api.LeaderStatus.WriteOutage in the interval, if any.
	Cause string `json:"cause,omitempty"`
}

// Recorder outlives the epochs of one engine. Only the engine's loop may call it. A nil Recorder records nothing.
type Recorder struct {
	// batches is not empty, unless state is nil. The last one is open.
	batches          []Batch
	state            *metadata.State
	observationCount int
	// slotCount exceeds every data node that the states have had.
	slotCount int
	// spare is the memory for the observations of the next batch.
	spare []Observation

	// writtenScopes have a writeCount, and changedSeries have receipts.
	writtenScopes []*Scope
	changedSeries []*series
	buckets       bucketCache
	// recorded and framedIndex are what the observations add up to.
	recorded    Progress
	framedIndex uint64

	operationSampler, conflictSampler keySampler
}

// Progress holds the nodes' indexes at the end of a pass.
type Progress struct {
	Durable, Applied api.NodeIndexes
}

// SetState follows the state of a leader. It precedes the other calls of each epoch.
func (r *Recorder) SetState(state *metadata.State) {
	if r == nil {
		return
	}
	isFirst := r.state == nil || r.state.Epoch != state.Epoch
	r.collectReceipts()
	r.state = state
	r.slotCount = max(r.slotCount, bits.Len64(uint64(state.GetVotingReplicas())))
	r.openBatch(isFirst)
}

func (r *Recorder) openBatch(isFirst bool) {
	r.batches = append(r.batches, Batch{State: r.state, IsFirst: isFirst, Observations: r.spare[:0]})
	r.spare = nil
	if isFirst {
		r.recorded = Progress{}
		r.framedIndex = 0
	}
}

// AddWrite records the admission at now of the write at index, which changes tables.
func (r *Recorder) AddWrite(now host.Time, s *Scope, index uint64, tables []api.TableID) Timer {
	if r == nil {
		return Timer{}
	}
	if s.writeCount == 0 {
		r.writtenScopes = append(r.writtenScopes, s)
	}
	s.writeCount++
	s.lastIndex = index
	return Timer{s.findSeries(tables), now}
}

// AddTransition records a scope's degrade or restore.
func (r *Recorder) AddTransition(transition api.ScopeEvent) {
	if r == nil {
		return
	}
	if batch := &r.batches[len(r.batches)-1]; len(batch.Transitions) < maxTransitionCount {
		batch.Transitions = append(batch.Transitions, transition)
	}
}

// AddOutage records the start, the cause or the end of an outage.
func (r *Recorder) AddOutage(outage Outage) {
	if r == nil {
		return
	}
	if batch := &r.batches[len(r.batches)-1]; len(batch.Outages) < maxTransitionCount {
		batch.Outages = append(batch.Outages, outage)
	}
}

// SetResignation records why the leader gives up its epoch.
func (r *Recorder) SetResignation(reason string) {
	if r != nil {
		r.batches[len(r.batches)-1].Resignation = reason
	}
}

// EndPass records the pass of the loop at now, after which the loop is due to run again by deadline.
func (r *Recorder) EndPass(now, deadline host.Time, framedIndex uint64, durable, applied *api.NodeIndexes) {
	if r == nil {
		return
	}
	batch := &r.batches[len(r.batches)-1]
	list := batch.Observations
	for _, s := range r.writtenScopes {
		list = append(list, Observation{Kind: KindWrites, Time: now, Index: s.lastIndex, Scope: s, WriteCount: s.writeCount})
		s.writeCount = 0
	}
	r.writtenScopes = r.writtenScopes[:0]
	if r.observationCount >= maxObservationCount {
		return
	}
	if framedIndex != r.framedIndex {
		r.framedIndex = framedIndex
		list = append(list, Observation{Kind: KindFramed, Time: now, Index: framedIndex})
	}
	list = r.appendChanges(list, Observation{Kind: KindDurable, Time: now}, &r.recorded.Durable, durable)
	list = r.appendChanges(list, Observation{Kind: KindApplied, Time: now}, &r.recorded.Applied, applied)
	list = append(list, Observation{Kind: KindPassEnd, Time: now, Index: uint64(min(max(deadline, now), now+time.Hour))})
	r.observationCount += len(list) - len(batch.Observations)
	batch.Observations = list
}

func (r *Recorder) appendChanges(
	list []Observation, observation Observation, recorded, current *api.NodeIndexes,
) []Observation {
	for node, index := range current[:r.slotCount] {
		if recorded[node] != index {
			recorded[node] = index
			observation.Node = api.NodeID(node)
			observation.Index = index
			list = append(list, observation)
		}
	}
	return list
}

// Take returns what was recorded since its last call. The caller gives up previous, the result of that call.
func (r *Recorder) Take(previous []Batch) []Batch {
	if r.state == nil {
		return nil
	}
	r.collectReceipts()
	batches := r.batches
	batches[len(batches)-1].Keys = KeySamples{r.operationSampler.takeSamples(), r.conflictSampler.takeSamples()}
	if len(previous) > 0 {
		r.spare = previous[0].Observations
	}
	r.batches = nil
	r.openBatch(r.observationCount >= maxObservationCount)
	r.observationCount = 0
	return batches
}
