package jsonl_test

import (
	"context"
	"fmt"
	"hash/crc32"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/cli/jsonl"
)

// modelDestination has the table t, and commits each transaction after a random delay.
type modelDestination struct {
	mockDestination
	isUnique    bool
	delayFactor int
	// getFailure, unless nil, gets the number of each transaction from 0. beforeCommit may change rows.
	getFailure   func(number int) error
	beforeCommit func()

	mutex                                      sync.Mutex
	random                                     *rand.Rand
	rows                                       map[string]string
	commitCount, runningCount, maxRunningCount int
}

func newModelDestination(seed uint64) *modelDestination {
	return &modelDestination{random: rand.New(rand.NewPCG(seed, 1)), rows: map[string]string{}, delayFactor: 1}
}

func (d *modelDestination) ListIndexes(context.Context, string) ([]client.IndexStatus, error) {
	return []client.IndexStatus{{IndexDefinition: client.IndexDefinition{Table: "t", Unique: d.isUnique}}}, nil
}

// getVersion is enough for tests that never give a key the same value twice.
func getVersion(value string) client.Position {
	return client.Position{Epoch: 1, Index: uint64(crc32.ChecksumIEEE([]byte(value)))}
}

func (d *modelDestination) Get(_ context.Context, _, key string, _ client.ReadOptions) (item client.Item, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	value, isFound := d.rows[key]
	return client.Item{Found: isFound, Row: client.Row{Version: getVersion(value)}}, nil
}

func (d *modelDestination) Commit(_ context.Context, _ client.WriteOptions, operations ...client.Operation) (client.Receipt, error) {
	d.mutex.Lock()
	number, delay := d.commitCount, time.Duration(d.delayFactor*(1+d.random.IntN(20)))*time.Millisecond
	d.commitCount++
	d.runningCount++
	d.maxRunningCount = max(d.maxRunningCount, d.runningCount)
	d.mutex.Unlock()
	time.Sleep(delay)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.runningCount--
	if d.getFailure != nil {
		if err := d.getFailure(number); err != nil {
			return client.Receipt{}, err
		}
	}
	if d.beforeCommit != nil {
		d.beforeCommit()
	}
	d.transactions = append(d.transactions, operations)
	return client.Receipt{Rule: "strict"}, d.applyOperations(operations)
}

func (d *modelDestination) applyOperations(operations []client.Operation) error {
	if len(operations) > api.MaxOperations {
		return &client.Error{Code: client.ErrInvalid}
	}
	rows := maps.Clone(d.rows)
	for i, operation := range operations {
		key, modifiers := getField(operation, "key").String(), fmt.Sprint(getField(operation, "modifiers"))
		value, exists := rows[key]
		switch name := getField(operation, "name").String(); {
		case exists && modifiers == "[IFABSENT]":
			return &client.Error{Code: client.ErrConflict, Operation: i + 1, Reason: "exists"}
		case strings.HasPrefix(modifiers, "[IFVERSION") && (!exists || modifiers != fmt.Sprintf("[IFVERSION %v]", getVersion(value))):
			return &client.Error{Code: client.ErrConflict, Operation: i + 1, Reason: "version"}
		case name == "DELETE":
			delete(rows, key)
		case name == "PUT":
			rows[key] = getField(operation, "operand").String()
		}
	}
	d.rows = rows
	return nil
}

func (d *modelDestination) runImport(t *testing.T, text string, options jsonl.ImportOptions) (jsonl.ImportResult, error) {
	options.Table, options.Concurrency = "t", 8
	return jsonl.Import(t.Context(), d, strings.NewReader(text), options)
}

func formatDistinctLines(count int) string {
	var text strings.Builder
	for serial := range count {
		fmt.Fprintf(&text, `{"key": %d, "value": "imported"}`+"\n", serial)
	}
	return text.String()
}

func TestParallelImportWithFailuresEndsAsASequentialOne(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			random, expected := rand.New(rand.NewPCG(seed, 0)), map[string]string{}
			options := jsonl.ImportOptions{IfAbsent: seed%2 == 0, RowsPerSecond: 2000}
			var text strings.Builder
			for serial := range 1500 {
				key, value := fmt.Sprint(serial), fmt.Sprint("v", serial)
				if random.IntN(100) == 0 {
					key = fmt.Sprint(max(serial-random.IntN(400), 0))
				}
				if _, exists := expected[key]; exists && !options.IfAbsent && random.IntN(2) == 0 {
					fmt.Fprintf(&text, `{"key": %q, "delete": true}`+"\n", key)
					delete(expected, key)
					continue
				} else if !exists || !options.IfAbsent {
					expected[key] = value
				}
				fmt.Fprintf(&text, `{"key": %q, "value": %q}`+"\n", key, value)
			}
			destination := newModelDestination(seed)
			destination.delayFactor = 30
			destination.getFailure = func(int) error {
				if destination.random.IntN(8) == 0 {
					return &client.Error{Code: client.ErrRefused}
				}
				return nil
			}
			for result := (jsonl.ImportResult{}); !result.Complete; options.StartLine = result.NextLine {
				result, _ = destination.runImport(t, text.String(), options)
				require.Equal(t, result.NextLine-result.FirstLine, result.RowCount+result.ExistingRowCount)
			}
			require.Equal(t, expected, destination.rows, "seed %d", seed)
		})
	}
}

func TestOnlyAUniqueIndexSerializesDistinctKeys(t *testing.T) {
	for isUnique, expectedCount := range map[bool]int{false: 8, true: 1} {
		synctest.Test(t, func(t *testing.T) {
			destination := newModelDestination(0)
			destination.isUnique = isUnique
			_, err := destination.runImport(t, formatDistinctLines(10_000), jsonl.ImportOptions{})
			require.NoError(t, err)
			assert.Equal(t, expectedCount, destination.maxRunningCount)
		})
	}
}

func TestResultStatesWhatFollowsAFailedTransaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		destination := newModelDestination(0)
		destination.getFailure = func(number int) error {
			if number == 2 || number == 3 {
				return &client.Error{Code: client.ErrUnknown, RequestID: fmt.Sprint("r", number)}
			}
			return nil
		}
		destination.delayFactor = 10_000 // Every transaction starts before the first ends.
		result, err := destination.runImport(t, formatDistinctLines(500), jsonl.ImportOptions{RowsPerSecond: 2000})
		require.ErrorIs(t, err, client.ErrUnknown)
		assert.Equal(t, []int{200, 201, 300, 100}, []int{result.RowCount, result.NextLine, result.LastUnknownLine, result.LaterRowCount})
		assert.Equal(t, "r2", result.UnknownID)
		assert.Equal(t, []jsonl.UnknownTransaction{{FirstLine: 301, LastLine: 400, ID: "r3"}}, result.LaterUnknown)
	})
}

func TestIfAbsentKeepsRowsThatAppearDuringTheImport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		destination := newModelDestination(0)
		for serial := range 500 {
			destination.rows[fmt.Sprint(2*serial)] = "live"
		}
		destination.beforeCommit = func() { destination.rows[fmt.Sprint(2*min(destination.commitCount, 3)+1)] = "live" }
		result, err := destination.runImport(t, formatDistinctLines(1000), jsonl.ImportOptions{IfAbsent: true})
		require.NoError(t, err)
		assert.Equal(t, []int{497, 503, 4}, []int{result.RowCount, result.ExistingRowCount, destination.commitCount})
		assert.Equal(t, 503, strings.Count(fmt.Sprint(destination.rows), "live"))

		_, err = destination.runImport(t, `{"key": 0, "delete": true}`, jsonl.ImportOptions{IfAbsent: true})
		require.ErrorContains(t, err, "line 1: --if-absent never changes an existing row")
	})
}

// missingReadsDestination answers each read as if another client had just deleted the key.
type missingReadsDestination struct{ *modelDestination }

func (missingReadsDestination) Get(context.Context, string, string, client.ReadOptions) (client.Item, error) {
	return client.Item{}, nil
}

// F832: the key exists at each commit, and at no read.
func TestIfAbsentOmitsTheRowThatAConflictNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		destination := newModelDestination(0)
		destination.rows["4"] = "live"
		destination.getFailure = func(number int) error {
			if number >= 100 {
				return &client.Error{Code: client.ErrRefused} // A repetition would otherwise not end.
			}
			return nil
		}
		result, err := jsonl.Import(t.Context(), missingReadsDestination{destination}, strings.NewReader(formatDistinctLines(8)),
			jsonl.ImportOptions{Table: "t", IfAbsent: true})
		require.NoError(t, err)
		assert.Equal(t, []int{7, 1, 2}, []int{result.RowCount, result.ExistingRowCount, destination.commitCount})
		assert.Equal(t, "live", destination.rows["4"])
	})
}

func TestRateLimitsTheRows(t *testing.T) {
	for _, rowsPerSecond := range []int{1, 30, 1000} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			_, err := newModelDestination(0).runImport(t, formatDistinctLines(10*rowsPerSecond+2), jsonl.ImportOptions{RowsPerSecond: rowsPerSecond})
			require.NoError(t, err)
			assert.InDelta(t, 10, time.Since(startTime).Seconds(), 0.2)
		})
	}
}

// F701: any attempt may be delivered after another client's write.
func TestDelayedTransactionChangesNoLaterRow(t *testing.T) {
	const put, deletion = `{"key": "k", "value": "imported"}` + "\n", `{"key": "k", "delete": true}` + "\n"
	for _, text := range []string{put, deletion, put + deletion, deletion + put} {
		for _, rows := range []map[string]string{{}, {"k": "earlier"}} {
			synctest.Test(t, func(t *testing.T) {
				destination := newModelDestination(0)
				destination.rows = rows
				_, err := destination.runImport(t, text, jsonl.ImportOptions{})
				require.NoError(t, err)
				require.Equal(t, strings.HasSuffix(text, put), destination.rows["k"] == "imported")
				require.Equal(t, strings.HasSuffix(text, put), len(destination.rows) == 1)
				destination.rows["k"] = "later"
				for _, operations := range destination.transactions {
					require.ErrorIs(t, destination.applyOperations(operations), client.ErrConflict)
				}
			})
		}
	}
}

func TestDeletionsOfAbsentKeysStayWithinTheOperationLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		text := strings.ReplaceAll(formatDistinctLines(2000), `"value": "imported"`, `"delete": true`)
		result, err := newModelDestination(0).runImport(t, text, jsonl.ImportOptions{})
		require.NoError(t, err)
		require.Equal(t, 2000, result.RowCount)
	})
}

func TestRowThatKeepsChangingIsRetriedAlone(t *testing.T) {
	for _, changeCount := range []int{100, math.MaxInt} {
		synctest.Test(t, func(t *testing.T) {
			destination := newModelDestination(0)
			destination.beforeCommit = func() {
				if destination.commitCount < changeCount {
					destination.rows["40"] = fmt.Sprint("live", destination.commitCount)
				}
			}
			result, err := destination.runImport(t, formatDistinctLines(100), jsonl.ImportOptions{})
			if changeCount == math.MaxInt {
				require.ErrorContains(t, err, "lines 41 to 41: another client changed the row before each of 1000 attempts")
				require.Equal(t, 41, result.NextLine)
				return
			}
			require.NoError(t, err)
			require.Equal(t, slices.Repeat([]string{"imported"}, 100), slices.Collect(maps.Values(destination.rows)))
		})
	}
}

func TestConflictOfAnIndexIsBisectedWithoutARepetition(t *testing.T) {
	for _, reason := range []api.ConflictReason{api.ConflictInvalidResult, api.ConflictDuplicate} {
		for _, ifAbsent := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				destination := newModelDestination(0)
				destination.getFailure = func(number int) error {
					if number >= 100 {
						return nil // A repetition would otherwise not end.
					}
					return &client.Error{Code: client.ErrConflict, Operation: 1, Reason: reason.String()}
				}
				_, err := destination.runImport(t, formatDistinctLines(8), jsonl.ImportOptions{IfAbsent: ifAbsent})
				require.ErrorContains(t, err, "lines 1 to 1: CONFLICT", "reason=%v ifAbsent=%t", reason, ifAbsent)
				require.Equal(t, 4, destination.commitCount, "expected transactions of 8, 4, 2 and 1 rows")
			})
		}
	}
}
