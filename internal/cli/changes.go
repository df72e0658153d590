package cli

import (
	"context"
	"time"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
)

const (
	followBlockTime = 10 * time.Second
	// catchUpBlockTime is how long 'changes' waits for a node that has not applied the leader's position.
	catchUpBlockTime = time.Second
)

// ChangesCommand is `quorate changes`.
type ChangesCommand struct {
	Position feedStart       `arg:"" optional:"" help:"Print the writes after this position; $$ is now (default: 0:0, the oldest retained)."`
	Consumer string          `placeholder:"NAME" help:"Continue at this named cursor, and move it past the printed changes. A new one starts at the position."`
	Table    string          `placeholder:"TABLE" help:"Print only this table's writes."`
	Limit    positiveInteger `placeholder:"N" help:"Stop after one page of this many changes, rounded up to whole transactions. With --follow, the size of each page."`
	Follow   bool            `help:"Print further changes until interrupted."`
	ClientFlags
}

// feedStart is a position or api.NowPosition.
type feedStart struct{ request api.ChangesRequest }

// UnmarshalText implements encoding.TextUnmarshaler.
func (f *feedStart) UnmarshalText(text []byte) error { return f.request.SetStart(string(text)) }

// Run implements the command.
func (c *ChangesCommand) Run(ctx context.Context, s *session) error {
	query := client.ChangesQuery{
		After: c.Position.request.After, StartsNow: c.Position.request.StartsNow,
		Consumer: c.Consumer, Table: c.Table, Limit: int(c.Limit),
	}
	if c.Follow {
		return followChanges(ctx, s, query)
	}
	if c.Limit == 0 {
		return printAllChanges(ctx, s, query)
	}
	page, err := s.GetChanges(ctx, query)
	err = printWith(s.PrintChanges)(page, err)
	if err != nil {
		return err
	}
	if len(page.Changes) > 0 {
		s.PrintChangesCursor(page.Next)
	}
	return saveCursor(ctx, s, query, page.Next)
}

// saveCursor acknowledges the last page of a named consumer. Each earlier one was acknowledged by the next request.
func saveCursor(ctx context.Context, s *session, query client.ChangesQuery, next client.Position) error {
	if query.Consumer == "" {
		return nil
	}
	query.After = next
	query.Limit = 1
	query.Block = 0
	_, err := s.GetChanges(ctx, query)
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
		if len(page.Changes) > 0 || (pageCount == 0 && (isComplete || isStalled)) {
			pageCount++
			err = s.PrintChanges(page)
		}
		if isStalled {
			s.PrintChangesCursor(page.Next)
		}
		if err != nil {
			return err
		}
		if isComplete || isStalled {
			return saveCursor(ctx, s, query, page.Next)
		}
		query.After = page.Next
		query.Block = 0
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
		query.After = page.Next
		query.Block = followBlockTime
	}
}

// ConsumerCommand is `quorate consumer`.
type ConsumerCommand struct {
	List consumerListCommand `cmd:"" help:"List the named consumers with their cursors and lags."`
	Drop consumerDropCommand `cmd:"" help:"Delete a named consumer."`
	ClientFlags
}

type (
	consumerListCommand struct{}
	consumerDropCommand nameArgument
)

func (*consumerListCommand) Run(ctx context.Context, s *session) error {
	return printWith(s.PrintConsumers)(s.ListConsumers(ctx))
}

func (c *consumerDropCommand) Run(ctx context.Context, s *session) error {
	return printWith(s.PrintCatalogChange)(s.DropConsumer(ctx, c.Name))
}
