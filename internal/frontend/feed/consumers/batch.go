package consumers

import (
	"bytes"
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tervola/quorate/internal/api"
)

// A router sends the cursors of many partitions at once, and they are saved by one transaction without a read: the node
// remembers the rows that it has written. Each operation requires the remembered version, so a stale row only costs a
// repetition. See journal/feed-partition-groups.md.

// maxCachedRowCount leaves room for the rows of dropped consumers.
const maxCachedRowCount = 2 * MaxCursorCount

// rowCache holds a past Value and Version of each row.
type rowCache struct {
	mutex sync.Mutex
	rows  map[string]api.Row
}

func (c *rowCache) findRow(key string) (row api.Row, isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	row, isCached = c.rows[key]
	return row, isCached
}

func (c *rowCache) addRow(key string, row api.Row) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.rows == nil || len(c.rows) >= maxCachedRowCount {
		c.rows = map[string]api.Row{}
	}
	c.rows[key] = row
}

func (c *rowCache) removeRows(keys ...string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range keys {
		delete(c.rows, key)
	}
}

// AdvancePartitions saves the cursors of updates, which are different partitions of one consumer, or else none of them.
// It fails unless the consumer exists and belongs to their User, and no saved cursor is later. AdvanceCursor handles
// those cases.
func (r *Registry) AdvancePartitions(ctx context.Context, updates []Consumer) error {
	name := updates[0].Name
	keys := []string{name}
	for i := range updates {
		keys = append(keys, formatPartitionKey(name, updates[i].PartitionIndex))
	}
	_, err := repeatAttempt(ctx, name, func() error {
		err := r.savePartitions(ctx, keys, updates)
		if err != nil {
			r.rowCache.removeRows(keys...)
		}
		return err
	})
	return err
}

// savePartitions makes one attempt. keys holds the consumer's name, and then the key of each of updates.
func (r *Registry) savePartitions(ctx context.Context, keys []string, updates []Consumer) error {
	name, user := updates[0].Name, updates[0].User
	rows, err := r.loadRows(ctx, user, keys)
	if err != nil {
		return err
	}
	if rows[0].Version == (api.Position{}) {
		return fmt.Errorf("consumer %q does not exist", name)
	}
	stored, err := decodeConsumer(name, rows[0].Value, rows[0].Version)
	if err != nil {
		return err
	}
	if stored.User != user {
		return fmt.Errorf("consumer %q belongs to another user", name)
	}
	if err := stored.checkSelection(&updates[0]); err != nil {
		return err
	}
	operations := []api.Operation{newOperation(api.OpCheck, name, stored.rowVersion)}
	for i := range updates {
		update, row := &updates[i], rows[i+1]
		var saved Cursor
		if row.Version != (api.Position{}) {
			if saved, err = decodeCursor(keys[i+1], row.Value); err != nil {
				return err
			}
		}
		if update.Position.Less(saved.Position) {
			return fmt.Errorf("partition %d of consumer %q is already at %v", update.PartitionIndex, name, saved.Position)
		}
		operations = append(operations, newPartitionPut(name, update.PartitionIndex, update.Cursor, row.Version))
	}
	for i := range updates {
		rows[i+1].Value = bytes.Clone(operations[i+1].Value) // The request's values may be compressed in place.
	}
	response, err := r.cluster.Execute(ctx, newWriteRequest(user, operations))
	for i := 1; err == nil && i < len(keys); i++ {
		r.rowCache.addRow(keys[i], api.Row{Value: rows[i].Value, Version: response.Receipt.Position})
	}
	return err
}

// loadRows returns the cached row of each key, and reads the others concurrently. An absent row is zero.
func (r *Registry) loadRows(ctx context.Context, user string, keys []string) ([]api.Row, error) {
	rows := make([]api.Row, len(keys))
	var readers errgroup.Group
	for i, key := range keys {
		var isCached bool
		if rows[i], isCached = r.rowCache.findRow(key); isCached {
			continue
		}
		readers.Go(func() error {
			response, err := r.readRow(ctx, user, key)
			if err == nil && response.Found {
				rows[i] = api.Row{Value: bytes.Clone(response.Value), Version: response.Version}
				r.rowCache.addRow(key, rows[i])
			}
			return err
		})
	}
	return rows, readers.Wait()
}
