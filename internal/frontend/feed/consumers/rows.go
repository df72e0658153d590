package consumers

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/metadata"
)

// A request of this file has no Credential, so it needs no right. Its User only selects the budgets that it uses.

// stateTimeout bounds the wait for the node's control state to reach the leader's.
const stateTimeout, statePollInterval = time.Second, 5 * time.Millisecond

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
	put := newOperation(api.OpPut, c.Name, c.rowVersion)
	put.Value = metadata.EncodeJSON(c)
	return put
}

func decodeConsumer(name string, value []byte, rowVersion api.Position) (*Consumer, error) {
	consumer := &Consumer{Name: name, rowVersion: rowVersion}
	if err := json.Unmarshal(value, consumer); err != nil {
		return nil, fmt.Errorf("decode consumer %q: %w", name, err)
	}
	if consumer.FormatVersion != formatVersion {
		return nil, fmt.Errorf("consumer %q has format version %d, expected %d", name, consumer.FormatVersion, formatVersion)
	}
	return consumer, nil
}

func (r *Registry) commitOperations(ctx context.Context, user string, operations ...api.Operation) error {
	_, err := r.cluster.Execute(ctx, &api.Request{
		Kind: api.KindWrite, User: user, Operations: operations, Fingerprint: api.ComputeFingerprint(operations),
	})
	return err
}

// hasTable is false only if the leader's control state lacks the table too.
func (r *Registry) hasTable(ctx context.Context, user string) (bool, error) {
	if r.cluster.GetState().FindTable(metadata.ConsumerTableName) != nil {
		return true, nil
	}
	response, err := r.cluster.Execute(ctx, &api.Request{Kind: api.KindStateVersion, User: user})
	if err != nil {
		return false, err
	}
	leaderVersion, err := strconv.ParseUint(string(response.Value), 10, 64)
	if err != nil {
		return false, fmt.Errorf("parse the leader's state version: %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, stateTimeout)
	defer cancel()
	for r.cluster.GetState().Version < leaderVersion {
		if !sleep.For(ctx, statePollInterval) {
			return false, api.Errorf(api.CodeRefused, "this node is behind version %d of the control state", leaderVersion).
				WithReason(api.ErrorBehind)
		}
	}
	return r.cluster.GetState().FindTable(metadata.ConsumerTableName) != nil, nil
}

// findConsumer returns nil if there is none called name, and an error if user may not use it.
func (r *Registry) findConsumer(ctx context.Context, user, name string) (*Consumer, error) {
	if err := metadata.ValidateConsumerName(name); err != nil {
		return nil, err
	}
	if exists, err := r.hasTable(ctx, user); !exists {
		return nil, err
	}
	response, err := r.cluster.Execute(ctx, &api.Request{
		Kind: api.KindGet, User: user, Table: tableName, Key: []byte(name),
	})
	if err != nil || !response.Found {
		return nil, err
	}
	consumer, err := decodeConsumer(name, response.Value, response.Version)
	if err != nil {
		return nil, err
	}
	if err := consumer.checkAccess(r.cluster.GetState(), user); err != nil {
		return nil, err
	}
	return consumer, nil
}

// readAll returns every consumer, and a version of creationKey that precedes the creation of any that it has missed.
func (r *Registry) readAll(ctx context.Context, user string) (all []Consumer, creationVersion api.Position, err error) {
	hasMore, err := r.hasTable(ctx, user)
	for start := []byte(nil); hasMore; {
		request := api.Request{Kind: api.KindRange, User: user, Table: tableName, Key: start, Limit: MaxCount + 1}
		response, err := r.cluster.Execute(ctx, &request)
		if err != nil {
			return nil, creationVersion, err
		}
		for _, row := range response.Rows {
			if string(row.Key) == creationKey {
				creationVersion = row.Version
				continue
			}
			consumer, err := decodeConsumer(string(row.Key), row.Value, row.Version)
			if err != nil {
				return nil, creationVersion, err
			}
			all = append(all, *consumer)
		}
		start = response.Next
		hasMore = len(response.Next) > 0
	}
	return all, creationVersion, err
}
