package historycheck

import (
	"slices"
	"sort"

	"github.com/tervola/quorate/internal/api"
)

// checkReceipt verifies the claims of the receipt of a write or an Await.
func (c *checker) checkReceipt(r *Record) {
	c.Counts["receipt "+r.Rule.String()]++
	step := slices.Index(Scopes[r.Scope].Steps, r.Rule)
	if minimum := Tables[r.Item.Table].MinimumRule; minimum != UnknownRule {
		meetsMinimum := (r.Rule != UnknownRule && r.Rule <= minimum) || c.needsEveryNode(r)
		c.expect(MinimumRespected, meetsMinimum, "the rule is below the minimum rule of its table: %v", r)
		if step < 0 && r.Rule == minimum { // The minimum rule has replaced a weaker scope.
			c.expect(HonestReceipts, c.isRuleMet(r), "confirmed_by does not meet the rule: %v", r)
			c.checkDisks(r)
			return
		}
	}
	if !c.expect(FloorRespected, step >= 0, "the rule is no step of scope %s: %v", Scopes[r.Scope].Name, r) {
		return
	}
	hasValidFlags := r.Flags.Has(Degraded) == (step > 0) && r.Flags.Has(HasReason) == (step > 0) &&
		r.Flags.Has(AtRisk) == (r.Rule == Async)
	c.expect(HonestReceipts, hasValidFlags, "degraded, reason or at_risk contradicts the rule: %v", r)
	c.expect(HonestReceipts, c.isRuleMet(r), "confirmed_by does not meet the rule: %v", r)
	c.expect(HonestReceipts, !c.meetsAnyRule(r, Scopes[r.Scope].Steps[:step]), "confirmed_by meets an earlier step: %v", r)
	c.checkDisks(r)
}

// needsEveryNode reports whether the rule of r is ALL CLUSTER by another name, because only two data nodes are members.
func (c *checker) needsEveryNode(r *Record) bool {
	hasTwoMembers := len(c.Nodes) == 2 || slices.ContainsFunc(c.Absences, func(absence Interval) bool {
		return absence.overlaps(r.Start, r.End) && len(c.Nodes)-absence.Nodes.Count() == 2
	})
	return hasTwoMembers && (r.Rule == MajorityCluster || r.Rule == AnyTwoCluster)
}

// meetsAnyRule reports whether receipt r certainly meets one of rules. Without a majority, a rule that
// holds may still lack its grant.
func (c *checker) meetsAnyRule(r *Record, rules []Rule) bool {
	isMet := func(rule Rule) bool { return rule.isMet(r.ConfirmedBy, c.getCluster(), c.groups[r.Leader], r.Leader) }
	return slices.ContainsFunc(rules, isMet) && isMet(MajorityCluster) &&
		!slices.ContainsFunc(c.Absences, func(absence Interval) bool { return absence.overlaps(r.Start, r.End) })
}

func (c *checker) isRuleMet(r *Record) bool {
	cluster, group := c.getCluster(), c.groups[r.Leader]
	return r.Rule.isMet(r.ConfirmedBy, cluster, group, r.Leader) ||
		slices.ContainsFunc(c.Absences, func(absence Interval) bool {
			return absence.overlaps(r.Start, r.End) &&
				r.Rule.isMet(r.ConfirmedBy, cluster&^absence.Nodes, group&^absence.Nodes, r.Leader)
		})
}

// checkDisks compares a receipt with the next audit of each node that it names.
func (c *checker) checkDisks(r *Record) {
	unchecked := r.ConfirmedBy
	if r.Rule == Async {
		unchecked &= 1 << r.Leader // Only the leader must keep an asynchronous write across a failover.
	}
	next := sort.Search(len(c.Audits), func(i int) bool { return c.Audits[i].Time > r.End })
	for i := next; i < len(c.Audits) && unchecked != 0; i++ {
		if audit := &c.Audits[i]; unchecked.Contains(audit.Node) {
			unchecked = unchecked.Without(audit.Node)
			c.expect(ConfirmedOnDisk, !audit.Last.Less(r.Position), "the log in audit %+v ends before the receipt %v", audit, r)
		}
	}
}

// checkLeader verifies P3 for an acknowledged write.
func (c *checker) checkLeader(r *Record) {
	hasValidLeader := c.epochs.mayHaveLed(r.Leader, r.Position.Epoch, r.Position.Epoch)
	if !hasValidLeader && c.mayBeInherited(r) {
		c.Counts["receipt of an inherited write"]++
		first, last := c.epochs.findEpochRange(r.Start, r.End)
		hasValidLeader = c.epochs.mayHaveLed(r.Leader, max(first, r.Position.Epoch+1), last)
	}
	c.expect(SingleLeader, hasValidLeader, "node %d also accepted writes in the epoch of %v",
		c.epochs.getSpan(r.Position.Epoch).leader, r)
	wasIsolated := slices.ContainsFunc(c.Isolations, func(isolation Interval) bool {
		return isolation.containsFirstAttempt(r) && isolation.Nodes.Contains(api.NodeID(r.Leader))
	})
	c.expect(SingleLeader, !wasIsolated, "a leader without a majority accepted %v", r)
}

// checkPartitions verifies that a write made during a partition was confirmed on one side only.
func (c *checker) checkPartitions(r *Record) {
	for _, partition := range c.Partitions {
		if partition.containsFirstAttempt(r) {
			isOneSided := r.ConfirmedBy&partition.Nodes == 0 || r.ConfirmedBy&^partition.Nodes == 0
			c.expect(ConfirmedOnDisk, isOneSided, "confirmed_by has nodes on both sides of a partition: %v", r)
		}
	}
}
