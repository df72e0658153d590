package sim

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
)

// serialOrder is the result of executing the effective writes, in order of version, on the model.
type serialOrder struct {
	*oracle
	model model
	// effective[i] has rank i+1.
	effective      []*loggedWrite
	effectiveByID  map[identity][]*loggedWrite
	effectiveByKey map[api.RequestID][]*loggedWrite
	// attempts holds the write calls of each request, in order of invocation.
	attempts map[identity][]*call
	// lost holds the writes for which isPermittedLoss holds.
	lost []*loggedWrite
	// observed bounds the rank of every later linearizable call; acknowledged bounds that of STALE reads.
	observed, acknowledged rankTimeline
	// allowsAbsentRow selects the second evaluation of replayResubmission.
	allowsAbsentRow bool
}

func (o *oracle) replaySerialOrder() *serialOrder {
	order := &serialOrder{
		oracle: o, model: model{}, attempts: map[identity][]*call{},
		effectiveByID: map[identity][]*loggedWrite{}, effectiveByKey: map[api.RequestID][]*loggedWrite{},
	}
	for _, c := range o.calls {
		if c.Request.Kind == api.KindWrite {
			id := c.getIdentity()
			order.attempts[id] = append(order.attempts[id], c)
		}
	}
	for _, write := range o.writeList {
		if write.isEffective() {
			order.effective = append(order.effective, write)
		} else if o.isPermittedLoss(write) &&
			(isExpiry(write) || (order.mayHaveCommitted(write) && order.isStepUnavailable(write))) {
			order.lost = append(order.lost, write)
		}
	}
	slices.SortFunc(order.effective, func(left, right *loggedWrite) int {
		return cmp.Or(cmp.Compare(left.version.Epoch, right.version.Epoch),
			cmp.Compare(left.version.Index, right.version.Index))
	})
	for i, write := range order.effective {
		write.rank = i + 1
		if isExpiry(write) {
			order.replayExpiry(write)
		} else {
			order.replayTransaction(write)
		}
	}
	return order
}

// isExpiry reports whether the leader wrote on its own behalf. A gateway gives every other write an ID.
func isExpiry(write *loggedWrite) bool { return write.entry.ID == api.RequestID{} }

func (o *oracle) getWrittenKey(keyWrite *logentry.Write) tableKey {
	return tableKey{o.tables[keyWrite.Table].Name, string(keyWrite.Key)}
}

// findOrigin returns the first call that can have caused write, or nil.
func (o *serialOrder) findOrigin(write *loggedWrite) *call {
	for _, c := range o.attempts[write.getIdentity()] {
		if c.mayHaveEffect() && c.invokedAt <= write.loggedAt {
			return c
		}
	}
	return nil
}

// mayHaveCommitted is false if write's own leader gave every attempt a definite error. A later leader's CONFLICT or
// ABORTED does not count: it may answer a resend after the write was lost.
func (o *serialOrder) mayHaveCommitted(write *loggedWrite) bool {
	return slices.ContainsFunc(o.attempts[write.getIdentity()], func(c *call) bool {
		return c.invokedAt <= write.loggedAt &&
			(c.mayHaveEffect() || (c.servedEpoch > write.version.Epoch && c.hasError(api.CodeConflict, api.CodeAborted)))
	})
}

// isStepUnavailable reports whether the unavailable holders of write meet a step of its scope by themselves. No other
// write can be lost once a read has shown it.
func (o *serialOrder) isStepUnavailable(write *loggedWrite) bool {
	for _, state := range o.controlStates {
		if state.Epoch != write.version.Epoch || state.Leader == api.NoNode {
			continue
		}
		context := newRuleContext(state, o.findNode(state.GetNodeName(state.Leader)))
		isUnavailable := func(rule string) bool { return context.canMinorityMeet(rule, o.getUnavailableHolders(write)) }
		for _, c := range o.attempts[write.getIdentity()] {
			if !hasLostScope(state, &c.Request) &&
				slices.ContainsFunc(listStepRules(state, findScopeName(state, &c.Request)), isUnavailable) {
				return true
			}
		}
	}
	return false
}

func (o *serialOrder) replayExpiry(write *loggedWrite) {
	for i := range write.entry.Writes {
		key := o.getWrittenKey(&write.entry.Writes[i])
		current := o.model.getState(key, write.rank)
		if deleted := &write.entry.Writes[i]; !deleted.IsExpiry() || decodeValue(deleted.Value) != current.value {
			o.fail(CheckerSerializability,
				"entry %v expires %v with the value %.40q and the expiry time %d, but its state is %v",
				write.version, key, deleted.Value, deleted.ExpiresAt, current.row)
		}
		if current.expiresAfter == 0 || current.expiresAfter > write.loggedAt {
			o.fail(CheckerSerializability, "entry %v expires %v at %v, but its state %v may expire only after %v (0 = never)",
				write.version, key, write.loggedAt, current.row, current.expiresAfter)
		}
		o.model[key] = append(o.model[key], keyState{writer: write})
	}
}

func (o *serialOrder) replayTransaction(write *loggedWrite) {
	id, origin := write.getIdentity(), o.findOrigin(write)
	if origin == nil {
		o.fail(CheckerNoEffect, "the write at %v took effect, but its attempts were %v", write.version, o.attempts[id])
		return
	}
	if write.entry.User != origin.Request.User {
		o.fail(CheckerSerializability, "%v is logged at %v with the user %q", origin, write.version, write.entry.User)
	}
	o.checkIDIsUnused(write, origin)
	o.effectiveByKey[id.key] = append(o.effectiveByKey[id.key], write)
	o.effectiveByID[id] = append(o.effectiveByID[id], write)
	result := o.model.evaluateTransaction(origin, write.rank, write.version)
	if write.resubmission != nil {
		result = o.replayResubmission(write, origin)
	}
	if result == nil {
		o.fail(CheckerSerializability, "%v took effect at %v, where one of its conditions fails", origin, write.version)
		return
	}
	for key, state := range result.states {
		state.writer = write
		o.model[key] = append(o.model[key], state)
	}
	for _, c := range o.attempts[id] {
		if receipt := &c.Response.Receipt; receipt.Position == write.version &&
			!slices.Equal(receipt.Results, result.results) {
			o.fail(CheckerSerializability, "%v: expected results %v", c, result.results)
		}
	}
}

func readsKey(operation api.Operation) bool {
	return operation.Kind == api.OpAdd || operation.Kind == api.OpPatch || operation.Condition != api.Unconditional ||
		len(operation.FieldConditions) > 0
}

// checkReplica compares every row of n's store with the model at the store's applied index.
func (o *serialOrder) checkReplica(n *node) {
	o.checkStoredIndexes(n, n.process.store)
	snapshot, err := n.process.store.OpenSnapshot()
	if !o.checkError("open a snapshot", err) {
		return
	}
	expected, actual := map[tableKey]row{}, map[tableKey]row{}
	for key, states := range o.model {
		for _, state := range states {
			if state.writer.appliedIndex <= snapshot.Position.Index && o.state.FindTable(key.table) != nil {
				expected[key] = state.row
			}
		}
	}
	maps.DeleteFunc(expected, func(_ tableKey, r row) bool { return r == row{} })
	for id, table := range o.tables {
		if o.state.Leader == api.NoNode && o.state.GetTable(id) == nil {
			continue // Only a leader logs the drop.
		}
		err = errors.Join(err, snapshot.Scan(id, func(key []byte, value storedvalue.Value) error {
			actual[tableKey{table.Name, string(key)}] = row{decodeValue(value.Data), value.Version}
			return nil
		}))
	}
	if o.checkError("scan a snapshot", errors.Join(err, snapshot.Close())) && !maps.Equal(expected, actual) {
		o.fail(CheckerReplicaState, "%s holds %v at %v; expected %v", n, actual, snapshot.Position, expected)
	}
}
