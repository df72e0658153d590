package commit

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/scope"
)

// selectEligible narrows the base grant to the active nodes. A failover need not account for the others, so one
// node that has been down for long does not make it wait when a second one restarts. The price is one control
// command before a returning node counts toward the safe index again. The result meets rule; previous is the last one.
func selectEligible(rule scope.Rule, active, previous api.NodeSet) api.NodeSet {
	members := rule.GetNodes()
	for _, nodes := range []api.NodeSet{active & members, (active | previous) & members} {
		if rule.IsMetBy(nodes) {
			return nodes
		}
	}
	return members
}

// findAhead returns the nodes that have confirmed an entry beyond index. However slow, they can raise the safe index.
func findAhead(durable *api.NodeIndexes, nodes api.NodeSet, index uint64) (ahead api.NodeSet) {
	for node := range nodes.All() {
		if durable[node] > index {
			ahead = ahead.With(node)
		}
	}
	return ahead
}
