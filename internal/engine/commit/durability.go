package commit

import (
	"fmt"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/scope"
)

// ListHolders returns the nodes that have confirmed index.
func (t *Tracker) ListHolders(index uint64) (holders api.NodeSet) {
	for node := range t.Nodes.All() {
		if t.durable[node] >= index {
			holders = holders.With(node)
		}
	}
	return holders
}

// IsVisible reports whether the visible terms of rule hold at index.
func (t *Tracker) IsVisible(rule *scope.Rule, index uint64) bool {
	return index <= rule.FindVisibleIndex(t.applied)
}

// listConfirmers returns the ConfirmedBy of a receipt under rule. A failover does not ask a node that is not yet
// eligible for the base grant, so above the safe index such a node is listed only if rule needs it. The list would
// otherwise show a majority that does not protect the write.
func (t *Tracker) listConfirmers(index uint64, rule scope.Rule) api.NodeSet {
	holders := t.ListHolders(index)
	if index <= t.grants.SafeIndex {
		return holders
	}
	var listed api.NodeSet
	// After a change of the membership, no node is eligible until the new base grant has committed.
	if base := t.grants.usable.find(t.grants.base.fingerprint, true); base != nil {
		listed = holders & base.Eligible
	}
	for node := range (holders & rule.GetNodes() &^ listed).All() {
		if !rule.IsMetBy(listed) {
			listed = listed.With(node)
		}
	}
	return listed
}

// DescribeDurability returns the Rule, ConfirmedBy and AtRisk that the committed write at index has reached.
// original is that write, or nil if it is no longer in memory. Above the safe index, only a step that a table grant
// covers is sure to survive a failover, however many nodes hold the write. After a change of the membership, that
// step's text may mean other nodes.
func (t *Tracker) DescribeDurability(index uint64, original *Transaction) api.Receipt {
	index = t.findDurabilityIndex(index, original)
	async := scope.NewRule("ASYNC", api.NodeSet(0).With(t.Leader), 1)
	receipt := api.Receipt{ConfirmedBy: t.listConfirmers(index, async), Rule: async.Text}
	base := t.grants.base.Rule
	holders := receipt.ConfirmedBy & base.GetNodes()
	switch isSafe := index <= t.grants.SafeIndex; {
	case isSafe && holders == base.GetNodes():
		receipt.Rule = "ALL CLUSTER"
	case isSafe && base.IsMetBy(holders):
		receipt.Rule = base.Text
	case isSafe && holders != 0:
		receipt.Rule = fmt.Sprintf("ANY %d CLUSTER", holders.Count())
	case original != nil && original.waitQueue.scope.nodes == base.GetNodes():
		l := original.waitQueue
		if step := l.findMetStep(index); step < len(l.steps) {
			receipt.Rule = l.scope.steps[step].Rule.Text
			receipt.ConfirmedBy = t.listConfirmers(index, l.scope.steps[step].Rule)
		}
	}
	receipt.AtRisk = receipt.Rule == "ASYNC"
	return receipt
}
