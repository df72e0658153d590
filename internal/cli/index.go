package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/alecthomas/kong"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/codec/document"
)

// IndexCommand is `quorate index`.
type IndexCommand struct {
	Create indexCreateCommand `cmd:"" help:"Index fields of a table's JSON rows, while the table stays in use."`
	Drop   indexDropCommand   `cmd:"" help:"Delete an index, or the record of its failed build."`
	List   indexListCommand   `cmd:"" help:"List the indexes, and the state of their builds."`
	ClientFlags
}

type (
	indexCreateCommand struct {
		Table  string   `arg:"" help:"Table name."`
		Name   string   `arg:"" help:"Index name."`
		Fields []string `name:"field" required:"" sep:"none" placeholder:"POINTER" help:"A field such as /status, or /containers/*/number for every element of an array. It may be repeated."`
		Unique bool     `help:"Refuse a row whose fields another row has, unless one of them is null."`
		NoWait bool     `help:"Return once the build has begun."`
	}
	indexDropCommand struct {
		Table string `arg:"" help:"Table name."`
		Name  string `arg:"" help:"Index name."`
	}
	indexListCommand struct {
		Table string `arg:"" optional:"" help:"Table name (default: every table)."`
	}
)

func (c *indexCreateCommand) Run(ctx context.Context, s *session) error {
	change, err := s.CreateIndex(ctx, client.IndexDefinition{Table: c.Table, Name: c.Name, Fields: c.Fields, Unique: c.Unique})
	if err != nil || c.NoWait {
		return printWith(s.PrintCatalogChange)(change, err)
	}
	reportProgress, finish := s.NewIndexProgress()
	status, err := s.WaitForIndex(ctx, c.Table, c.Name, reportProgress)
	finish()
	return printWith(s.PrintBuiltIndex)(status, err)
}

func (c *indexDropCommand) Run(ctx context.Context, s *session) error {
	return printWith(s.PrintCatalogChange)(s.DropIndex(ctx, c.Table, c.Name))
}

func (c *indexListCommand) Run(ctx context.Context, s *session) error {
	return printWith(s.PrintIndexes)(s.ListIndexes(ctx, c.Table))
}

// jsonArgument is the text of one JSON value.
type jsonArgument string

// Decode implements kong.MapperValue. The default would take a negative number for a flag.
func (a *jsonArgument) Decode(ctx *kong.DecodeContext) error {
	token := ctx.Scan.Pop()
	if token.IsEOL() {
		return errors.New("expected a JSON value")
	}
	text := []byte(token.String())
	*a = jsonArgument(text)
	if _, err := document.Parse(text); err != nil {
		return fmt.Errorf(`%.64q is not JSON, in which a string needs double quotes, as in '"CONFIRMED"': %w`, text, err)
	}
	return nil
}

// getValue returns the value for a client.IndexQuery, which is nil for an omitted flag.
func (a jsonArgument) getValue() any {
	if a == "" {
		return nil
	}
	return json.RawMessage(a)
}

// QueryCommand is `quorate query`.
type QueryCommand struct {
	Table          string          `arg:"" help:"Table name."`
	Index          string          `arg:"" help:"Index name."`
	Equal          []jsonArgument  `name:"eq" sep:"none" placeholder:"JSON" help:"Fix the index's next field, such as '\"CONFIRMED\"' or 40. It may be repeated."`
	GreaterOrEqual jsonArgument    `name:"ge" xor:"lower" placeholder:"JSON" help:"Inclusive lower bound of the field after those of --eq."`
	Greater        jsonArgument    `name:"gt" xor:"lower" placeholder:"JSON" help:"Exclusive lower bound of that field."`
	LessOrEqual    jsonArgument    `name:"le" xor:"upper" placeholder:"JSON" help:"Inclusive upper bound of that field."`
	Less           jsonArgument    `name:"lt" xor:"upper" placeholder:"JSON" help:"Exclusive upper bound of that field."`
	Limit          positiveInteger `help:"Largest number of rows (default: 1000, and all for --count and --sum)."`
	Reverse        bool            `help:"Start at the upper bound."`
	Cursor         string          `placeholder:"NEXT" help:"Continue after an earlier page."`
	Fields         []string        `name:"field" sep:"none" xor:"count,sum" placeholder:"POINTER" help:"Print only this field of each row. It may be repeated."`
	Count          bool            `xor:"count" help:"Print the number of rows instead."`
	Sum            *string         `xor:"sum" placeholder:"POINTER" help:"Print the number of rows, and the exact sum of this field."`
	ReadFlags
	ClientFlags
}

// Run implements the command.
func (c *QueryCommand) Run(ctx context.Context, s *session) error {
	query := client.IndexQuery{
		Table: c.Table, Index: c.Index, GreaterOrEqual: c.GreaterOrEqual.getValue(), Greater: c.Greater.getValue(),
		LessOrEqual: c.LessOrEqual.getValue(), Less: c.Less.getValue(), Limit: int(c.Limit), Reverse: c.Reverse,
		Cursor: c.Cursor, Fields: c.Fields, ReadOptions: c.getReadOptions(),
	}
	for _, value := range c.Equal {
		query.Equal = append(query.Equal, value.getValue())
	}
	if c.Count || c.Sum != nil {
		return printWith(s.PrintAggregate)(c.aggregatePages(ctx, s, query))
	}
	return printWith(s.PrintQueryPage)(s.Query(ctx, query))
}

// aggregatePages adds up every page, unless the command has a limit.
func (c *QueryCommand) aggregatePages(ctx context.Context, s *session, query client.IndexQuery) (total client.Aggregate, err error) {
	var sum document.Sum
	for hasMore := true; hasMore && err == nil; hasMore = total.Next != "" && c.Limit == 0 {
		var page client.Aggregate
		if c.Sum == nil {
			page, err = s.Count(ctx, query)
		} else if page, err = s.Sum(ctx, query, *c.Sum); err == nil {
			err = sum.Add(document.Value(page.Sum))
			total.Sum = json.Number(sum.GetValue())
		}
		total.Count, total.InDoubt = total.Count+page.Count, total.InDoubt || page.InDoubt
		total.Next, query.Cursor = page.Next, page.Next
	}
	return total, err
}
