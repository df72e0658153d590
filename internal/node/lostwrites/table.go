// Package lostwrites lists and resubmits the writes that gateways have stored in a lost-write table. See
// journal/lost-writes.md.
package lostwrites

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostwrite"
	"github.com/tervola/quorate/internal/metadata"
)

const scanRowCount = 2000

var errInvalidRecord = errors.New("its record is invalid")

// Reader reads through the write leader without checking rights.
type Reader interface {
	GetState() *metadata.State
	Execute(ctx context.Context, request *api.Request) (api.Response, error)
}

// table reads one epoch's lost-write table for the duration of one operation.
type table struct {
	ctx    context.Context
	reader Reader
	state  *metadata.State
	// loss combines the epoch's loss records, or describes its fence if isInDoubt is set.
	loss      metadata.Loss
	isInDoubt bool
	// name is nil if the epoch has no table.
	name []byte
}

// storedWrite is a decoded write. err is set instead of Record if its rows are invalid. The Record of a write that only
// an AWAIT has acknowledged has nothing but IsAbridged.
type storedWrite struct {
	lostwrite.Record
	position api.Position
	user     string
	size     int
	err      error
}

// getDetailLevel orders the abridged descriptions of one write: its position, its ID, and its keys.
func (w *storedWrite) getDetailLevel() int {
	switch {
	case w.ID == api.RequestID{}:
		return 0
	case w.IsOfQuery():
		return 1
	}
	return 2
}

// addAbridged returns the most detailed of the descriptions of one write. Each user that has only its position keeps
// its own, because a user sees no other's.
func addAbridged(best []*storedWrite, write *storedWrite) []*storedWrite {
	switch level := write.getDetailLevel(); {
	case len(best) == 0 || level > best[0].getDetailLevel():
		return []*storedWrite{write}
	case level == 0 && best[0].getDetailLevel() == 0:
		return append(best, write)
	}
	return best
}

func openTable(ctx context.Context, reader Reader, epoch uint64) (*table, error) {
	state := reader.GetState()
	t := &table{ctx: ctx, reader: reader, state: state}
	if definition := state.FindLostWriteTable(epoch); definition != nil {
		t.name = []byte(definition.Name)
	}
	if fence := state.FindFence(epoch); fence != nil {
		t.isInDoubt = true
		t.loss = metadata.Loss{
			Epoch: epoch, AfterIndex: fence.AfterIndex, IsListed: state.RecordsGateways(epoch),
			Gateways: state.ListGateways(epoch),
		}
		for _, grant := range fence.Grants {
			t.loss.Tables = append(t.loss.Tables, grant.Tables...)
		}
	}
	// Only the record of a lifted fence has a list. A restore or a torn log can add others.
	hasUnlistedLoss := false
	for _, loss := range state.Losses {
		if loss.Epoch == epoch && (t.loss.Epoch == 0 || loss.IsListed) {
			t.loss = loss
		}
		hasUnlistedLoss = hasUnlistedLoss || (loss.Epoch == epoch && !loss.IsListed)
	}
	t.loss.IsListed = t.loss.IsListed && !hasUnlistedLoss
	if t.loss.Epoch == 0 {
		return nil, fmt.Errorf("epoch %d has no loss record and no fence", epoch)
	}
	return t, nil
}

// scanRows calls visit for the rows of one kind from start on, until it returns false.
func (t *table) scanRows(start []byte, visit func(key *metadata.LostKey, row *api.Row) bool) error {
	request := api.Request{Kind: api.KindRange, Table: t.name, Key: start, End: []byte{start[0] + 1}, Limit: scanRowCount}
	for t.name != nil && len(request.Key) > 0 {
		response, err := t.reader.Execute(t.ctx, new(request))
		if err != nil {
			return err
		}
		for i := range response.Rows {
			if key, isValid := metadata.DecodeLostKey(response.Rows[i].Key); isValid && !visit(&key, &response.Rows[i]) {
				return nil
			}
		}
		request.Key = response.Next
	}
	return nil
}

// parseCursor returns the index at which a page starts. A cursor holds nothing else, because it follows the writes of
// other users too.
func (t *table) parseCursor(cursor string) (firstIndex uint64, err error) {
	if cursor == "" {
		return t.loss.AfterIndex + 1, nil
	}
	firstIndex, err = strconv.ParseUint(cursor, 10, 64)
	if err != nil || firstIndex <= t.loss.AfterIndex {
		return 0, fmt.Errorf("invalid cursor %.64q: expected the next field of the previous page", cursor)
	}
	return firstIndex, nil
}

// scanWrites calls visit once for each write from cursor on. Once visit has returned false, it stops at the next index,
// and returns its cursor. An incomplete record is left out: its gateway's report has not ended.
func (t *table) scanWrites(cursor string, visit func(*storedWrite) bool) (next string, err error) {
	firstIndex, err := t.parseCursor(cursor)
	if err != nil {
		return "", err
	}
	var assembler lostwrite.Assembler
	var last storedWrite
	// abridged holds the best descriptions of one index, until that index has a whole record.
	var abridged []*storedWrite
	hasCapacity := true
	visitAbridged := func() {
		for _, write := range abridged {
			hasCapacity = visit(write)
		}
		abridged = nil
	}
	err = t.scanRows(metadata.EncodeLostWritePrefix(firstIndex, ""), func(key *metadata.LostKey, row *api.Row) bool {
		position := api.Position{Epoch: t.loss.Epoch, Index: key.Index}
		if len(abridged) > 0 && abridged[0].position != position {
			visitAbridged()
		}
		if position != last.position && !hasCapacity {
			next = strconv.FormatUint(key.Index, 10)
			return false
		}
		if position == last.position && key.User == last.user {
			return true // Another gateway has acknowledged a resend.
		}
		write := storedWrite{position: position, user: key.User, Record: lostwrite.Record{IsAbridged: true}}
		if len(key.Suffix) > 0 {
			data := assembler.AddChunk(key.Suffix, row.Value)
			if data == nil {
				return true
			}
			write.size = len(data)
			write.Record, write.err = decodeReportedRecord(data)
		}
		switch {
		case write.err != nil || !write.IsAbridged:
			last, abridged = write, nil
			hasCapacity = visit(&write)
		case position != last.position:
			abridged = addAbridged(abridged, &write)
		}
		return true
	})
	if err == nil {
		visitAbridged()
	}
	return next, err
}

// decodeReportedRecord applies a client's limits, because a report holds values and not their stored forms.
func decodeReportedRecord(data []byte) (lostwrite.Record, error) {
	record, err := lostwrite.DecodeRecord(data)
	request := api.Request{Kind: api.KindWrite, Operations: record.Operations}
	if err != nil || (!record.IsOfQuery() && request.Validate() != nil) {
		return record, errInvalidRecord
	}
	return record, nil
}

// isOfFormerUser reports whether the name of write's user has passed to another.
func (t *table) isOfFormerUser(write *storedWrite) bool {
	return t.state.FindUserIdentity(write.user).Follows(write.position)
}

// findTable returns the table that write's operation at offset has used, or nil if that was dropped. A written one must
// be in the loss record, and so have tombstones.
func (t *table) findTable(write *storedWrite, offset int) *metadata.Table {
	operation := &write.Operations[offset]
	table := t.state.FindTable(string(operation.Table))
	switch {
	case table == nil || metadata.IsInternalTable(table.Name):
		return nil
	case !table.ReplacesAfter.Less(write.position):
		return nil
	case operation.WritesKey() && !slices.Contains(t.loss.Tables, table.ID):
		return nil
	}
	return table
}
