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
		tr.advanceTime(length, delayFaultyNode(func(elapsed time.Duration) time.Duration {
			return peak * (elapsed - start) / length
		}))
	},
	"two replicas at random": func(tr *trace) {
		slowNode := faultyNode - api.NodeID(tr.random.IntN(2))
		tr.advanceTime(tr.drawDuration(4*time.Second, 10*time.Second),
			tr.pauseNodes(1<<slowNode, tr.drawDuration(time.Second, 3*time.Second)))
	},
}

// stallTraces consist mostly of short stalls. A plain threshold has fewer timeouts there, because it has no grace
// period.
var stallTraces = []string{"log-normal stalls of any node", "Pareto outages"}

func TestPoliciesOnHeldOutTraces(t *testing.T) {
	for name, runCycle := range heldOutTraces {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tr := newHealthyTrace(t, strictText)
			for tr.random = rand.New(rand.NewPCG(2027, 8)); tr.elapsed < 10*time.Minute; {
				runCycle(tr)
			}
			recorded := tr.getRecording(t)
			predictive, timeoutOnly := recorded.replay(t, PolicyPredictive), recorded.replay(t, PolicyTimeoutOnly)
			periodic, threshold := recorded.replayChecks(t, periodicCheckPeriod), recorded.replayChecks(t, thresholdPeriod)
			t.Logf("predictive: %v; timeout: %v; periodic: %v; threshold: %v", predictive, timeoutOnly, periodic, threshold)
			timeoutCount := predictive.countWrites(api.ReasonTimeout)
			assert.Less(t, timeoutCount, timeoutOnly.countWrites(api.ReasonTimeout))
			assert.Less(t, timeoutCount, periodic.countWrites(api.ReasonTimeout))
			if !slices.Contains(stallTraces, name) {
				assert.Less(t, timeoutCount, threshold.countWrites(api.ReasonTimeout))
			}
			assert.LessOrEqual(t, len(predictive.listTransitions()), len(threshold.listTransitions()))
		})
	}
}
