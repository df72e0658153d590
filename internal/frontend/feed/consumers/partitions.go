package consumers

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// The row of a consumer with partitions holds its owner, its table and the cursor at which it was created. Each partition
// that has been used has a row of its own with only a Cursor, so that the workers do not conflict. One that has not been
// used is at the consumer's first cursor, so a worker that starts late misses nothing.

// partitionKeyPrefix sorts after every valid name.
const partitionKeyPrefix = "~"

func formatPartitionKey(name string, index int) string {
	return fmt.Sprintf("%s%s/%d", partitionKeyPrefix, name, index)
}

// getCursorCount returns the number of cursors that c takes of MaxCursorCount.
func (c *Consumer) getCursorCount() int { return max(c.PartitionCount, 1) }

func describePartitions(count int) string {
	if count == 0 {
		return "no partitions"
	}
	return fmt.Sprintf("a partition count of %d", count)
}

// updatePartition is updateConsumer for the partition of update. A partition's first explicit position counts even if
// it precedes stored's, because the workers may bring different cursors from elsewhere.
func (r *Registry) updatePartition(ctx context.Context, stored, update *Consumer) (api.Position, error) {
	key, cursor := formatPartitionKey(stored.Name, update.PartitionIndex), update.Cursor
	row, err := r.readRow(ctx, update.User, key)
	if err != nil {
		return api.Position{}, err
	}
	if row.Found {
		saved, err := decodeCursor(key, row.Value)
		if err != nil || !saved.Position.Less(update.Position) {
			return saved.Position, err
		}
	} else {
		row.Version = api.Position{}
		if update.Position == (api.Position{}) {
			cursor = stored.Cursor
		}
	}
	// The condition on the consumer's row keeps a partition from outliving a concurrent drop.
	guard := newOperation(api.OpCheck, stored.Name, stored.rowVersion)
	if r.adoptConsumer(stored, update.User) {
		guard = stored.newPut()
	}
	defer r.rowCache.removeRows(key)
	put := newPartitionPut(stored.Name, update.PartitionIndex, cursor, row.Version)
	return cursor.Position, r.commitOperations(ctx, update.User, guard, put)
}

func newPartitionPut(name string, index int, cursor Cursor, rowVersion api.Position) api.Operation {
	put := newOperation(api.OpPut, formatPartitionKey(name, index), rowVersion)
	put.Value = metadata.EncodeJSON(cursor)
	return put
}

// listDeletions returns the operations that delete c with its partitions.
func (c *Consumer) listDeletions() []api.Operation {
	operations := []api.Operation{newOperation(api.OpDelete, c.Name, c.rowVersion)}
	for index := range c.PartitionCount {
		key := []byte(formatPartitionKey(c.Name, index))
		operations = append(operations, api.Operation{Kind: api.OpDelete, Table: tableName, Key: key})
	}
	return operations
}

func decodeCursor(key string, value []byte) (cursor Cursor, err error) {
	if err := json.Unmarshal(value, &cursor); err != nil {
		return Cursor{}, fmt.Errorf("decode the cursor of partition %q: %w", key, err)
	}
	return cursor, nil
}

// readCursors returns every consumer, and in place of one with partitions an element for each of those.
func (r *Registry) readCursors(ctx context.Context, user string) (cursors []Consumer, err error) {
	all, _, err := r.readAll(ctx, user)
	if err != nil || len(all) == 0 {
		return nil, err
	}
	saved := map[string]Cursor{}
	err = r.scanRows(ctx, user, partitionKeyPrefix, "", func(row *api.Row) (err error) {
		saved[string(row.Key)], err = decodeCursor(string(row.Key), row.Value)
		return err
	})
	for _, consumer := range all {
		for index := range consumer.getCursorCount() {
			partition := consumer
			partition.PartitionIndex = index
			if cursor, isSaved := saved[formatPartitionKey(consumer.Name, index)]; isSaved && consumer.PartitionCount > 0 {
				partition.Cursor = cursor
			}
			cursors = append(cursors, partition)
		}
	}
	return cursors, err
}
