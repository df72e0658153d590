package sim

import (
	"slices"
	"strings"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/lostlist"
	"github.com/tervola/quorate/internal/codec/lostwrite"
	"github.com/tervola/quorate/internal/metadata"
)

// A resubmission gives the rows that the original order would have given, except that it never replaces a newer write,
// and never commits a request that has committed or has had a final error.
//
// In the original order a resubmitted write has its lost position, and an expiry follows every write that was lost before
// it. replayResubmission evaluates the client's own operations in that order, and compares the result with the logged
// rows. checkSkip requires a cause for each write that a run has skipped. The checks of check_requests.go treat a
// resubmission like any attempt of its request, and so cover the ID.

// resubmittedWrite is what the mark in a resubmission's entry says.
type resubmittedWrite struct {
	lost api.Position
	run  *resubmissionRun
	// lacksVersions says that the mark has a newer counter, in the format from before api.ClusterVersion6.
	lacksVersions bool
}

// takeResubmissionMark removes the mark from entry, and returns nil if it has none.
func (o *oracle) takeResubmissionMark(entry *logentry.Entry) *resubmittedWrite {
	last := len(entry.Writes) - 1
	if last < 0 || !o.lostWriteTables[entry.Writes[last].Table] || entry.Writes[last].Key[0] != metadata.LostKindResubmission {
		return nil
	}
	mark, err := lostwrite.DecodeResubmission(entry.Writes[last].Value)
	o.checkError("decode a resubmission's mark", err)
	entry.Writes = entry.Writes[:last]
	run := o.resubmissionRuns[mark.Run-1]
	lacksVersions := run.clusterVersion < api.ClusterVersion6 && len(mark.NewerVersions) < len(mark.NewerKeyHashes)
	return &resubmittedWrite{api.Position{Epoch: run.epoch, Index: mark.LostIndex}, run, lacksVersions}
}

func (w *loggedWrite) getOriginalPosition() api.Position {
	if w.resubmission != nil {
		return w.resubmission.lost
	}
	return w.version
}

// onlyAdds reports whether c changes key by ADDs alone, if at all.
func onlyAdds(c *call, key tableKey) bool {
	return !slices.ContainsFunc(c.Request.Operations, func(operation api.Operation) bool {
		return getOperationKey(&operation) == key && operation.ReplacesRow()
	})
}

func writesKey(c *call, key tableKey) bool {
	return slices.ContainsFunc(c.Request.Operations, func(operation api.Operation) bool {
		return getOperationKey(&operation) == key && operation.WritesKey()
	})
}

// findNewerWrite returns a write up to rank that the lost write of c would replace on key, or nil. ADDs commute, unless
// the counter has expired. An expiry does not count if an earlier lost write has replaced the row since.
func (o *serialOrder) findNewerWrite(c *call, lost api.Position, key tableKey, rank int) *loggedWrite {
	var newerAdd *loggedWrite
	hasExpired := false
	for _, state := range o.model[key][:o.model.countStates(key, rank)] {
		switch writer := state.writer; {
		case !lost.Less(writer.getOriginalPosition()):
			hasExpired = hasExpired && (isExpiry(writer) || onlyAdds(o.attempts[writer.getIdentity()][0], key))
		case isExpiry(writer):
			hasExpired = true
		case !onlyAdds(c, key) || !onlyAdds(o.attempts[writer.getIdentity()][0], key):
			return writer
		default:
			newerAdd = writer
		}
	}
	if hasExpired {
		return newerAdd
	}
	return nil
}

// findOriginalState returns the state of key that the write at lost finds after rank, with its original version.
func (o *serialOrder) findOriginalState(lost api.Position, key tableKey, rank int) keyState {
	states := o.model[key][:o.model.countStates(key, rank)]
	isNewer := func(state keyState) bool { return lost.Less(state.writer.getOriginalPosition()) }
	if last := len(states) - 1; last > 0 && isExpiry(states[last].writer) && isNewer(states[last]) && !isNewer(states[last-1]) &&
		!o.hasFollowedLostExpiry(lost, key, api.Position{}) {
		states = states[:last]
	}
	if len(states) == 0 || states[len(states)-1].row == (row{}) || o.hasExpiredInOriginalOrder(lost, key, states) {
		return keyState{}
	}
	state := states[len(states)-1]
	// A client's IFVERSION stands for the value that it has read.
	if original := o.writes[state.writer.getOriginalPosition()]; lost.Less(state.version) && o.findLoggedRow(original, key) == state.value {
		state.version = original.version
	}
	return state
}

// hasExpiredInOriginalOrder reports whether the last of states is a resubmitted row whose original had expired before lost.
func (o *serialOrder) hasExpiredInOriginalOrder(lost api.Position, key tableKey, states []keyState) bool {
	last := states[len(states)-1]
	if !o.allowsAbsentRow || last.writer.resubmission == nil || last.expiresAfter == 0 || lost.Less(last.writer.resubmission.lost) {
		return false
	}
	original := last.writer.resubmission.lost
	return o.hasFollowedLostExpiry(lost, key, original) || slices.ContainsFunc(states, func(state keyState) bool {
		return isExpiry(state.writer) && original.Less(state.writer.version) && state.writer.version.Less(lost)
	})
}

// hasFollowedLostExpiry reports whether the write at lost has found key absent, because of a delete that follows
// after and is lost too.
func (o *serialOrder) hasFollowedLostExpiry(lost api.Position, key tableKey, after api.Position) (isAbsent bool) {
	for _, write := range o.writeList {
		isBetween := after.Less(write.version) && write.version.Less(lost)
		if write.version.Epoch == lost.Epoch && isBetween && !write.isEffective() && o.writesRow(write, key) {
			isAbsent = isAbsent || o.findLoggedRow(write, key) == ""
		}
	}
	return isAbsent && o.allowsAbsentRow
}

func (o *oracle) writesRow(write *loggedWrite, key tableKey) bool {
	return slices.ContainsFunc(write.entry.Writes, func(keyWrite logentry.Write) bool { return o.getWrittenKey(&keyWrite) == key })
}

// findLoggedRow returns the value that write's entry gives key, or "" for a delete.
func (o *oracle) findLoggedRow(write *loggedWrite, key tableKey) string {
	for _, keyWrite := range write.entry.Writes {
		if o.getWrittenKey(&keyWrite) == key && !keyWrite.Delete {
			return decodeValue(keyWrite.Value)
		}
	}
	return ""
}

// evaluateInOriginalOrder returns the effect of the lost write of c after rank, or nil if one of its conditions fails.
func (o *serialOrder) evaluateInOriginalOrder(c *call, lost api.Position, rank int, version api.Position) *effect {
	original := model{}
	for i := range c.Request.Operations {
		key := getOperationKey(&c.Request.Operations[i])
		state := o.findOriginalState(lost, key, rank)
		state.writer = new(loggedWrite)
		original[key] = []keyState{state}
	}
	return original.evaluateTransaction(c, 0, version)
}

// replayResubmission is the evaluation of write, which repeats the lost write of origin.
func (o *serialOrder) replayResubmission(write *loggedWrite, origin *call) *effect {
	o.countEvent("resubmission_checked")
	lost, rank := write.resubmission.lost, write.rank-1
	if original := o.writes[lost]; original == nil || original.getIdentity() != write.getIdentity() {
		o.fail(CheckerResubmission, "%v is resubmitted at %v, but is not the write at %v", origin, write.version, lost)
		return nil
	}
	for _, earlier := range o.effective[:rank] {
		if other := earlier.resubmission; other != nil && other.run == write.resubmission.run && lost.Less(other.lost) {
			o.fail(CheckerResubmission, "one run has resubmitted %v at %v, and then %v at %v", other.lost, earlier.version, lost, write.version)
		}
	}
	for i := range write.entry.Writes {
		key := o.getWrittenKey(&write.entry.Writes[i])
		if newer := o.findNewerWrite(origin, lost, key, rank); newer != nil {
			o.fail(CheckerResubmission, "%v, lost at %v, replaces the newer write %v of %v at %v", origin, lost, newer.version, key,
				write.version)
		}
		if current := o.model.getState(key, rank); current.writer != nil && isExpiry(current.writer) && lost.Less(current.writer.version) {
			o.countEvent("resubmission_follows_expiry")
		}
	}
	defer func() { o.allowsAbsentRow = false }()
	for _, o.allowsAbsentRow = range []bool{false, true} {
		result := o.evaluateInOriginalOrder(origin, lost, rank, write.version)
		if result != nil && len(result.states) == len(write.entry.Writes) &&
			!slices.ContainsFunc(write.entry.Writes, func(keyWrite logentry.Write) bool {
				key := o.getWrittenKey(&keyWrite)
				state, isWritten := result.states[key]
				return !isWritten || state.value != o.findLoggedRow(write, key) || (state.expiresAfter != 0) != (keyWrite.ExpiresAt != 0)
			}) {
			return result
		}
	}
	o.fail(CheckerResubmission, "%v, lost at %v, is resubmitted at %v with %+v, but the original order gives %+v", origin, lost,
		write.version, write.entry.Writes, o.evaluateInOriginalOrder(origin, lost, rank, write.version))
	return nil
}

// checkResubmissionRuns checks each result of each run.
func (o *serialOrder) checkResubmissionRuns() {
	for _, run := range o.resubmissionRuns {
		for i, result := range run.results {
			original := o.writes[result.Position]
			if result.State == lostlist.ResultSkipped {
				o.checkSkip(run, i)
			} else if write := o.writes[result.NewPosition]; (!write.isEffective() && !o.isPermittedLoss(write)) ||
				write.entry.ID != original.entry.ID {
				o.fail(CheckerResubmission, "run %d has the result %+v, but that ID did not take effect there", run.number, result)
			}
		}
	}
}

// checkSkip takes the reason of the run's result at offset only as a hint of the cause to verify.
func (o *serialOrder) checkSkip(run *resubmissionRun, offset int) {
	result := run.results[offset]
	origin := o.attempts[o.writes[result.Position].getIdentity()][0]
	hasReason := func(text string) bool { return strings.Contains(result.Reason, text) }
	var cause string
	var isJustified bool
	switch {
	case hasReason("no gateway has reported"):
		cause, isJustified = "abridged", true // checkLostWriteLists checks the list.
	case hasReason("was dropped"):
		cause, isJustified = "dropped_table", slices.ContainsFunc(origin.Request.Operations, func(operation api.Operation) bool {
			return o.state.FindTable(string(operation.Table)) == nil
		})
	case hasReason("its ID may be forgotten"):
		cause, isJustified = "forgotten_id", o.isUsedAgain(origin, result.Position) || o.isReportedLate(origin, result.Position)
	case hasReason("was cancelled"), hasReason("has ended in CONFLICT"):
		cause, isJustified = "final_error", o.isUsedAgain(origin, result.Position)
	case run.isAcknowledged && hasReason("fails now") && !lostlist.HasResubmitted(run.results[offset:]):
		cause, isJustified = "acknowledged_loss", true // The tombstone of an expiry may be gone.
	default:
		cause = o.findSkipCause(run, offset, origin)
		isJustified = cause != ""
	}
	if o.countEvent("resubmission_skipped_for_" + cause); !isJustified {
		o.fail(CheckerResubmission, "run %d has skipped %v, lost at %v, without a cause: %s", run.number, origin, result.Position,
			result.Reason)
	}
}

// findSkipCause returns a cause in some state during the run that follows the earlier writes and precedes the later ones,
// or "".
func (o *serialOrder) findSkipCause(run *resubmissionRun, offset int, origin *call) string {
	lost, reason := run.results[offset].Position, run.results[offset].Reason
	isIndexConflict := strings.Contains(reason, "index ")
	usesKeyOf := func(write *loggedWrite) bool {
		return slices.ContainsFunc(origin.Request.Operations, func(operation api.Operation) bool {
			return o.writesRow(write, getOperationKey(&operation)) || (isIndexConflict && len(write.entry.Writes) > 0)
		})
	}
	minRank, maxRank := o.observed.findRankBefore(run.startedAt), len(o.effective)
	for _, earlier := range run.results[:offset] {
		if write := o.writes[earlier.NewPosition]; write.isEffective() && usesKeyOf(write) {
			minRank = max(minRank, write.rank)
		}
	}
	for _, write := range o.effective {
		isLater := write.resubmission != nil && write.resubmission.run == run && lost.Less(write.resubmission.lost)
		if isLater || write.loggedAt > run.endedAt {
			maxRank = min(maxRank, write.rank-1)
		}
	}
	for rank := minRank; rank <= max(minRank, maxRank); rank++ {
		if cause := o.findCauseAtRank(origin, lost, rank, reason); cause != "" {
			return cause
		}
	}
	if slices.ContainsFunc(o.lost, func(write *loggedWrite) bool {
		return write.version.Epoch > lost.Epoch && write.loggedAt <= run.endedAt && usesKeyOf(write)
	}) {
		return "later_lost_write"
	}
	return ""
}

func (o *serialOrder) findCauseAtRank(origin *call, lost api.Position, rank int, reason string) string {
	for _, operation := range origin.Request.Operations {
		key := getOperationKey(&operation)
		if writesKey(origin, key) && o.findNewerWrite(origin, lost, key, rank) != nil {
			return "newer_write"
		}
		// The limits that docs/operations/runbooks.md states.
		state, expiry := o.findOriginalState(lost, key, rank), o.model.getState(key, rank).writer
		isExpired := state.writer != nil && isExpiry(expiry)
		if isExpired && strings.Contains(reason, "needs its value") &&
			(state.writer.version.Epoch == expiry.version.Epoch || !writesKey(origin, key)) {
			return "expired_value"
		}
		if !onlyAdds(origin, key) && o.endsWithAddBeforeUpgrade(key, rank) {
			return "add_before_upgrade"
		}
		if operation.Condition == api.IfVersion && state.writer != nil && state.writer.resubmission != nil &&
			o.mayHaveOtherResult(state.writer, key) {
			return "unknown_result"
		}
	}
	result := o.evaluateInOriginalOrder(origin, lost, rank, api.Position{Epoch: lost.Epoch})
	if result == nil {
		return "condition"
	}
	definition := findNamedIndex(reason)
	if strings.Contains(reason, "the table has an index") {
		definition = &indexDefinitions[0] // Every index rejects a value that is not JSON.
	}
	if definition != nil && o.violatesIndex(origin, lost, rank, definition) {
		return "index"
	}
	return ""
}

// endsWithAddBeforeUpgrade reports whether the row of key at rank ends with resubmitted ADDs, of which one has followed a
// later one while its mark could not say so. See journal/bugs/f1055-put-skipped-after-adds-out-of-order.md.
func (o *serialOrder) endsWithAddBeforeUpgrade(key tableKey, rank int) bool {
	for _, state := range slices.Backward(o.model[key][:o.model.countStates(key, rank)]) {
		switch writer := state.writer; {
		case isExpiry(writer):
		case writer.resubmission == nil || !onlyAdds(o.attempts[writer.getIdentity()][0], key):
			return false
		case writer.resubmission.lacksVersions &&
			slices.ContainsFunc(o.model[key][:o.model.countStates(key, writer.rank)], func(earlier keyState) bool {
				return writer.resubmission.lost.Less(earlier.writer.getOriginalPosition()) && !isExpiry(earlier.writer)
			}):
			return true
		}
	}
	return false
}

// mayHaveOtherResult reports whether the resubmission write has patched key, or has added to a newer counter. No node
// can then tell whether the row equals the lost one.
func (o *serialOrder) mayHaveOtherResult(write *loggedWrite, key tableKey) bool {
	hasPatch := slices.ContainsFunc(o.attempts[write.getIdentity()][0].Request.Operations, func(operation api.Operation) bool {
		return operation.Kind == api.OpPatch && getOperationKey(&operation) == key && operation.Condition != api.IfVersion
	})
	return hasPatch || slices.ContainsFunc(o.model[key][:o.model.countStates(key, write.rank)], func(state keyState) bool {
		return !isExpiry(state.writer) && write.resubmission.lost.Less(state.writer.getOriginalPosition())
	})
}

// violatesIndex reports whether a prefix of origin's operations leaves a row that definition rejects, or a duplicate.
// The empty prefix restores the expired rows, which are no duplicates unless the write keeps their values.
func (o *serialOrder) violatesIndex(origin *call, lost api.Position, rank int, definition *metadata.Index) bool {
	for count := range len(origin.Request.Operations) + 1 {
		prefix := *origin
		prefix.Request.Operations = origin.Request.Operations[:count]
		result := o.evaluateInOriginalOrder(&prefix, lost, rank, api.Position{Epoch: lost.Epoch})
		for _, operation := range origin.Request.Operations {
			changed := getOperationKey(&operation)
			rows := o.model.listRows(changed.table, rank)
			for _, other := range origin.Request.Operations {
				key := getOperationKey(&other)
				if state, isWritten := result.states[key]; key.table == changed.table && isWritten {
					rows[key.key] = state.row
				} else if key.table == changed.table && writesKey(origin, key) {
					rows[key.key] = o.findOriginalState(lost, key, rank).row
				}
			}
			_, rejection := deriveEntries(definition, changed.key, rows[changed.key].value)
			_, isWritten := result.states[changed]
			if rows[changed.key] != (row{}) && (rejection != nil || (isWritten && hasDuplicate(definition, changed.key, rows))) {
				return true
			}
		}
	}
	return false
}
