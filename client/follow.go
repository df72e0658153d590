package client

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tervola/quorate/internal/api"
)

const defaultFollowBlock = 10 * time.Second

// Partition selects a share of the keys of the change feed: part Index, from 0, of Count. The zero value selects all.
type Partition = api.Partition

// FollowChanges calls process with each page of query, until ctx ends or there is an error, and returns the cause. The
// first page does not wait, and each later one is empty after query.Block, which is 10 s by default. A named consumer's
// page is acknowledged only after process has returned nil, so the next run may repeat the last page.
func (c *Client) FollowChanges(ctx context.Context, query ChangesQuery, process func(context.Context, ChangesPage) error) error {
	defer c.pool.addFollower()()
	block := cmp.Or(query.Block, defaultFollowBlock)
	for query.Block = 0; ; query.Block = block {
		page, err := c.GetChanges(ctx, query)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if err == nil {
			err = process(ctx, page)
		}
		if err != nil {
			return err
		}
		query.After = page.Next
	}
}

// FollowPartitions runs FollowChanges for each of count partitions, which replace query.Partition. So process runs
// concurrently for different keys, and in order for each. The first error stops all partitions, and is returned once every
// call of process has ended.
func (c *Client) FollowPartitions(
	ctx context.Context, query ChangesQuery, count int, process func(context.Context, ChangesPage) error,
) error {
	query.Partition = Partition{Count: count}
	if err := query.Partition.Validate(); err != nil {
		return newInvalidError("%v", err)
	}
	group, ctx := errgroup.WithContext(ctx)
	for index := range count {
		share := query
		share.Partition.Index = index
		group.Go(func() error { return c.FollowChanges(ctx, share, process) })
	}
	return group.Wait()
}
