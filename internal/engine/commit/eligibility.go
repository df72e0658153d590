package commit

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/scope"
)

// eligibilityTimeout is how long a node stays eligible for the base grant after it last kept up.
const eligibilityTimeout = time.Second

// eligibility narrows the base grant to the nodes that keep up. A failover need not account for the others, so one
// node that has been down for long does not make it wait when a second one restarts. The price is one control
// command before a returning node counts toward the safe index again.
type eligibility struct {
	// activeUntil is when each node's eligibility expires.
	activeUntil [api.MaxMembers]host.Time
	// nodes is the last result of update. It meets the rule.
	nodes api.NodeSet
}

// update returns the eligible nodes. active holds the nodes that keep up now.
func (e *eligibility) update(now host.Time, rule scope.Rule, active api.NodeSet) api.NodeSet {
	members := rule.GetNodes()
	if e.nodes == 0 {
		active = members
	}
	var recent api.NodeSet
	for node := range members.All() {
		if active.Contains(node) {
			e.activeUntil[node] = now + eligibilityTimeout
		}
		if now < e.activeUntil[node] {
			recent = recent.With(node)
		}
	}
	switch retained := (e.nodes | recent) & members; {
	case rule.IsMetBy(recent):
		e.nodes = recent
	case rule.IsMetBy(retained):
		e.nodes = retained
	default:
		e.nodes = members
	}
	return e.nodes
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
