package evaluate

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
)

func newOperation(kind api.OperationKind, key, value string) api.Operation {
	return api.Operation{Kind: kind, Key: []byte(key), Value: []byte(value), Delta: 1, Min: math.MinInt64, Max: math.MaxInt64}
}

func newRow(value string) storedvalue.Value {
	return storedvalue.Value{Found: true, Version: api.Position{Epoch: 1, Index: 7}, Data: []byte(value)}
}

// planOnOneTable gives every key the same hash, so that only the key's bytes tell it from the others.
func planOnOneTable(operations ...api.Operation) Transaction {
	keys := make([]Key, len(operations))
	for i := range keys {
		keys[i].Table = 1
	}
	return Plan(operations, keys, new(logentry.Entry))
}

func TestNoVersionMatchesAWriteOfTheSameTransaction(t *testing.T) {
	check := api.Operation{Kind: api.OpCheck, Key: []byte("k"), Condition: api.IfVersion, Version: api.Position{Epoch: 1}}
	transaction := planOnOneTable(newOperation(api.OpPut, "k", "v"), check)
	_, conflict := transaction.Evaluate(&Environment{Epoch: 1})
	require.Equal(t, api.Conflict{Reason: api.ConflictVersion, Operation: 2}, conflict.Conflict)
}

func TestPlanReadsOnlyWhatTheOperationsNeed(t *testing.T) {
	conditional := newOperation(api.OpDelete, "b", "")
	conditional.Condition = api.IfExists
	transaction := planOnOneTable(newOperation(api.OpPut, "a", "1"), conditional,
		newOperation(api.OpAdd, "c", ""), newOperation(api.OpAdd, "a", ""))
	for i, expected := range []bool{false, true, true, false} {
		require.Equal(t, expected, transaction.keys[i].NeedsValue, "operation %d", i)
	}
	require.Equal(t, storedvalue.ReadOptions{VersionOnly: true, CounterOnly: true}, transaction.GetReadOptions(1))
	require.Equal(t, storedvalue.ReadOptions{CounterOnly: true}, transaction.GetReadOptions(2))
	require.Len(t, transaction.entry.Writes, 3)
	require.Zero(t, transaction.GetWriteOffset(3))
}

func TestRepeatedEvaluationReplacesTheEarlierResult(t *testing.T) {
	add := newOperation(api.OpAdd, "k", "")
	transaction := planOnOneTable(add, add)
	for value, expected := range map[string][]int64{"5": {6, 7}, "40": {41, 42}} {
		transaction.keys[0].Value = newRow(value)
		for range 2 {
			_, conflict := transaction.Evaluate(new(Environment))
			require.Nil(t, conflict)
			require.Equal(t, expected, transaction.entry.Results)
			require.Equal(t, newRow(value), transaction.keys[0].Value)
		}
	}
}

type recordingRefresher struct{ refreshedKeys []string }

func (r *recordingRefresher) RefreshKey(operation *api.Operation, key *Key) {
	r.refreshedKeys = append(r.refreshedKeys, string(operation.Key))
	key.Value = newRow(string(operation.Key))
}

func TestConflictRefreshesNoLaterKey(t *testing.T) {
	transaction := planOnOneTable(newOperation(api.OpAdd, "1", ""), newOperation(api.OpAdd, "1", ""),
		newOperation(api.OpPut, "2", ""), newOperation(api.OpAdd, "text", ""), newOperation(api.OpAdd, "3", ""))
	refresher := new(recordingRefresher)
	_, conflict := transaction.Evaluate(&Environment{Refresher: refresher})
	require.Equal(t, api.Conflict{Reason: api.ConflictNotInteger, Operation: 4}, conflict.Conflict)
	require.Equal(t, []string{"1", "text"}, refresher.refreshedKeys)
}

func TestExpiryLogsTheDeletedRow(t *testing.T) {
	for expiresAt, expected := range map[int64]bool{0: false, 999: true, 1000: true, 1001: false} {
		transaction := planOnOneTable(api.Operation{Kind: api.OpDelete, Key: []byte("k"), Condition: api.IfVersion})
		transaction.keys[0].Value = newRow("v")
		transaction.keys[0].Value.ExpiresAt = expiresAt
		require.Equal(t, expected, transaction.EvaluateExpiry(new(Environment), 1000))
		if expected {
			write := logentry.Write{Table: 1, Key: []byte("k"), Delete: true, Value: []byte("v"), ExpiresAt: expiresAt}
			require.Equal(t, []logentry.Write{write}, transaction.entry.Writes)
		}
	}
}
