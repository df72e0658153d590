package advice

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/api"
)

const latencyQuantile = 0.99

// listCandidates returns the timeouts of the curve: fewer than 64, for a levelSet. The monitor is replayed under each.
// A hold can cost most strict receipts under one timeout and none under the next, so nothing is interpolated.
func listCandidates() (timeouts []time.Duration) {
	for _, millis := range []time.Duration{
		1, 2, 3, 4, 5, 6, 8, 10, 12, 15, 17, 20, 22, 25, 28, 30, 32, 36, 40, 45, 50, 55, 60, 65, 70, 80, 90, 100, 110, 120,
		130,
		150, 170, 200, 220, 250, 300, 340, 400, 500, 600, 800, 1000, 1200, 1500, 2000, 2500, 3000, 4000, 5000, 7000,
	} {
		timeouts = append(timeouts, millis*time.Millisecond)
	}
	return append(timeouts, MaxTimeout)
}

// ComputeAdvice fills in what follows from the writes of p, which is not empty. timeout is the scope's present one, and
// targetShare is from 0 to 1.
func (p *Period) ComputeAdvice(timeout time.Duration, targetShare float64) api.ScopeAdvice {
	result := api.ScopeAdvice{
		Scope: p.Scope, TargetStrictShare: targetShare, WriteCount: p.WriteCount, Warnings: []string{},
	}
	candidates := listCandidates()
	for _, candidate := range candidates {
		point := p.getOutcome(candidate).computePoint(candidate)
		result.Curve = append(result.Curve, point)
		if result.TimeoutMillis == nil && point.StrictShare >= targetShare {
			result.TimeoutMillis = &point.TimeoutMillis
			result.StrictShare = &point.StrictShare
			result.P99Millis = &point.P99Millis
		}
	}
	current := p.Outcomes[timeout]
	if current == nil {
		index, _ := slices.BinarySearch(candidates, timeout)
		substitute := candidates[max(index-1, 0)]
		current = p.getOutcome(substitute)
		result.Warnings = append(result.Warnings, fmt.Sprintf(
			"No write has had the present timeout of %v yet, so its figures are those of %v.", timeout, substitute))
	}
	result.Current, result.Nodes = current.computePoint(timeout), p.listNodeCosts(current)
	return result
}

func (o *Outcome) computeShare(count uint64) float64 {
	return float64(count) / float64(max(o.Latency.GetCount(), 1))
}

func (o *Outcome) computePoint(timeout time.Duration) api.AdvicePoint {
	strictCount := o.Latency.GetCount()
	for _, count := range o.DegradedCounts {
		strictCount -= count
	}
	return api.AdvicePoint{
		TimeoutMillis: api.ConvertToMillis(timeout), StrictShare: o.computeShare(strictCount),
		P99Millis: api.ConvertToMillis(o.Latency.FindQuantile(latencyQuantile)),
	}
}

// listNodeCosts returns the nodes that writes have waited for last, with the costliest under outcome first.
func (p *Period) listNodeCosts(outcome *Outcome) []api.NodeCost {
	costs := []api.NodeCost{}
	for name, count := range p.LastCounts {
		costs = append(costs, api.NodeCost{
			Name: name, LastShare: float64(count) / float64(p.WriteCount),
			DegradedShare: outcome.computeShare(outcome.DegradedCounts[name]),
		})
	}
	slices.SortFunc(costs, func(a, b api.NodeCost) int {
		return cmp.Or(cmp.Compare(b.DegradedShare, a.DegradedShare), cmp.Compare(b.LastShare, a.LastShare),
			strings.Compare(a.Name, b.Name))
	})
	return costs
}
