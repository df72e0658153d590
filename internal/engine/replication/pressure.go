package replication

import (
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
)

// maxPressurePercent is the Confirm.PressurePercent of a storage.Store whose GetPressure is 1.
const maxPressurePercent = 100

func (l *Log) getPressurePercent() uint64 { return uint64(l.store.GetPressure() * maxPressurePercent) }

func (r *replica) getPressure() float64 { return float64(r.PressurePercent) / maxPressurePercent }

// GetMajorityPressure returns the lowest store pressure that a live majority of the data nodes does not exceed. The
// leader's own counts as 0. So does the result without a live majority: the unreplicated log limits writes then.
func (p *Progress) GetMajorityPressure() float64 {
	pressures := make([]float64, 0, api.MaxMembers)
	for node := range p.states.GetLive().All() {
		pressures = append(pressures, p.replicas[node].getPressure())
	}
	majorityCount := p.nodes.Count()/2 + 1
	if len(pressures) < majorityCount {
		return 0
	}
	slices.Sort(pressures)
	return pressures[majorityCount-1]
}

// SelectBelowPressure returns the live replicas whose store pressure is below limit.
func (p *Progress) SelectBelowPressure(limit float64) (nodes api.NodeSet) {
	for node := range p.states.GetLive().Without(p.state.Leader).All() {
		if p.replicas[node].getPressure() < limit {
			nodes = nodes.With(node)
		}
	}
	return nodes
}

// SelectAppliedAhead returns the replicas whose store is ahead of the leader's by over minLead of the log.
func (p *Progress) SelectAppliedAhead(minLead time.Duration) (nodes api.NodeSet) {
	leaderAge, _ := p.log.frameTimes.findAge(p.log.Applied.Index + 1)
	for node := range p.nodes.Without(p.state.Leader).All() {
		if age, _ := p.log.frameTimes.findAge(p.Applied[node]); leaderAge-age > minLead {
			nodes = nodes.With(node)
		}
	}
	return nodes
}
