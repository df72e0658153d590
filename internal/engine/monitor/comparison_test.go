package monitor

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tervola/quorate/internal/api"
)

// heldOutTraces had no part in the choice of parameters; do not tune on them. Each function runs one cycle.
var heldOutTraces = map[string]func(*trace){
	"log-normal stalls of any node": func(tr *trace) {
		tr.stallRandomNodes(time.Minute, 5*time.Second, func() time.Duration {
			return time.Duration(float64(15*ms) * math.Exp(tr.random.NormFloat64()))
		})
	},
	"Pareto outages": func(tr *trace) {
		outage := min(time.Duration(float64(100*ms)/(1-tr.random.Float64())), 30*time.Second)
		tr.advanceTime(outage+tr.drawDuration(5*time.Second, 40*time.Second), tr.pauseNodes(1<<faultyNode, outage))
	},
	"random walk": func(tr *trace) {
		latency := 15 * ms
		tr.advanceTime(10*time.Minute, delayFaultyNode(func(time.Duration) time.Duration {
			latency = min(max(latency+time.Duration(tr.random.NormFloat64()*float64(ms/10)), healthyLatency), 40*ms)
			return latency
		}))
	},
	"sawtooth": func(tr *trace) {
		start, length, peak := tr.elapsed, tr.drawDuration(2*time.Second, 12*time.Second), tr.drawDuration(25*ms, 200*ms)
		tr.advanceTime(length, delayFaultyNode(func(elapsed time.Duration) time.Duration { return peak * (elapsed - start) / length }))
	},
	"two replicas at random": func(tr *trace) {
		slowNode := faultyNode - api.NodeID(tr.random.IntN(2))
		tr.advanceTime(tr.drawDuration(4*time.Second, 10*time.Second), tr.pauseNodes(1<<slowNode, tr.drawDuration(time.Second, 3*time.Second)))
	},
}

// stallTraces consist mostly of short stalls. PolicyThreshold has fewer timeouts there, because it has no grace period.
var stallTraces = []string{"log-normal stalls of any node", "Pareto outages"}

func TestPoliciesOnHeldOutTraces(t *testing.T) {
	for name, runCycle := range heldOutTraces {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tr := newHealthyTrace(t, PolicyTimeoutOnly, strictText)
			for tr.random = rand.New(rand.NewPCG(2027, 8)); tr.elapsed < 10*time.Minute; {
				runCycle(tr)
			}
			recorded, results := tr.getRecording(t), map[Policy]receipts{}
			for policy := range Policy(len(policyNames)) {
				results[policy] = recorded.replay(t, policy)
				t.Log(policy, results[policy])
			}
			predictive := results[PolicyPredictive]
			rivals := []Policy{PolicyTimeoutOnly, PolicyPeriodic, PolicyThreshold}
			if slices.Contains(stallTraces, name) {
				rivals = rivals[:2]
			}
			for _, policy := range rivals {
				assert.Less(t, predictive.countWrites(api.ReasonTimeout), results[policy].countWrites(api.ReasonTimeout), policy)
			}
			assert.LessOrEqual(t, len(predictive.listTransitions()), len(results[PolicyThreshold].listTransitions()))
		})
	}
}
