package consumers

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// A request of this file has no Credential. The leader checks the api.Author of its context instead, and its User only
// selects the budgets that it uses.

var tableName = []byte(metadata.ConsumerTableName)

// newOperation returns an operation that requires rowVersion, or an absent key if that is zero.
func newOperation(kind api.OperationKind, key string, rowVersion api.Position) api.Operation {
	operation := api.Operation{Kind: kind, Table: tableName, Key: []byte(key), Condition: api.IfAbsent}
	if rowVersion != (api.Position{}) {
		operation.Condition = api.IfVersion
		operation.Version = rowVersion
	}
	return operation
}

func (c *Consumer) newPut() api.Operation {
	c.FormatVersion = formatVersion
	if c.PartitionCount > 0 {
		c.FormatVersion = partitionedFormatVersion
	}
	put := newOperation(api.OpPut, c.Name, c.rowVersion)
	put.Value = metadata.EncodeJSON(c)
	return put
}

func decodeConsumer(name string, value []byte, rowVersion api.Position) (*Consumer, error) {
	consumer := &Consumer{Name: name, rowVersion: rowVersion}
	if err := json.Unmarshal(value, consumer); err != nil {
		return nil, fmt.Errorf("decode consumer %q: %w", name, err)
	}
	if consumer.FormatVersion != formatVersion && consumer.FormatVersion != partitionedFormatVersion {
		return nil, fmt.Errorf("consumer %q has format version %d, expected %d or %d",
			name, consumer.FormatVersion, formatVersion, partitionedFormatVersion)
	}
	return consumer, nil
}

func (r *Registry) commitOperations(ctx context.Context, user string, operations ...api.Operation) error {
	_, err := r.cluster.Execute(ctx, newWriteRequest(user, operations))
	return err
}

func newWriteRequest(user string, operations []api.Operation) *api.Request {
	return &api.Request{Kind: api.KindWrite, User: user, Operations: operations, Fingerprint: api.ComputeFingerprint(operations)}
}

// hasTable is false only if the leader's control state lacks the table too.
func (r *Registry) hasTable(ctx context.Context) (bool, error) {
	if r.cluster.GetState().FindTable(metadata.ConsumerTableName) != nil {
		return true, nil
	}
	state, err := r.cluster.FetchState(ctx)
	return err == nil && state.FindTable(metadata.ConsumerTableName) != nil, err
}

// findConsumer returns nil if there is none called name.
func (r *Registry) findConsumer(ctx context.Context, user, name string) (*Consumer, error) {
	if err := metadata.ValidateConsumerName(name); err != nil {
		return nil, err
	}
	if exists, err := r.hasTable(ctx); !exists {
		return nil, err
	}
	response, err := r.readRow(ctx, user, name)
	if err != nil || !response.Found {
		return nil, err
	}
	return decodeConsumer(name, response.Value, response.Version)
}

func (r *Registry) readRow(ctx context.Context, user, key string) (api.Response, error) {
	return r.cluster.Execute(ctx, &api.Request{Kind: api.KindGet, User: user, Table: tableName, Key: []byte(key)})
}

// scanRows visits the rows from start to before end. An empty end is no limit.
func (r *Registry) scanRows(ctx context.Context, user, start, end string, visit func(*api.Row) error) error {
	for key, hasMore := []byte(start), true; hasMore; hasMore = len(key) > 0 {
		response, err := r.cluster.Execute(ctx, &api.Request{
			Kind: api.KindRange, User: user, Table: tableName, Key: key, End: []byte(end), Limit: MaxCount + 1,
		})
		for i := 0; err == nil && i < len(response.Rows); i++ {
			err = visit(&response.Rows[i])
		}
		if err != nil {
			return err
		}
		key = response.Next
	}
	return nil
}

// readAll returns every consumer, and a version of creationKey that precedes the creation of any that it has missed.
func (r *Registry) readAll(ctx context.Context, user string) (all []Consumer, creationVersion api.Position, err error) {
	if exists, err := r.hasTable(ctx); !exists {
		return nil, creationVersion, err
	}
	err = r.scanRows(ctx, user, "", partitionKeyPrefix, func(row *api.Row) error {
		if string(row.Key) == creationKey {
			creationVersion = row.Version
			return nil
		}
		consumer, err := decodeConsumer(string(row.Key), row.Value, row.Version)
		if err == nil {
			all = append(all, *consumer)
		}
		return err
	})
	return all, creationVersion, err
}
