// Package consumers keeps the cursors of the change feed's named consumers, as rows of metadata.ConsumerTableName.
// Every change is a conditional write through the leader, so any number of nodes can serve one consumer.
package consumers

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

const (
	// MaxCount bounds the consumers of a cluster, and MaxUserCount those of one user.
	MaxCount, MaxUserCount = 1000, 100
	// MaxCursorCount and MaxUserCursorCount bound their cursors, of which a consumer has one for each partition.
	MaxCursorCount, MaxUserCursorCount = 16384, 4096

	// A consumer with partitions has partitionedFormatVersion, which needs api.ClusterVersion5.
	formatVersion, partitionedFormatVersion = 1, 2
	// creationKey is rewritten by every creation, so that two cannot both take the last free slot. It sorts before
	// every valid name, and is therefore read before them.
	creationKey = "$"
	// maxAttemptCount bounds the repetitions after a concurrent change or a failover.
	maxAttemptCount = 16
)

// Cluster runs requests and commands. A request needs only the access of its context's api.Author.
type Cluster interface {
	GetState() *metadata.State
	// FetchState returns a state that includes the one that the write leader had at some time during the call.
	FetchState(ctx context.Context) (*metadata.State, error)
	Execute(ctx context.Context, request *api.Request) (api.Response, error)
	Propose(ctx context.Context, command metadata.Command) error
}

// Cursor is a position up to which a consumer has processed the feed.
type Cursor struct {
	Position api.Position `json:"position"`
	// UnixMillis is the time of the log at Position.
	UnixMillis int64 `json:"time"`
}

// Consumer is one row. Its key is Name, and its value the JSON of the other exported fields.
type Consumer struct {
	Name          string `json:"-"`
	FormatVersion int    `json:"format_version"`
	User          string `json:"user"`
	// Table is empty for every table.
	Table string `json:"table"`
	// PartitionCount is 0 for a consumer without partitions. PartitionIndex says which one Cursor belongs to.
	PartitionCount int `json:"partition_count,omitempty"`
	PartitionIndex int `json:"-"`
	Cursor
	rowVersion api.Position
}

// Registry is safe for concurrent use.
type Registry struct {
	cluster Cluster
	// creationSlot serializes this node's creations, which would otherwise conflict on creationKey.
	creationSlot chan struct{}
	rowCache     rowCache
}

// NewRegistry returns a Registry.
func NewRegistry(cluster Cluster) *Registry {
	return &Registry{cluster: cluster, creationSlot: make(chan struct{}, 1)}
}

// findRequiredRight returns the right with which user, who does not own the consumer, may use it. That is the
// administrator's. If the owner does not exist, it is that of the table's readers, so that a consumer survives the
// creation of the first user and the replacement of its own.
func (c *Consumer) findRequiredRight(state *metadata.State, user string) (right auth.Right, table string, err error) {
	if state.FindUser(c.User) == nil {
		table = cmp.Or(c.Table, auth.AllTables)
		return auth.Read, table, auth.Authorize(state, user, auth.Read, table)
	}
	if auth.Authorize(state, user, auth.Admin, auth.AllTables) != nil {
		err = api.Errorf(api.CodeNoPerm, "consumer %q belongs to another user", c.Name)
	}
	return auth.Admin, auth.AllTables, err
}

// authorizeChange returns the context in which user may change stored. This node may not know the owner yet, so it
// uses a control state that follows the read of the row.
func (r *Registry) authorizeChange(ctx context.Context, user string, stored *Consumer) (context.Context, error) {
	if user == stored.User {
		return ctx, nil
	}
	state, err := r.cluster.FetchState(ctx)
	if err != nil {
		return nil, err
	}
	right, table, err := stored.findRequiredRight(state, user)
	return auth.WithRight(ctx, right, table), err
}

// AdvanceCursor moves the consumer called update.Name forward to update.Cursor, on behalf of update.User, and returns
// its position. If the consumer does not exist, it is created at the result of getFirstCursor.
func (r *Registry) AdvanceCursor(
	ctx context.Context, update Consumer, getFirstCursor func() (Cursor, error),
) (position api.Position, err error) {
	// A repetition saves the same cursor, so an error need not say whether an attempt has.
	_, err = repeatAttempt(ctx, update.Name, func() error {
		stored, err := r.findConsumer(ctx, update.User, update.Name)
		if err != nil {
			return err
		}
		if stored != nil {
			position, err = r.updateConsumer(ctx, stored, &update)
			return err
		}
		created := update
		if created.Cursor, err = getFirstCursor(); err != nil {
			return err
		}
		position = created.Position
		return r.createConsumer(ctx, &created)
	})
	return position, err
}

func (r *Registry) updateConsumer(ctx context.Context, stored, update *Consumer) (api.Position, error) {
	ctx, err := r.authorizeChange(ctx, update.User, stored)
	if err != nil {
		return api.Position{}, err
	}
	if err := stored.checkSelection(update); err != nil {
		return api.Position{}, err
	}
	if stored.PartitionCount > 0 {
		return r.updatePartition(ctx, stored, update)
	}
	if !stored.Position.Less(update.Position) {
		return stored.Position, nil
	}
	stored.Cursor = update.Cursor
	r.adoptConsumer(stored, update.User)
	return stored.Position, r.commitOperations(ctx, update.User, stored.newPut())
}

// checkSelection returns an error unless update has the table and the partition count of c.
func (c *Consumer) checkSelection(update *Consumer) error {
	if c.Table != update.Table {
		return fmt.Errorf("consumer %q follows %s, but the request selects %s",
			c.Name, describeTable(c.Table), describeTable(update.Table))
	}
	if c.PartitionCount != update.PartitionCount {
		return fmt.Errorf("consumer %q has %s, but the request has %s; use another name, or drop the consumer",
			c.Name, describePartitions(c.PartitionCount), describePartitions(update.PartitionCount))
	}
	return nil
}

// adoptConsumer makes user the owner of stored if its own does not exist, and reports whether that is a change.
func (r *Registry) adoptConsumer(stored *Consumer, user string) bool {
	isAdopted := stored.User != user && r.cluster.GetState().FindUser(stored.User) == nil
	if isAdopted {
		stored.User = user
	}
	return isAdopted
}

func describeTable(name string) string {
	if name == "" {
		return "every table"
	}
	return fmt.Sprintf("table %q", name)
}

func (r *Registry) createConsumer(ctx context.Context, created *Consumer) error {
	if version := r.cluster.GetState().GetClusterVersion(); created.PartitionCount > 0 && version < api.ClusterVersion5 {
		return fmt.Errorf("a named consumer with partitions needs cluster version %d, but the cluster has %d: "+
			"upgrade every node, and run 'quorate upgrade finalize'", api.ClusterVersion5, version)
	}
	select {
	case r.creationSlot <- struct{}{}:
		defer func() { <-r.creationSlot }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if r.cluster.GetState().FindTable(metadata.ConsumerTableName) == nil {
		if err := r.cluster.Propose(ctx, metadata.Command{CreateConsumerTable: true}); err != nil {
			return api.NewNoLeaderError("cannot create consumer %q: %v", created.Name, err)
		}
	}
	// Each conflict on creationKey is another consumer's creation, and a node nearer to the leader can win every race.
	for count := 1; ; count++ {
		err := r.takeFreeSlot(ctx, created)
		failure, isReply := errors.AsType[*api.Error](err)
		if !isReply || failure.Code != api.CodeConflict || failure.Conflict.Operation != 1 || count > MaxCount {
			return err
		}
	}
}

// takeFreeSlot makes one attempt to create a consumer within the limits.
func (r *Registry) takeFreeSlot(ctx context.Context, created *Consumer) error {
	all, creationVersion, err := r.readAll(ctx, created.User)
	if err != nil {
		return err
	}
	otherCount, userCount := 0, 0
	cursorCount, userCursorCount := created.getCursorCount(), created.getCursorCount()
	for i := range all {
		if all[i].Name == created.Name {
			continue
		}
		otherCount++
		cursorCount += all[i].getCursorCount()
		if all[i].User == created.User {
			userCount++
			userCursorCount += all[i].getCursorCount()
		}
	}
	if otherCount >= MaxCount || userCount >= MaxUserCount {
		return fmt.Errorf("cannot create consumer %q: the limit is %d for each user and %d in all; "+
			"delete unused ones with 'quorate consumer drop'", created.Name, MaxUserCount, MaxCount)
	}
	if cursorCount > MaxCursorCount || userCursorCount > MaxUserCursorCount {
		return fmt.Errorf("cannot create consumer %q with %s: the limit is %d cursors for each user and %d in all; "+
			"delete unused ones with 'quorate consumer drop'",
			created.Name, describePartitions(created.PartitionCount), MaxUserCursorCount, MaxCursorCount)
	}
	operations := []api.Operation{newOperation(api.OpPut, creationKey, creationVersion), created.newPut()}
	if created.PartitionCount > 0 {
		operations = append(operations, newPartitionPut(created.Name, created.PartitionIndex, created.Cursor, api.Position{}))
	}
	return r.commitOperations(ctx, created.User, operations...)
}

// DropConsumer deletes the consumer called name, on behalf of user.
func (r *Registry) DropConsumer(ctx context.Context, user, name string) error {
	wasFound := false
	mayHaveEffect, err := repeatAttempt(ctx, name, func() error {
		stored, err := r.findConsumer(ctx, user, name)
		if err == nil && stored == nil && !wasFound {
			return metadata.NewUnknownError("consumer", name)
		}
		if stored == nil {
			return err
		}
		wasFound = true
		changeContext, err := r.authorizeChange(ctx, user, stored)
		if err != nil {
			return err
		}
		return r.commitOperations(changeContext, user, stored.listDeletions()...)
	})
	if err != nil && mayHaveEffect {
		return api.Errorf(api.CodeUnknown, "consumer %q may have been dropped; the last attempt ended with: %v", name, err)
	}
	return err
}

// ListConsumers returns the consumers that user may use, in the order of their names and partitions.
func (r *Registry) ListConsumers(ctx context.Context, user string) ([]Consumer, error) {
	all, err := r.readCursors(ctx, user)
	if err != nil {
		return nil, err
	}
	state, err := r.cluster.FetchState(ctx)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(all, func(c Consumer) bool {
		_, _, err := c.findRequiredRight(state, user)
		return c.User != user && err != nil
	}), nil
}

// ListAllConsumers returns the consumers of every user.
func (r *Registry) ListAllConsumers(ctx context.Context) ([]Consumer, error) {
	return r.readCursors(ctx, "")
}

// repeatAttempt runs attempt, which reads and then writes conditionally, until its write has a definite result.
// mayHaveEffect says that the outcome of an attempt is unknown.
func repeatAttempt(ctx context.Context, name string, attempt func() error) (mayHaveEffect bool, err error) {
	for count := 1; ; count++ {
		err := attempt()
		failure, isReply := errors.AsType[*api.Error](err)
		if !isReply || !slices.Contains([]api.Code{api.CodeConflict, api.CodeAborted, api.CodeUnknown}, failure.Code) {
			return mayHaveEffect, err
		}
		mayHaveEffect = mayHaveEffect || failure.Code == api.CodeUnknown
		if count == maxAttemptCount || ctx.Err() != nil {
			return mayHaveEffect, api.Errorf(api.CodeRefused,
				"consumer %q was not saved in %d attempts; the last one ended with %v", name, count, failure.Code)
		}
	}
}
