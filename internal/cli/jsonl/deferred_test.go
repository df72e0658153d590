package jsonl_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/cli/jsonl"
)

// uniqueDestination has rows that are arrays of numbers, with a unique index of their elements.
type uniqueDestination struct {
	*modelDestination
	minRowCount int
}

func (d *uniqueDestination) ListIndexes(context.Context, string) ([]client.IndexStatus, error) {
	return []client.IndexStatus{{IndexDefinition: client.IndexDefinition{Table: "t", Fields: []string{"/*"}, Unique: true}}}, nil
}

func (d *uniqueDestination) Get(ctx context.Context, table, key string, options client.ReadOptions) (client.Item, error) {
	item, err := d.modelDestination.Get(ctx, table, key, options)
	item.Value = []byte(d.rows[key])
	return item, err
}

func parseNumbers(text string) (numbers []int) {
	_ = json.Unmarshal([]byte(text), &numbers) // An absent row has none.
	return numbers
}

// Commit checks the index after each operation, as the leader does.
func (d *uniqueDestination) Commit(_ context.Context, _ client.WriteOptions, operations ...client.Operation) (client.Receipt, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	before, holders := d.rows, map[int]string{}
	for key, value := range before {
		for _, number := range parseNumbers(value) {
			holders[number] = key
		}
	}
	conditionErr := d.applyOperations(operations)
	if failure, isFailure := errors.AsType[*client.Error](conditionErr); isFailure {
		operations = operations[:failure.Operation-1]
	}
	rows := maps.Clone(before)
	for i, operation := range operations {
		key := getField(operation, "key").String()
		for _, number := range parseNumbers(rows[key]) {
			delete(holders, number)
		}
		rows[key] = getField(operation, "operand").String()
		for _, number := range parseNumbers(rows[key]) {
			if holders[number] != "" {
				d.rows = before
				return client.Receipt{}, &client.Error{Code: client.ErrConflict, Operation: i + 1, Reason: "duplicate"}
			}
			holders[number] = key
		}
	}
	d.minRowCount = min(d.minRowCount, len(d.rows))
	return client.Receipt{Rule: "strict"}, conditionErr
}

func newUniqueDestination(rows map[string]string) *uniqueDestination {
	d := &uniqueDestination{newModelDestination(0), len(rows)}
	d.rows = rows
	return d
}

func (d *uniqueDestination) importRows(t *testing.T, lines ...string) (jsonl.ImportResult, error) {
	var text strings.Builder
	for _, line := range lines {
		key, value, _ := strings.Cut(line, "=")
		fmt.Fprintf(&text, `{"key": %q, "value": %s}`+"\n", key, value)
	}
	return jsonl.Import(t.Context(), d, strings.NewReader(text.String()), jsonl.ImportOptions{Table: "t", Concurrency: 8})
}

func TestAnyValidFinalStateOfUniqueValuesIsImported(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		rowCount, width := 1+random.IntN(20), 1+random.IntN(3)
		drawRows := func() map[string]string {
			numbers, rows := random.Perm(rowCount*width+random.IntN(3)), map[string]string{}
			for j := range rowCount {
				rows[fmt.Sprint(j)] = strings.ReplaceAll(fmt.Sprint(numbers[j*width:][:width]), " ", ",")
			}
			return rows
		}
		d := newUniqueDestination(drawRows())
		var lines []string
		var expected map[string]string
		for range 1 + random.IntN(2) {
			expected = drawRows()
			for _, j := range random.Perm(rowCount) {
				lines = append(lines, fmt.Sprint(j, "=", expected[fmt.Sprint(j)]))
			}
		}
		result, err := d.importRows(t, lines...)
		require.NoError(t, err, "seed %d", seed)
		require.Equal(t, expected, d.rows, "seed %d", seed)
		require.Equal(t, rowCount, d.minRowCount, "seed %d", seed)
		require.Equal(t, []int{len(lines), len(lines) + 1}, []int{result.RowCount, result.NextLine}, "seed %d", seed)
	}
}

func TestRotationBeyondOneTransactionIsImported(t *testing.T) {
	const rowCount = 1100
	rows, expected := map[string]string{}, map[string]string{}
	var lines []string
	for j := range rowCount {
		rows[fmt.Sprint(j)], expected[fmt.Sprint(j)] = fmt.Sprint([]int{j}), fmt.Sprint([]int{(j + 1) % rowCount})
		lines = append(lines, fmt.Sprint(j, "=", expected[fmt.Sprint(j)]))
	}
	d := newUniqueDestination(rows)
	result, err := d.importRows(t, lines...)
	require.NoError(t, err)
	require.Equal(t, expected, d.rows)
	require.Equal(t, rowCount, result.RowCount)
}

// scopedDestination has a second table, and rejects a transaction of both, as for different default scopes.
type scopedDestination struct{ *uniqueDestination }

func (d scopedDestination) ListTables(context.Context) ([]client.TableSettings, error) {
	return []client.TableSettings{{Name: "t", DefaultScope: new("strict")}, {Name: "u", DefaultScope: new("async")}}, nil
}

func (d scopedDestination) ListIndexes(ctx context.Context, table string) ([]client.IndexStatus, error) {
	indexes, err := d.uniqueDestination.ListIndexes(ctx, table)
	indexes = append(indexes, indexes[0])
	indexes[1].Table = "u"
	return indexes, err
}

func (d scopedDestination) Commit(ctx context.Context, options client.WriteOptions, operations ...client.Operation) (client.Receipt, error) {
	for _, operation := range operations {
		if getField(operation, "table").String() != getField(operations[0], "table").String() {
			return client.Receipt{}, &client.Error{Code: client.ErrInvalid}
		}
	}
	return d.uniqueDestination.Commit(ctx, options, operations...)
}

func TestValuesMoveInTablesWithDifferentScopes(t *testing.T) {
	d := scopedDestination{newUniqueDestination(map[string]string{"t1": "[1]", "t2": "[2]", "u1": "[3]", "u2": "[4]"})}
	expected := map[string]string{"t1": "[2]", "t2": "[5]", "u1": "[4]", "u2": "[6]"}
	var text strings.Builder
	for _, key := range []string{"t1", "u1", "t2", "u2"} {
		fmt.Fprintf(&text, `{"table": %q, "key": %q, "value": %s}`+"\n", key[:1], key, expected[key])
	}
	_, err := jsonl.Import(t.Context(), d, strings.NewReader(text.String()), jsonl.ImportOptions{})
	require.NoError(t, err)
	require.Equal(t, expected, d.rows)
}

func TestTrueDuplicateDeletesNoRowAndResumesAtItsLine(t *testing.T) {
	for expected, lines := range map[string][]string{
		"lines 2 to 2: CONFLICT": {"x=[7]", "a=[3]", "y=[8]"},
		"lines 3 to 3: CONFLICT": {"x=[7]", "a=[2]", "b=[1,3" + strings.Repeat(" ", 1_000_000) + "]", "y=[8]"},
		"lines 2 and 3 have":     {"x=[7]", "a=[2,9]", "b=[1,9]", "y=[8]"},
	} {
		d := newUniqueDestination(map[string]string{"a": "[1]", "b": "[2]", "c": "[3]"})
		result, err := d.importRows(t, lines...)
		require.ErrorContains(t, err, expected)
		require.Equal(t, map[string]string{"a": "[1]", "b": "[2]", "c": "[3]", "x": "[7]", "y": "[8]"}, d.rows)
		require.Equal(t, jsonl.ImportResult{
			FirstLine: 1, NextLine: 2, RowCount: 1, RowCountByRule: map[string]int{"strict": 1}, LaterRowCount: 1,
		}, result)
	}
}
