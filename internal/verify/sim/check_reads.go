package sim

import (
	"bytes"
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// coversKey reports whether c is a read whose response speaks for key.
func coversKey(c *call, key tableKey) bool {
	request := &c.Request
	if string(request.Table) != key.table {
		return false
	}
	if request.Kind != api.KindRange {
		return request.Kind == api.KindQuery || string(request.Key) == key.key
	}
	start, end := request.Key, request.End
	if next := c.Response.Next; len(next) > 0 && request.Reverse {
		start = next
	} else if len(next) > 0 {
		end = next
	}
	return key.key >= string(start) && (len(end) == 0 || key.key < string(end))
}

// listObservedRows returns what a successful read says about each key that was ever written.
func (o *serialOrder) listObservedRows(c *call) map[tableKey]row {
	observed := map[tableKey]row{}
	for key := range o.model {
		if coversKey(c, key) {
			observed[key] = row{}
		}
	}
	request, response := &c.Request, &c.Response
	if response.Found {
		observed[tableKey{string(request.Table), string(request.Key)}] = row{decodeValue(response.Value), response.Version}
	}
	for i, returned := range response.Rows {
		key := tableKey{string(request.Table), string(returned.Key)}
		isOrdered := i == 0 || bytes.Compare(response.Rows[i-1].Key, returned.Key) > 0 == request.Reverse
		if i >= request.Limit || !isOrdered || !coversKey(c, key) || observed[key] != (row{}) {
			o.fail(CheckerSerializability, "%v: row %d is repeated, out of order, or beyond the span or the limit", c, i)
		}
		observed[key] = row{decodeValue(returned.Value), returned.Version}
	}
	return observed
}

// listLostRows returns the states of key that c's leader may have served and that were then lost under P5.
func (o *serialOrder) listLostRows(c *call, key tableKey) (rows []row) {
	for _, write := range o.lost {
		if !write.mayHaveReached(c) || write.loggedAt > c.completedAt {
			continue
		}
		for _, keyWrite := range write.entry.Writes {
			switch {
			case o.getWrittenKey(&keyWrite) != key:
			case keyWrite.Delete:
				rows = append(rows, row{})
			default:
				rows = append(rows, row{decodeValue(keyWrite.Value), write.version})
			}
		}
	}
	return rows
}

// findMinRank returns the rank that a read must include, and the checker of that promise.
func (o *serialOrder) findMinRank(c *call) (int, Checker) {
	switch c.Request.Consistency {
	case api.Stale:
		return o.acknowledged.findRankBefore(c.invokedAt - c.Request.MaxStaleness), CheckerStaleRead
	case api.After:
		write := o.writes[c.Request.Position]
		if !write.isEffective() && !write.mayHaveReached(c) {
			o.fail(CheckerAfterRead, "%v, but that write is lost", c)
		}
		return write.rank, CheckerAfterRead
	default:
		return o.observed.findRankBefore(c.invokedAt), CheckerSerializability
	}
}

func (o *serialOrder) checkRead(c *call) {
	if c.Request.Consistency == api.AtSnapshot {
		o.checkSnapshotRead(c)
		return
	}
	o.checkPositionError(c)
	if !c.hasSucceeded() {
		return
	}
	response := &c.Response
	observed := o.listObservedRows(c)
	for key, state := range observed {
		if slices.Contains(o.listLostRows(c, key), state) {
			o.countEvent("read_excused_by_lost_row")
			delete(observed, key)
		}
	}
	minRank, checker := o.findMinRank(c)
	if response.InDoubt {
		o.countEvent("read_in_doubt")
		if !o.fencedTables[string(c.Request.Table)] || !o.explainsInDoubtRead(c, observed, minRank) {
			o.fail(checker, "%v: the table was never fenced, or a row is not explained by missing orphans after %v", c,
				o.getVersion(minRank))
		}
		return
	}
	rank := o.findExplainingRank(c, checker, minRank, func(rank int) bool {
		for key, state := range observed {
			if o.model.getState(key, rank).row != state {
				return false
			}
		}
		return true
	})
	if c.Request.Consistency == api.Linearizable {
		c.rank = rank
	}
}

// mayBeBehindFence reports whether write was merged behind a fence that the read c need not know to have lifted.
func (o *oracle) mayBeBehindFence(write *loggedWrite, c *call) bool {
	fence, wasFenced := o.fenceHistories[write.version.Epoch]
	if !write.wasMerged || !wasFenced {
		return false
	}
	hasTimeBound := c.Request.Consistency == api.Linearizable || c.Request.Consistency == api.Stale
	return !hasTimeBound || fence.liftedAt == 0 || c.invokedAt-c.Request.MaxStaleness <= fence.liftedAt
}

// explainsInDoubtRead reports whether the read lacks only writes behind a fence, and not the one that AFTER names.
func (o *serialOrder) explainsInDoubtRead(c *call, observed map[tableKey]row, minRank int) bool {
	for key, state := range observed {
		states, count := o.model[key], o.model.countStates(key, minRank)
		for count > 0 && o.mayBeBehindFence(states[count-1].writer, c) &&
			states[count-1].writer.version != c.Request.Position {
			count--
		}
		isInitial := count == 0 && state == row{}
		if !isInitial && !slices.ContainsFunc(states[max(count-1, 0):], func(later keyState) bool {
			return later.row == state
		}) {
			return false
		}
	}
	return true
}
