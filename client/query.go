package client

import (
	"context"
	"encoding/json"
	"iter"
	"strconv"

	"github.com/tervola/quorate/internal/codec/resp"
)

// Null stands for JSON's null in an IndexQuery, where a nil bound is absent. It also matches a missing field.
var Null = json.RawMessage("null")

// IndexQuery selects rows of Table through one of its indexes, in the order of that index's fields and then of the key.
// json.Marshal encodes each value, so a json.RawMessage or a json.Number gives exact text.
type IndexQuery struct {
	Table, Index string
	// Equal fixes the index's leading fields.
	Equal []any
	// The bounds apply to the next field, and match only values of their own type. Set at most one for each end.
	GreaterOrEqual, Greater, LessOrEqual, Less any
	// Limit is the largest number of rows in a page: 1,000 by default, and at most 10,000, which is the default of Count.
	Limit   int
	Reverse bool
	// Cursor is empty, or the Next of an earlier page of the same query.
	Cursor string
	// Fields, unless empty, reduces each Value to a JSON object with these JSON Pointers as its keys.
	Fields []string
	ReadOptions
}

// Aggregate describes one page of an index's entries.
type Aggregate struct {
	Count int64 `json:"count"`
	// Sum is exact. It is empty unless Client.Sum has returned it.
	Sum json.Number `json:"sum,omitempty"`
	// Next is the Cursor of the next page, and empty after the last.
	Next    string `json:"next"`
	InDoubt bool   `json:"in_doubt"`
}

func (q *IndexQuery) newCommand() (*command, error) {
	command := newReadCommand(q.ReadOptions, "QUERY", q.Table, q.Index)
	var err error
	appendValue := func(keyword string, value any) {
		text, marshalErr := json.Marshal(value)
		if marshalErr != nil {
			err = newInvalidError("the value of %s is not JSON: %v", keyword, marshalErr)
		}
		command.appendText(keyword, string(text))
	}
	for _, value := range q.Equal {
		appendValue("EQ", value)
	}
	for i, bound := range []any{q.GreaterOrEqual, q.Greater, q.LessOrEqual, q.Less} {
		if bound != nil {
			appendValue([]string{"GE", "GT", "LE", "LT"}[i], bound)
		}
	}
	command.appendNumber("LIMIT", int64(q.Limit), 0)
	command.appendOption("CURSOR", q.Cursor)
	if q.Reverse {
		command.appendText("REVERSE")
	}
	if len(q.Fields) > 0 {
		command.appendText("FIELDS", strconv.Itoa(len(q.Fields)))
		command.appendText(q.Fields...)
	}
	return command, err
}

// Query reads one page of query. Its Next is the Cursor of the next page. A page also ends at 4 MiB.
func (c *Client) Query(ctx context.Context, query IndexQuery) (Page, error) {
	command, err := query.newCommand()
	if err != nil {
		return Page{}, err
	}
	command.appendText("WITHTTL")
	return runAndDecode(ctx, c, command, (*decoder).decodePage)
}

// QueryPages yields every page of query, and ends after an error. The pages show one state only if query.At is set.
func (c *Client) QueryPages(ctx context.Context, query IndexQuery) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		for rest := query; ; {
			page, err := c.Query(ctx, rest)
			if rest.Cursor = page.Next; !yield(page, err) || page.Next == "" {
				return
			}
		}
	}
}

// Count counts one page of the entries that query selects, and reads no row.
func (c *Client) Count(ctx context.Context, query IndexQuery) (Aggregate, error) {
	return c.aggregate(ctx, query, "COUNT")
}

// Sum is Count that also adds up the numbers at pointer in those entries' rows. It skips a field that is not a number.
func (c *Client) Sum(ctx context.Context, query IndexQuery, pointer string) (Aggregate, error) {
	return c.aggregate(ctx, query, "COUNT", "SUM", pointer)
}

func (c *Client) aggregate(ctx context.Context, query IndexQuery, clauses ...string) (Aggregate, error) {
	command, err := query.newCommand()
	if err != nil {
		return Aggregate{}, err
	}
	command.appendText(clauses...)
	return runAndDecode(ctx, c, command, func(d *decoder, reply resp.Value) Aggregate {
		return Aggregate{
			Count: d.getField(reply, "count").Integer, Sum: json.Number(reply.GetField("sum").GetText()),
			Next: reply.GetField("next").GetText(), InDoubt: d.getField(reply, "in_doubt").Integer != 0,
		}
	})
}
