package engine

import (
	"math"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/scope"
)

// listShortTimeouts returns the steps that expire before the network could meet their rule. getRoundTrip returns the
// round trip from the leader to a node without any queue or disk, or 0 if that is not known. So a step that is listed
// is late however healthy the nodes are.
func listShortTimeouts(steps []scope.Step, getRoundTrip func(api.NodeID) time.Duration) (short []api.ShortTimeout) {
	var timeout time.Duration
	for _, step := range steps {
		timeout += step.Timeout
		// A nearer node counts as a higher index, so FindIndex selects the farthest node that the rule needs.
		var proximities api.NodeIndexes
		for node := range step.Rule.GetNodes().All() {
			proximities[node] = math.MaxUint64 - uint64(getRoundTrip(node))
		}
		roundTrip := time.Duration(math.MaxUint64 - step.Rule.FindIndex(&proximities, step.Rule.GetNodes()))
		if roundTrip > timeout {
			short = append(short, api.ShortTimeout{
				Rule: step.Rule.Text, TimeoutMicros: timeout.Microseconds(), RoundTripMicros: roundTrip.Microseconds(),
			})
		}
	}
	return short
}
