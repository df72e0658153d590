package client

import (
	"context"
	"errors"
	"strconv"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/frontend/feed/cursor"
)

// maxCommandBlock divides a longer Block among several commands. Each moves the cursor, so the log is not trimmed past
// it, and without probes a silent node is still left within that time and Options.ReplyTimeout.
const maxCommandBlock = 3 * time.Second

// ChangesQuery selects committed writes.
type ChangesQuery struct {
	// After is the Next of the previous page, or any write's position. The zero value selects the oldest
	// retained write.
	After Position
	// StartsNow selects only writes that follow the call. It is ignored unless After is zero.
	StartsNow bool
	// Consumer, unless empty, names a cursor that the cluster keeps. After then acknowledges every change up to it, and
	// the page follows the last acknowledged change. After and StartsNow say where a new consumer starts.
	Consumer string
	// Table is empty for every table.
	Table string
	// Partition, unless zero, selects a share of the keys, and so splits transactions. A named consumer has a cursor for each
	// partition, and keeps its first Count.
	Partition Partition
	// Limit is 1,000 by default. A page never splits a transaction, so it may hold more changes.
	Limit int
	// Block is how long to wait if there is no change yet.
	Block time.Duration
}

func (q *ChangesQuery) isRelative() bool { return q.StartsNow && q.After == Position{} }

// Change is the write of one key. Version differs from Position only for a write that waited for its
// rule, or was merged after a failover.
type Change struct {
	Position Position
	Table    string
	Row
	Deleted bool
	// Expired says that the row was deleted because its TTL had ended. Value is then its last value.
	Expired bool
	// Time is the cluster's time when the write was logged. It never decreases from one change to the next.
	Time time.Time
	// User is empty for an anonymous write and an expiry.
	User string
	// Error, unless empty, says why the stored value cannot be decompressed. Value is then nil.
	Error string
	// ExpiresAt is zero for a row without a TTL.
	ExpiresAt time.Time
}

// ChangesPage holds changes in log order.
type ChangesPage struct {
	Changes []Change
	// Next resumes the feed on any node. Store it after processing Changes.
	Next Position
	// Partition is that of the query.
	Partition Partition
}

// GetChanges reads one page of the change feed. Far behind the end of the log, a page may be short or empty although later
// changes exist, and its Next then follows query.After. If the current node's log starts after query.After, it asks every
// data node of the cluster, also those that are not in Options.Addresses.
func (c *Client) GetChanges(ctx context.Context, query ChangesQuery) (ChangesPage, error) {
	deadline := time.Now().Add(query.Block)
	if query.isRelative() && query.Block > 0 {
		// A blocked command that is repeated on another node must keep its start.
		first := query
		first.Block = 0
		page, err := c.readPage(ctx, first)
		if err != nil || len(page.Changes) > 0 {
			return page, err
		}
		query.After = page.Next
	}
	for {
		isLast := query.Block <= maxCommandBlock || query.Block > api.MaxChangesBlock // A node rejects the latter.
		if !isLast {
			query.Block = maxCommandBlock
		}
		page, err := c.readPage(ctx, query)
		query.After = page.Next
		query.Block = time.Until(deadline)
		if err != nil || len(page.Changes) > 0 || isLast || query.Block <= 0 {
			return page, err
		}
	}
}

func (c *Client) readPage(ctx context.Context, query ChangesQuery) (ChangesPage, error) {
	command, retryDeadline := newChangesCommand(query), time.Now().Add(c.options.RetryTimeout)
	reply, err := c.runBlockingCommand(ctx, *command)
	for query.Consumer != "" && isWriteRefusal(err) && sleepWithJitter(ctx, maxBackoff) && !hasDeadlinePassed(retryDeadline) {
		reply, err = c.runBlockingCommand(ctx, *command)
	}
	if cursor.IsTrimmed(unwrapReply(err)) {
		if reply, err = c.readFromOtherNode(ctx, query); err != nil {
			err = newCallError(ctx, err, command, false)
		}
	}
	if err != nil {
		return ChangesPage{}, err
	}
	return decodeReply(ctx, command, reply, func(d *decoder, reply resp.Value) ChangesPage {
		changes := decodeList(d.getField(reply, "changes"), d.decodeChange)
		return ChangesPage{changes, d.decodePosition(d.getField(reply, "next")), query.Partition}
	})
}

// isWriteRefusal reports whether err may be the leader's refusal to save a named consumer's cursor, as while no majority
// confirms. Another node would not help, but the command can be repeated.
func isWriteRefusal(err error) bool {
	failure, isReply := errors.AsType[*api.Error](unwrapReply(err))
	return isReply && failure.Code == api.CodeRefused && failure.Reason == ""
}

// runBlockingCommand starts a read again whenever the pool leaves the node on which it waits.
func (c *Client) runBlockingCommand(ctx context.Context, read command) (resp.Value, error) {
	read.startTime = time.Now()
	for {
		nodeContext, stop := c.pool.followNode(ctx)
		reply, err := c.runCommand(nodeContext, new(read))
		hasMoved := errors.Is(context.Cause(nodeContext), errLagging)
		stop()
		if err == nil || !hasMoved || time.Since(read.startTime) > read.replyTimeout+c.options.RetryTimeout {
			return reply, err
		}
	}
}

func newChangesCommand(query ChangesQuery) *command {
	start := api.ChangesRequest{After: query.After, StartsNow: query.isRelative()}
	command := newCommand("CHANGES", start.FormatStart())
	command.appendOption("CONSUMER", query.Consumer)
	command.appendOption("TABLE", query.Table)
	if query.Partition != (Partition{}) {
		command.appendText("PARTITION", strconv.Itoa(query.Partition.Index), strconv.Itoa(query.Partition.Count))
	}
	command.appendNumber("LIMIT", int64(query.Limit), 0)
	command.appendMilliseconds("BLOCK", query.Block)
	command.replyTimeout = min(max(query.Block, 0), api.MaxChangesBlock)
	return command
}

func (d *decoder) decodeChange(change resp.Value) Change {
	decoded := Change{
		Position: d.decodePosition(d.getField(change, "position")),
		Table:    d.getField(change, "table").GetText(),
		Row: Row{
			Key: d.getField(change, "key").GetText(), Value: change.GetField("value").DetachBytes(),
			Version: d.decodePosition(d.getField(change, "version")),
		},
		Deleted: d.getField(change, "operation").GetText() == "delete",
		Expired: change.GetField("expired").Integer == 1,
		User:    change.GetField("user").GetText(),
		Error:   change.GetField("error").GetText(),
	}
	// A node of release 0.2 sends neither time.
	if unixMillis := change.GetField("time").Integer; unixMillis != 0 {
		decoded.Time = time.UnixMilli(unixMillis)
	}
	if unixMillis := change.GetField("expires_at").Integer; unixMillis != 0 {
		decoded.ExpiresAt = time.UnixMilli(unixMillis)
	}
	return decoded
}
