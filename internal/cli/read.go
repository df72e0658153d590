package cli

import (
	"context"
	"fmt"
	"reflect"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
)

const (
	followBlockTime = 10 * time.Second
	// catchUpBlockTime is how long 'changes' waits for a node that has not applied the leader's position.
	catchUpBlockTime = time.Second
)

// positiveInteger is 0 only for a flag that was omitted.
type positiveInteger int

// Decode implements kong.MapperValue.
func (n *positiveInteger) Decode(ctx *kong.DecodeContext) error {
	err := newMapper("integer", decodeInteger)(ctx, reflect.ValueOf(n).Elem())
	if err == nil && *n < 1 {
		return fmt.Errorf("got %d; expected 1 or more", *n)
	}
	return err
}

// ReadFlags selects the state that a command reads.
type ReadFlags struct {
	MaxStaleness time.Duration   `name:"stale" xor:"consistency" placeholder:"DURATION" help:"Accept a state that is at most this old, such as 500ms."`
	After        client.Position `xor:"consistency" placeholder:"POSITION" help:"Accept any state that includes this write."`
	At           api.SnapshotID  `xor:"consistency" placeholder:"SNAPSHOT" help:"Read the state that 'quorate snapshot' has printed."`
}

func (f *ReadFlags) getReadOptions() client.ReadOptions {
	options := client.ReadOptions{MaxStaleness: f.MaxStaleness, After: f.After}
	if f.At != (api.SnapshotID{}) {
		options.At = f.At.String()
	}
	return options
}

// GetCommand is `quorate get`.
type GetCommand struct {
	KeyArguments
	ReadFlags
	ClientFlags
}

// Run implements the command.
func (c *GetCommand) Run(ctx context.Context, s *session) error {
	return printWith(s.PrintItem)(s.Get(ctx, c.Table, c.Key, c.getReadOptions()))
}

// RangeCommand is `quorate range`.
type RangeCommand struct {
	Table   string          `arg:"" help:"Table name."`
	Start   string          `arg:"" optional:"" help:"First key; empty is open."`
	End     string          `arg:"" optional:"" help:"Exclusive upper bound; empty is open."`
	Limit   positiveInteger `default:"1000" help:"Largest number of rows."`
	Reverse bool            `help:"Start at the upper bound."`
	ReadFlags
	ClientFlags
}

// Run implements the command.
func (c *RangeCommand) Run(ctx context.Context, s *session) error {
	query := client.RangeQuery{Table: c.Table, Start: c.Start, End: c.End, Limit: int(c.Limit), Reverse: c.Reverse, ReadOptions: c.getReadOptions()}
	return printWith(s.PrintPage)(s.GetRange(ctx, query))
}

// ChangesCommand is `quorate changes`.
type ChangesCommand struct {
	Position client.Position `arg:"" optional:"" help:"Print the writes after this position (default: 0:0, the oldest retained)."`
	Table    string          `placeholder:"TABLE" help:"Print only this table's writes."`
	Limit    positiveInteger `placeholder:"N" help:"Stop after one page of this many changes, rounded up to whole transactions. With --follow, the size of each page."`
	Follow   bool            `help:"Print further changes until interrupted."`
	ClientFlags
}

// Run implements the command.
func (c *ChangesCommand) Run(ctx context.Context, s *session) error {
	query := client.ChangesQuery{After: c.Position, Table: c.Table, Limit: int(c.Limit)}
	if c.Follow {
		return followChanges(ctx, s, query)
	}
	if c.Limit == 0 {
		return printAllChanges(ctx, s, query)
	}
	page, err := s.GetChanges(ctx, query)
	err = printWith(s.PrintChanges)(page, err)
	if err == nil && len(page.Changes) > 0 {
		s.PrintChangesCursor(page.Next)
	}
	return err
}

// printAllChanges ends at the leader's present position, since the feed of a busy cluster has no end.
func printAllChanges(ctx context.Context, s *session, query client.ChangesQuery) error {
	end, err := s.GetPosition(ctx)
	if err != nil {
		return err
	}
	for pageCount := 0; ; {
		page, err := s.GetChanges(ctx, query)
		if err != nil {
			return err
		}
		isComplete := !page.Next.Less(end)
		isStalled := !isComplete && page.Next == query.After && query.Block > 0
		if len(page.Changes) > 0 || pageCount == 0 && (isComplete || isStalled) {
			pageCount++
			err = s.PrintChanges(page)
		}
		if isStalled {
			s.PrintChangesCursor(page.Next)
		}
		if err != nil || isComplete || isStalled {
			return err
		}
		query.After, query.Block = page.Next, 0
		if len(page.Changes) == 0 {
			query.Block = catchUpBlockTime
		}
	}
}

func followChanges(ctx context.Context, s *session, query client.ChangesQuery) error {
	for {
		page, err := s.GetChanges(ctx, query)
		if ctx.Err() != nil {
			return nil //nolint:nilerr // An interrupt is the normal end of --follow.
		}
		err = printWith(s.PrintChanges)(page, err)
		if err != nil {
			return err
		}
		query.After, query.Block = page.Next, followBlockTime
	}
}
