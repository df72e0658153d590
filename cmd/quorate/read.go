package main

import (
	"context"
	"time"

	"github.com/tervola/quorate/client"
)

const followBlockTime = 10 * time.Second

// ReadFlags is convertible to client.ReadOptions.
type ReadFlags struct {
	MaxStaleness time.Duration   `name:"stale" xor:"consistency" placeholder:"DURATION" help:"Accept a state that is at most this old, such as 500ms."`
	After        client.Position `xor:"consistency" placeholder:"POSITION" help:"Accept any state that includes this write."`
}

// GetCommand is `quorate get`.
type GetCommand struct {
	KeyArguments
	ReadFlags
	ClientFlags
}

// Run implements the command.
func (c *GetCommand) Run(ctx context.Context, s *session) error {
	return printWith(s.PrintItem)(s.Get(ctx, c.Table, c.Key, client.ReadOptions(c.ReadFlags)))
}

// RangeCommand is `quorate range`.
type RangeCommand struct {
	Table   string `arg:"" help:"Table name."`
	Start   string `arg:"" optional:"" help:"First key; empty is open."`
	End     string `arg:"" optional:"" help:"Exclusive upper bound; empty is open."`
	Limit   int    `default:"1000" help:"Largest number of rows."`
	Reverse bool   `help:"Start at the upper bound."`
	ReadFlags
	ClientFlags
}

// Run implements the command.
func (c *RangeCommand) Run(ctx context.Context, s *session) error {
	query := client.RangeQuery{Table: c.Table, Start: c.Start, End: c.End, Limit: c.Limit, Reverse: c.Reverse, ReadOptions: client.ReadOptions(c.ReadFlags)}
	return printWith(s.PrintPage)(s.GetRange(ctx, query))
}

// ChangesCommand is `quorate changes`.
type ChangesCommand struct {
	Position client.Position `arg:"" optional:"" help:"Print the writes after this position (default: 0:0, the oldest retained)."`
	Table    string          `placeholder:"TABLE" help:"Print only this table's writes."`
	Limit    int             `default:"1000" help:"Changes per page; a page never splits a transaction."`
	Follow   bool            `help:"Print further pages until interrupted."`
	ClientFlags
}

// Run implements the command.
func (c *ChangesCommand) Run(ctx context.Context, s *session) error {
	query := client.ChangesQuery{After: c.Position, Table: c.Table, Limit: c.Limit}
	for {
		page, err := s.GetChanges(ctx, query)
		if c.Follow && ctx.Err() != nil {
			return nil //nolint:nilerr // An interrupt is the normal end of --follow.
		}
		if err := printWith(s.PrintChanges)(page, err); err != nil || !c.Follow {
			return err
		}
		query.After, query.Block = page.Next, followBlockTime
	}
}
