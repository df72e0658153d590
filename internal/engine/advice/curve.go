package advice

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/histogram"
)

const latencyQuantile = 0.99

// listCandidates returns the timeouts of the curve, which are bounds of package histogram. The monitor is replayed under
// each: a hold can cost most strict receipts under one timeout and none under the next, so nothing is interpolated.
func listCandidates() (timeouts []time.Duration) {
	for _, millis := range []time.Duration{
		1, 2, 3, 4, 5, 6, 8, 10, 12, 15, 17, 20, 22, 25, 28, 30, 32, 36, 40, 45, 50, 55, 60, 65, 70, 80, 90, 100, 110, 120, 130,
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
		Scope: p.Scope, TargetStrictShare: targetShare, WriteCount: p.GetWriteCount(), Current: p.computePoint(timeout),
	}
	for _, candidate := range listCandidates() {
		point := p.computePoint(candidate)
		result.Curve = append(result.Curve, point)
		if result.TimeoutMillis == nil && point.StrictShare >= targetShare {
			result.TimeoutMillis, result.StrictShare, result.P99Millis = &point.TimeoutMillis, &point.StrictShare, &point.P99Millis
		}
	}
	result.Nodes = p.listNodeCosts(findLimit(timeout))
	return result
}

// findLimit returns the last bucket whose durations are all within timeout, or the first bucket.
func findLimit(timeout time.Duration) histogram.Bucket {
	return max(histogram.FindBucket(min(timeout, MaxTimeout)+1)-1, 0)
}

// computePoint takes the p99 of a timeout between two candidates from the longer one.
func (p *Period) computePoint(timeout time.Duration) api.AdvicePoint {
	writeCount, limit := p.GetWriteCount(), findLimit(timeout)
	strictCount := writeCount
	for _, timeouts := range p.RequiredTimeouts {
		strictCount -= timeouts.CountAbove(limit)
	}
	candidates := listCandidates()
	index, _ := slices.BinarySearch(candidates, min(timeout, MaxTimeout))
	p99 := getOrCreate(&p.Latencies, candidates[index].Milliseconds()).FindQuantile(latencyQuantile)
	return api.AdvicePoint{
		TimeoutMillis: api.ConvertToMillis(timeout), StrictShare: float64(strictCount) / float64(writeCount),
		P99Millis: api.ConvertToMillis(p99),
	}
}

// listNodeCosts returns the nodes that writes have waited for last, with the costliest under timeout first.
func (p *Period) listNodeCosts(timeout histogram.Bucket) []api.NodeCost {
	costs, writeCount := []api.NodeCost{}, float64(p.GetWriteCount())
	for name, timeouts := range p.RequiredTimeouts {
		if name != "" {
			costs = append(costs, api.NodeCost{
				Name: name, DegradedShare: float64(timeouts.CountAbove(timeout)) / writeCount,
				LastShare: float64(timeouts.GetCount()) / writeCount,
			})
		}
	}
	slices.SortFunc(costs, func(a, b api.NodeCost) int {
		return cmp.Or(cmp.Compare(b.DegradedShare, a.DegradedShare), cmp.Compare(b.LastShare, a.LastShare),
			strings.Compare(a.Name, b.Name))
	})
	return costs
}
