package cli

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
)

// catchUpBlockTime is how long 'changes' waits for a node that has not applied the leader's position.
const catchUpBlockTime = time.Second

// ChangesCommand is `quorate changes`.
type ChangesCommand struct {
	Position   feedStart       `arg:"" optional:"" help:"Print the writes after this position; $$ is now (default: 0:0, the oldest retained)."`
	Consumer   string          `placeholder:"NAME" help:"Continue at this named cursor, and move it past the printed changes. A new one starts at the position."`
	Table      string          `placeholder:"TABLE" help:"Print only this table's writes."`
	Partition  feedPartition   `placeholder:"INDEX/COUNT" xor:"partition" help:"Print only this share of the keys; INDEX starts at 0."`
	Partitions positiveInteger `placeholder:"COUNT" xor:"partition" help:"Print all of this many partitions, each in its own order and with its own cursor."`
	Limit      positiveInteger `placeholder:"N" help:"Stop after one page of this many changes, rounded up to whole transactions. With --follow, the size of each page."`
	Follow     bool            `help:"Print further changes until interrupted."`
	ClientFlags
}

// feedStart is a position or api.NowPosition.
type feedStart struct{ request api.ChangesRequest }

// UnmarshalText implements encoding.TextUnmarshaler.
func (f *feedStart) UnmarshalText(text []byte) error { return f.request.SetStart(string(text)) }

type feedPartition client.Partition

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *feedPartition) UnmarshalText(text []byte) error {
	indexText, countText, _ := strings.Cut(string(text), "/")
	index, indexErr := strconv.Atoi(indexText)
	count, countErr := strconv.Atoi(countText)
	if indexErr != nil || countErr != nil {
		return fmt.Errorf("invalid partition %q: expected INDEX/COUNT, such as 0/4", text)
	}
	*p = feedPartition{Index: index, Count: count}
	return client.Partition(*p).Validate()
}

// Run implements the command.
func (c *ChangesCommand) Run(ctx context.Context, s *session) error {
	query := client.ChangesQuery{
		After: c.Position.request.After, StartsNow: c.Position.request.StartsNow,
		Consumer: c.Consumer, Table: c.Table, Partition: client.Partition(c.Partition), Limit: int(c.Limit),
	}
	if c.Follow {
		return followChanges(ctx, s, query, int(c.Partitions))
	}
	if c.Partitions == 0 {
		return printChanges(ctx, s, query)
	}
	for index := range int(c.Partitions) {
		query.Partition = client.Partition{Index: index, Count: int(c.Partitions)}
		if err := printChanges(ctx, s, query); err != nil {
			return err
		}
	}
	return nil
}

func printChanges(ctx context.Context, s *session, query client.ChangesQuery) error {
	if query.Limit == 0 {
		return printAllChanges(ctx, s, query)
	}
	page, err := readFirstChanges(ctx, s, query)
	err = printWith(s.PrintChanges)(page, err)
	if err != nil {
		return err
	}
	if len(page.Changes) > 0 {
		s.PrintChangesCursor(page)
	}
	return saveCursor(ctx, s, query, page.Next)
}

// readFirstChanges passes over the empty pages that precede the leader's present position.
func readFirstChanges(ctx context.Context, s *session, query client.ChangesQuery) (client.ChangesPage, error) {
	page, err := s.GetChanges(ctx, query)
	if err != nil || len(page.Changes) > 0 {
		return page, err
	}
	end, err := s.GetPosition(ctx)
	for query.Block = 0; err == nil && len(page.Changes) == 0 && page.Next != query.After && page.Next.Less(end); {
		query.After = page.Next
		page, err = s.GetChanges(ctx, query)
	}
	return page, err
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
			s.PrintChangesCursor(page)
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

// followChanges follows all of partitionCount partitions, or else that of query.
func followChanges(ctx context.Context, s *session, query client.ChangesQuery, partitionCount int) (err error) {
	var outputMutex sync.Mutex
	printPage := func(_ context.Context, page client.ChangesPage) error {
		outputMutex.Lock()
		defer outputMutex.Unlock()
		return s.PrintChanges(page)
	}
	if partitionCount > 0 {
		err = s.FollowPartitions(ctx, query, partitionCount, printPage)
	} else {
		err = s.FollowChanges(ctx, query, printPage)
	}
	if ctx.Err() != nil {
		return nil //nolint:nilerr // An interrupt is the normal end of --follow.
	}
	return err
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
