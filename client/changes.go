package client

import (
	"context"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/frontend/feed/cursor"
)

// maxCommandBlock divides a longer Block among several commands, so that a silent node is left within that time and
// Options.ReplyTimeout.
const maxCommandBlock = 3 * time.Second

// ChangesQuery selects committed writes.
type ChangesQuery struct {
	// After is the Next of the previous page, or any write's position. The zero value selects the oldest
	// retained write.
	After Position
	// Table is empty for every table.
	Table string
	// Limit is 1,000 by default. A page never splits a transaction, so it may hold more changes.
	Limit int
	// Block is how long to wait if there is no change yet.
	Block time.Duration
}

// Change is the write of one key. Version differs from Position only for a write that was merged after
// a failover.
type Change struct {
	Position Position
	Table    string
	Row
	Deleted bool
}

// ChangesPage holds changes in log order.
type ChangesPage struct {
	Changes []Change
	// Next resumes the feed on any node. Store it after processing Changes.
	Next Position
}

// GetChanges reads one page of the change feed. If the current node's log starts after query.After, it asks every data
// node of the cluster, also those that are not in Options.Addresses.
func (c *Client) GetChanges(ctx context.Context, query ChangesQuery) (ChangesPage, error) {
	deadline := time.Now().Add(query.Block)
	for {
		isLast := query.Block <= maxCommandBlock || query.Block > api.MaxChangesBlock // A node rejects the latter.
		if !isLast {
			query.Block = maxCommandBlock
		}
		page, err := c.readPage(ctx, query)
		query.After, query.Block = page.Next, time.Until(deadline)
		if err != nil || len(page.Changes) > 0 || isLast || query.Block <= 0 {
			return page, err
		}
	}
}

func (c *Client) readPage(ctx context.Context, query ChangesQuery) (ChangesPage, error) {
	command := newChangesCommand(query)
	reply, err := c.runCommand(ctx, command)
	if cursor.IsTrimmed(err) {
		if reply, err = c.readFromOtherNode(ctx, query); err != nil {
			err = newCallError(ctx, err, command, false)
		}
	}
	if err != nil {
		return ChangesPage{}, err
	}
	return decodeReply(ctx, command, reply, func(d *decoder, reply resp.Value) ChangesPage {
		changes := decodeList(d.getField(reply, "changes"), d.decodeChange)
		return ChangesPage{changes, d.decodePosition(d.getField(reply, "next"))}
	})
}

func newChangesCommand(query ChangesQuery) *command {
	command := newCommand("CHANGES", query.After.String())
	command.appendOption("TABLE", query.Table)
	command.appendNumber("LIMIT", int64(query.Limit), 0)
	command.appendMilliseconds("BLOCK", query.Block)
	command.replyTimeout = min(max(query.Block, 0), api.MaxChangesBlock)
	return command
}

func (d *decoder) decodeChange(change resp.Value) Change {
	return Change{
		Position: d.decodePosition(d.getField(change, "position")),
		Table:    d.getField(change, "table").GetText(),
		Row: Row{
			Key: d.getField(change, "key").GetText(), Value: change.GetField("value").Bytes,
			Version: d.decodePosition(d.getField(change, "version")),
		},
		Deleted: d.getField(change, "operation").GetText() == "delete",
	}
}
