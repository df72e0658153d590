package sim

import (
	"math"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// notRecovered is node.crashRecoveryEpoch from a crash until the node has caught up.
const notRecovered = math.MaxUint64

// checkLossesHaveCauses checks the records that no earlier state had. Unless a node has been given up, each needs a
// fault that can have taken a write of its epoch. Clean stops, pauses, partitions and recovered crashes are none.
func (o *oracle) checkLossesHaveCauses(state *metadata.State) {
	firstOffset := max(o.checkedLossCount, len(o.firstState.Losses))
	if len(state.Losses) <= firstOffset {
		return
	}
	o.checkedLossCount = len(state.Losses)
	if o.eventCounts["fence_expired"] > 0 || o.getDeclaredNodes() != 0 {
		return
	}
	for _, loss := range state.Losses[firstOffset:] {
		if !o.hasLossCause(&loss) {
			o.fail(CheckerLossRecord, "no crash, disk fault or declare-lost can have caused the record %+v", loss)
		}
	}
}

// hasLossCause requires of a possible loss that a suspect is eligible for a grant of its tables, or that the suspects
// meet a log grant: one alone, or several of which one has been replaced. Torn logs of more nodes than may roll back
// are a cause too, since the failover need not have heard from the rest of a majority.
func (o *oracle) hasLossCause(loss *metadata.Loss) bool {
	suspects, replaced := o.findSuspectSlots(loss.Epoch)
	if suspects == 0 || !loss.IsPossible {
		return suspects != 0
	}
	isCause := func(grant metadata.Grant) bool {
		eligible := grant.Eligible & suspects
		if !grant.IsLogGrant() {
			isNamed := func(table api.TableID) bool { return slices.Contains(loss.Tables, table) }
			return grant.Epoch == loss.Epoch && eligible != 0 && slices.ContainsFunc(grant.Tables, isNamed)
		}
		return grant.Epoch >= loss.Epoch && grant.Rule.IsMetBy(eligible) && eligible&(replaced|grant.FindSoleHolders()) != 0
	}
	var torn api.NodeSet
	for _, n := range o.nodes {
		if n.isDataNode() && n.hasTornLog {
			torn = torn.With(n.slot)
		}
	}
	for _, state := range o.controlStates {
		exceedsRollbackLimit := func(grant metadata.Grant) bool {
			return grant.IsLogGrant() && grant.Epoch >= loss.Epoch &&
				(grant.Eligible&torn).Count() > state.GetRollbackLimit()
		}
		if slices.ContainsFunc(state.Grants, isCause) || slices.ContainsFunc(state.Grants, exceedsRollbackLimit) {
			return true
		}
	}
	return false
}

// findSuspectSlots returns the data nodes that may have lost confirmations of epoch, and those of them that had to
// catch up as a new incarnation in that epoch or a later one.
// Both are empty unless one of them has crashed or has a torn log. node.stopCleanly can tear an append, as in seed
// 34003997, so a torn log does not imply a crash.
func (o *oracle) findSuspectSlots(epoch uint64) (suspects, replaced api.NodeSet) {
	for _, state := range o.controlStates {
		if state.Epoch >= epoch {
			replaced |= state.GetVotingReplicas() &^ state.GetCaughtUpReplicas()
		}
	}
	var crashed api.NodeSet
	for _, n := range o.nodes {
		if n.isDataNode() && (n.hasCrashed || n.hasTornLog) {
			crashed = crashed.With(n.slot)
		}
		if n.isDataNode() && (n.crashRecoveryEpoch > epoch || n.hasTornLog) {
			suspects = suspects.With(n.slot)
		}
	}
	replaced &= crashed
	if suspects |= replaced; suspects&crashed == 0 {
		return 0, 0
	}
	return suspects, replaced
}
