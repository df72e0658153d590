package sim

import (
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/gateway"
)

// rankTimeline records, in order of time, each increase of the highest rank that completed calls have reached.
type rankTimeline []timedRank

type timedRank struct {
	at   time.Duration
	rank int
}

func (t *rankTimeline) raiseRank(at time.Duration, rank int) {
	if rank > t.findRankBefore(at+1) {
		*t = append(*t, timedRank{at, rank})
	}
}

func (t *rankTimeline) findRankBefore(at time.Duration) int {
	if count := sort.Search(len(*t), func(i int) bool { return (*t)[i].at >= at }); count > 0 {
		return (*t)[count-1].rank
	}
	return 0
}

// checkCalls checks every response, and with them strict serializability. In order of completion, each
// linearizable call takes the lowest rank that explains it and is not below that of any call that
// completed before it began. Each write must then lie above the calls that completed before it began.
func (o *serialOrder) checkCalls() {
	for _, c := range o.completedCalls {
		switch c.Request.Kind {
		case api.KindWrite:
			o.checkWriteCall(c)
		case api.KindGet, api.KindRange:
			o.checkRead(c)
		case api.KindQuery:
			o.checkQuery(c)
		case api.KindSnapshot:
			o.checkSnapshot(c)
		case api.KindAwait:
			o.checkPositionError(c)
		case api.KindOutcome, api.KindCancel:
			o.checkOutcome(c)
		default:
		}
		if write := o.writes[c.Response.Receipt.Position]; write.isEffective() {
			c.rank = write.rank
			o.acknowledged.raiseRank(c.completedAt, c.rank)
		}
		o.observed.raiseRank(c.completedAt, c.rank)
	}
	for _, write := range o.effective {
		if origin := o.findOrigin(write); origin != nil && !isExpiry(write) {
			if rank := o.observed.findRankBefore(origin.invokedAt); rank >= write.rank {
				o.fail(CheckerSerializability, "%v took effect at %v, but a call had observed %v before it began", origin,
					write.version, o.getVersion(rank))
			}
		}
	}
}

func (o *serialOrder) getVersion(rank int) api.Position {
	if rank == 0 {
		return api.Position{}
	}
	return o.effective[rank-1].version
}

// findEarlierWrite returns one of writes that was logged before c began, or nil.
func findEarlierWrite(c *call, writes []*loggedWrite) *loggedWrite {
	for _, write := range writes {
		if write.loggedAt < c.invokedAt {
			return write
		}
	}
	return nil
}

func (o *serialOrder) checkWriteCall(c *call) {
	if earlier := findEarlierWrite(c, o.effectiveByID[c.getIdentity()]); earlier != nil &&
		c.hasError(api.CodeConflict, api.CodeAborted) {
		o.fail(CheckerAtMostOnce, "%v was evaluated again after its attempt at %v, which took effect", c, earlier.version)
	}
	if !c.hasError(api.CodeConflict) {
		return
	}
	// No client can name this version in a condition.
	unassigned := api.Position{Epoch: c.servedEpoch}
	// A resend gets the conflict of the request's first attempt again.
	minRank := o.observed.findRankBefore(o.attempts[c.getIdentity()][0].invokedAt)
	if definition := findIndexConflict(c); definition != nil {
		o.checkIndexConflict(c, definition, minRank)
		return
	}
	for _, lostRows := range o.combineLostRows(c)[1:] {
		conflicts := func(rank int) bool { return o.model.evaluateWithRows(c, rank, unassigned, lostRows) == nil }
		if o.searchRanks(minRank, conflicts) != noRank {
			o.countEvent("conflict_excused_by_lost_row")
			return
		}
	}
	c.rank = o.findExplainingRank(c, CheckerSerializability, minRank, func(rank int) bool {
		return o.model.evaluateTransaction(c, rank, unassigned) == nil
	})
}

// combineLostRows returns each choice of at most one lost row for each key that c reads. The first choice is empty.
func (o *serialOrder) combineLostRows(c *call) []map[tableKey]row {
	choices, isCombined := []map[tableKey]row{{}}, map[tableKey]bool{}
	for i := range c.Request.Operations {
		key := getOperationKey(&c.Request.Operations[i])
		if !readsKey(c.Request.Operations[i]) || isCombined[key] {
			continue
		}
		isCombined[key] = true
		earlierChoices := choices
		for _, lostRow := range o.listLostRows(c, key) {
			for _, earlier := range earlierChoices {
				choice := maps.Clone(earlier)
				choice[key] = lostRow
				choices = append(choices, choice)
			}
		}
	}
	return choices
}

// findExplainingRank returns the first rank from minRank on that explains c's response, or fails checker.
func (o *serialOrder) findExplainingRank(c *call, checker Checker, minRank int, explains func(rank int) bool) int {
	c.explains = explains
	rank := o.searchRanks(minRank, explains)
	if rank == noRank {
		o.fail(checker, "%v matches no state at or after %v", c, o.getVersion(minRank))
	}
	return rank
}

func (o *serialOrder) searchRanks(minRank int, matches func(rank int) bool) int {
	for rank := minRank; rank <= len(o.effective); rank++ {
		if matches(rank) {
			return rank
		}
	}
	return noRank
}

// checkPositionError checks what an AWAIT or an AFTER read says about a position that it does not confirm.
func (o *serialOrder) checkPositionError(c *call) {
	isDenied := c.hasError(api.CodeLost) || (c.Request.Kind == api.KindAwait && c.hasError(api.CodeAborted))
	if isDenied && o.writes[c.Request.Position].isEffective() {
		o.fail(CheckerAwait, "%v, but that write took effect", c)
	}
}

func (o *serialOrder) checkOutcome(c *call) {
	if !c.hasSucceeded() {
		return
	}
	o.countEvent("outcome_" + c.Response.Outcome.String())
	switch c.Response.Outcome {
	case api.OutcomeCommitted:
		write := o.writes[c.Response.Version]
		if (!write.isEffective() && !o.isPermittedLoss(write)) || write.entry.ID != c.Request.DeriveKey() {
			o.fail(CheckerOutcome, "%v, but the request did not take effect there", c)
		}
	case api.OutcomeNotFound, api.OutcomeAborted, api.OutcomeConflict, api.OutcomeLost:
		if c.Response.Outcome == api.OutcomeLost {
			o.checkLostOutcome(c)
		}
		earlier := findEarlierWrite(c, o.effectiveByKey[c.Request.DeriveKey()])
		if earlier != nil && o.mustRemember(earlier, c) {
			o.fail(CheckerOutcome, "%v, but its earlier attempt at %v took effect", c, earlier.version)
		} else if earlier != nil {
			o.countEvent("outcome_excused_by_retention")
		}
	case api.OutcomePending, api.OutcomeInDoubt, api.OutcomeCancelled:
	}
}

// checkSessionOrder checks that the pipelined calls of one connection use each key in their order.
func (o *serialOrder) checkSessionOrder() {
	sessions := map[*gateway.Session][]*call{}
	var order []*gateway.Session
	for _, c := range o.calls {
		// Another connection's attempt may have given a resent write its position.
		if c.Session == nil || c.rank == noRank || (len(o.attempts[c.getIdentity()]) > 1 && c.Request.Kind == api.KindWrite) {
			continue
		}
		isWrite := c.Request.Kind == api.KindWrite && c.hasSucceeded()
		for _, earlier := range sessions[c.Session] {
			if (earlier.rank > c.rank || (earlier.rank == c.rank && isWrite)) &&
				(writesKeyOf(earlier, c) || writesKeyOf(c, earlier)) &&
				(isWrite || o.searchRanks(earlier.rank, c.explains) == noRank) {
				o.fail(CheckerSessionOrder, "%v was pipelined after %v, but precedes it", c, earlier)
			}
		}
		if sessions[c.Session] == nil {
			order = append(order, c.Session)
		}
		sessions[c.Session] = append(sessions[c.Session], c)
	}
	for _, session := range order {
		o.checkSessionReads(sessions[session])
	}
}

// writesKeyOf reports whether writer has changed a key that other uses.
func writesKeyOf(writer, other *call) bool {
	return writer.hasSucceeded() && slices.ContainsFunc(writer.Request.Operations, func(written api.Operation) bool {
		key := getOperationKey(&written)
		return written.Kind != api.OpCheck && (coversKey(other, key) ||
			slices.ContainsFunc(other.Request.Operations, func(used api.Operation) bool {
				return getOperationKey(&used) == key
			}))
	})
}
