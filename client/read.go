package client

import (
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/tervola/quorate/internal/codec/resp"
)

// ReadOptions lets the connected node answer a read. Set at most one field. The zero value selects a
// linearizable read.
type ReadOptions struct {
	// MaxStaleness accepts a state that is at most this old.
	MaxStaleness time.Duration
	// After accepts any state that includes the write at this position.
	After Position
	// At selects the state of the Snapshot with this ID.
	At string
}

// Row is a key with its value and version.
type Row struct {
	Key     string
	Value   []byte
	Version Position
	// TTL is the time until the key expires. It is 0 without an expiry, and in a Change.
	TTL time.Duration
}

// Item is the result of Get.
type Item struct {
	Row
	Found bool
	// InDoubt says that the table is fenced: an unreachable node may hold a newer write.
	InDoubt bool
}

// RangeQuery selects the keys in [Start, End) of Table. An empty bound is open.
type RangeQuery struct {
	Table, Start, End string
	// Limit is the largest number of rows in a page: 1,000 by default, and at most 10,000.
	Limit   int
	Reverse bool
	ReadOptions
}

// Page holds consecutive rows of one state of a table.
type Page struct {
	Rows []Row
	// Next is the Start of the next page or, with Reverse, its End. For an IndexQuery, it is the Cursor. It is empty
	// after the last page.
	Next string
	// InDoubt says that the table is fenced: an unreachable node may hold newer writes.
	InDoubt bool
	// Time is the cluster's time at the read, from which each TTL counts.
	Time time.Time
}

func newReadCommand(options ReadOptions, arguments ...string) *command {
	command := newCommand(arguments...)
	command.class = readClass
	// A positive bound is rounded down. If that leaves 0, the read is linearizable.
	if options.MaxStaleness > 0 {
		options.MaxStaleness = options.MaxStaleness.Truncate(time.Millisecond)
	}
	command.appendMilliseconds("STALE", options.MaxStaleness)
	command.appendPosition("AFTER", options.After)
	command.appendOption("AT", options.At)
	return command
}

// Get reads a key. An absent key is not an error.
func (c *Client) Get(ctx context.Context, table, key string, options ReadOptions) (Item, error) {
	return c.getItem(ctx, table, key, options, nil)
}

func (c *Client) getItem(ctx context.Context, table, key string, options ReadOptions, clauses []string) (Item, error) {
	command := newReadCommand(options, "GET", table, key)
	command.appendText(clauses...)
	if options == (ReadOptions{}) {
		command.class = c.pendingKeys.selectReadClass(tableKey{table, key})
	}
	return runAndDecode(ctx, c, command, func(d *decoder, reply resp.Value) Item {
		value := reply.GetField("value")
		return Item{
			Row:   Row{key, value.Bytes, d.decodePosition(reply.GetField("version")), decodeTTL(reply.GetField("ttl_ms"))},
			Found: value.Type != resp.TypeNull, InDoubt: reply.GetField("in_doubt").Integer != 0,
		}
	})
}

// GetRange reads the first page of query. A page also ends at 4 MiB.
func (c *Client) GetRange(ctx context.Context, query RangeQuery) (Page, error) {
	command := newReadCommand(query.ReadOptions, "RANGE", query.Table, query.Start, query.End)
	command.appendNumber("LIMIT", int64(query.Limit), 0)
	command.appendText("WITHTTL")
	if query.Reverse {
		command.appendText("REVERSE")
	}
	return runAndDecode(ctx, c, command, (*decoder).decodePage)
}

func (d *decoder) decodePage(reply resp.Value) Page {
	return Page{
		Rows:    decodeList(d.getField(reply, "rows"), d.decodeRow),
		Next:    reply.GetField("next").GetText(),
		InDoubt: d.getField(reply, "in_doubt").Integer != 0,
		Time:    time.UnixMilli(d.getField(reply, "time").Integer),
	}
}

// ScanPages yields every page of query, and ends after an error. The pages show one state only if query.At is set.
func (c *Client) ScanPages(ctx context.Context, query RangeQuery) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		for rest := query; ; {
			page, err := c.GetRange(ctx, rest)
			switch {
			case !yield(page, err) || page.Next == "":
				return
			case rest.Reverse:
				rest.End = page.Next
			default:
				rest.Start = page.Next
			}
		}
	}
}

func (d *decoder) decodeRow(row resp.Value) Row {
	if len(row.Elements) < 4 {
		d.err = fmt.Errorf("a row has %d elements; expected 4", len(row.Elements))
		return Row{}
	}
	return Row{
		row.Elements[0].GetText(), row.Elements[1].DetachBytes(), d.decodePosition(row.Elements[2]),
		decodeTTL(row.Elements[3]),
	}
}

// decodeTTL returns 0 only for a null.
func decodeTTL(milliseconds resp.Value) time.Duration {
	if milliseconds.Type == resp.TypeNull {
		return 0
	}
	return time.Duration(max(milliseconds.Integer, 1)) * time.Millisecond
}
