package jsonl_test

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/cli/jsonl"
)

const validLine = `{"table": "t", "key": "k", "value": "v"}` + "\n"

// mockDestination fails every transaction after the first if laterErr is set.
type mockDestination struct {
	jsonl.Destination
	transactions [][]client.Operation
	scopes       []string
	laterErr     error
	// cancelState is the state that a cancellation finds.
	cancelState string
}

func getField(operation client.Operation, name string) reflect.Value {
	return reflect.ValueOf(operation).FieldByName(name)
}

func (*mockDestination) ListTables(context.Context) ([]client.TableSettings, error) {
	return []client.TableSettings{
		{Name: "t", DefaultScope: new("strict")}, {Name: "events", DefaultScope: new("async")},
	}, nil
}

func (*mockDestination) ListIndexes(context.Context, string) ([]client.IndexStatus, error) {
	return nil, nil
}

func (d *mockDestination) Commit(
	_ context.Context, options client.WriteOptions, operations ...client.Operation,
) (client.Receipt, error) {
	if d.laterErr != nil && len(d.transactions) > 0 {
		return client.Receipt{}, d.laterErr
	}
	d.transactions = append(d.transactions, operations)
	d.scopes = append(d.scopes, options.Scope)
	if getField(operations[0], "table").String() == "events" {
		return client.Receipt{Rule: "async"}, nil
	}
	return client.Receipt{Rule: "strict"}, nil
}

func (d *mockDestination) CancelSince(context.Context, string, client.Position) (client.Outcome, error) {
	return client.Outcome{State: d.cancelState, Rule: "strict"}, nil
}

func (*mockDestination) GetTime(context.Context) (time.Time, error) {
	return time.UnixMilli(1_800_000_000_000), nil
}

func (d *mockDestination) importText(
	t *testing.T, text string, options jsonl.ImportOptions,
) (jsonl.ImportResult, error) {
	return jsonl.Import(t.Context(), d, strings.NewReader(text), options)
}

func TestEquivalentFilesImportTheSameRows(t *testing.T) {
	const text = `{"table":"t","key":"ä","value":"","version":"1:2"}
{"table":"t","key":{"base64":"/w=="},"value":{"weight": 1.50, "note": null}}
{"table":"events","key":12345678901234567890,"value":7}
`
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	require.NoError(t, err)
	for _, variant := range []string{
		text, "\ufeff" + text, utf16, strings.TrimSpace(text), strings.ReplaceAll(text, "\n", " \r\n\t\r\n"),
		strings.ReplaceAll(text, `"key"`, `"KEY"`),
	} {
		var destination mockDestination
		result, err := destination.importText(t, variant, jsonl.ImportOptions{})
		require.NoError(t, err)
		assert.Equal(t, map[string]int{"strict": 2, "async": 1}, result.RowCountByRule)
		assert.Equal(t, [][]client.Operation{
			{client.Put("t", "ä", nil).IfAbsent(), client.Put("t", "\xff", []byte(`{"weight": 1.50, "note": null}`)).IfAbsent()},
			{client.Put("events", "12345678901234567890", []byte("7")).IfAbsent()},
		}, destination.transactions)
	}
}

func TestImportLeavesTheDefaultScopeToTheLeader(t *testing.T) {
	for _, scope := range []string{"", "majority"} {
		var destination mockDestination
		_, err := destination.importText(t, validLine, jsonl.ImportOptions{Scope: scope})
		require.NoError(t, err)
		assert.Equal(t, []string{scope}, destination.scopes)
	}
}

func TestBadLineEndsTheImportAfterTheLinesBeforeIt(t *testing.T) {
	for line, expected := range map[string]string{
		`{"table":"t","key":"k"`:                                             "unexpected EOF",
		`[{"key":"k"}]`:                                                      "one object per line",
		`{"table":"t","key":"k","vaule":"v"}`:                                `unknown field "vaule"`,
		`{"table":"t","key":"k","value":null}`:                               `"value": null is not allowed`,
		`{"table":"t","key":"","value":""}`:                                  "key is empty",
		`{"table":"t","key":"\ud800","value":""}`:                            "surrogate",
		`{"key":"k","value":{"base64":"!"}}`:                                 "base64",
		`{"key":"k","value":"` + "\xe4" + `"}`:                               "UTF-8",
		`{"key":"k","value":"v","ttl_seconds":9.0}`:                          `field "ttl_seconds": got JSON number 9.0, expected an unsigned 32-bit integer`,
		`{"key":"k","value":"v","table":1}`:                                  `field "table": got JSON number, expected a string`,
		`{"key":"k","delete":true,"value":""}`:                               "a line with delete has no value",
		`{"key":"k","delete":true,"ttl_seconds":1}`:                          "a line with delete has no value",
		`{"key":"k","delete":false}`:                                         "value: the field is missing",
		`{"key":"k","delete":"true"}`:                                        `field "delete"`,
		`{"table":"t","key":"","delete":true}`:                               "key is empty",
		`{"key":"k"}`:                                                        "value: the field is missing",
		`{"key":"k","value":"v","Key":"other"}`:                              `field "Key" is repeated`,
		`{"key":"k","value":"v","ttl_seconds":0}`:                            "ttl_seconds is 0",
		`{"key":"k","value":"v","ttl_seconds":null}`:                         `field "ttl_seconds": null`,
		`{"key":"k","value":"v","expires_at":null}`:                          `field "expires_at": null`,
		`{"key":"k","value":"v","expires_at":9999999999999}`:                 "seconds from now",
		`{"key":"k","value":"v","expires_at":1800000000}`:                    "expected Unix milliseconds",
		`{"key":"k","value":"v","expires_at":1800000000000000}`:              "expected Unix milliseconds",
		`{"key":"k","value":"v","expires_at":1800000000000,"ttl_seconds":1}`: "mutually exclusive",
		`{"key":"k","value":"v"}`:                                            "--table",
		`{"table":"absent","key":"k","value":"v"}`:                           `unknown table "absent"`,
		`{"table":"t","key":"k","value":"v"} {}`:                             "after top-level value",
		strings.Repeat("x", 8*api.MaxValueBytes):                             "the line exceeds",
		formatLineWithValueSize(api.MaxValueBytes + 1):                       "value is too large",
	} {
		var destination mockDestination
		result, err := destination.importText(t, validLine+"\n"+validLine+line+"\n"+validLine, jsonl.ImportOptions{})
		require.ErrorContains(t, err, "line 4: ")
		require.ErrorContains(t, err, expected)
		assert.Equal(t, jsonl.ImportResult{FirstLine: 1, NextLine: 4, RowCount: 2, RowCountByRule: map[string]int{"strict": 2}}, result)
		assert.Len(t, slices.Concat(destination.transactions...), 2)
	}
}

func formatLineWithValueSize(size int) string {
	return fmt.Sprintf(`{"table":"t","key":"k","value":%q}`+"\n", strings.Repeat("v", size))
}

func TestFailedTransactionCanBeResumed(t *testing.T) {
	text := strings.Repeat(validLine, 2500)
	for code, lastUnknownLine := range map[client.Code]int{client.ErrUnknown: 2000, client.ErrRefused: 0} {
		result, err := (&mockDestination{laterErr: &client.Error{Code: code}}).importText(t, text, jsonl.ImportOptions{})
		require.ErrorContains(t, err, "lines 1001 to 2000: "+string(code))
		assert.Equal(t, []int{1000, 1001, lastUnknownLine}, []int{result.RowCount, result.NextLine, result.LastUnknownLine})
	}
	result, err := new(mockDestination).importText(t, text, jsonl.ImportOptions{StartLine: 1001, Table: "events"})
	require.NoError(t, err)
	assert.Equal(t, jsonl.ImportResult{Complete: true, FirstLine: 1001, NextLine: 2501, RowCount: 1500, RowCountByRule: map[string]int{"async": 1500}}, result)
}

func TestUnknownTransactionIsCancelledBeforeTheImportEnds(t *testing.T) {
	for state, expected := range map[string]jsonl.ImportResult{
		"committed": {Complete: true, NextLine: 1501, RowCount: 1500},
		"cancelled": {NextLine: 1001, RowCount: 1000},
		"":          {NextLine: 1001, RowCount: 1000, LastUnknownLine: 1500, UnknownID: "r1"},
	} {
		destination := mockDestination{laterErr: &client.Error{Code: client.ErrUnknown, RequestID: "r1"}, cancelState: state}
		result, err := destination.importText(t, strings.Repeat(validLine, 1500), jsonl.ImportOptions{})
		expected.FirstLine = 1
		expected.RowCountByRule = map[string]int{"strict": expected.RowCount}
		assert.Equal(t, expected, result)
		assert.Equal(t, state == "", errors.Is(err, client.ErrUnknown))
	}
}

func TestExpiryCountsFromTheClustersTime(t *testing.T) {
	var destination mockDestination
	result, err := destination.importText(t, `{"key": "due", "value": "", "expires_at": 1800000000000}
		{"key": "absolute", "value": "", "expires_at": 1800000060001}
		{"key": "relative", "value": "", "ttl_seconds": 5}
		{"key": "permanent", "value": ""}`, jsonl.ImportOptions{Table: "t"})
	require.NoError(t, err)
	assert.Equal(t, []int{3, 1, 5}, []int{result.RowCount, result.ExpiredRowCount, result.NextLine})
	assert.Equal(t, [][]client.Operation{{
		client.Check("t", "due").IfAbsent(),
		client.Delete("t", "due"),
		client.Put("t", "absolute", nil).WithTTL(61 * time.Second).IfAbsent(),
		client.Put("t", "relative", nil).WithTTL(5 * time.Second).IfAbsent(),
		client.Put("t", "permanent", nil).IfAbsent(),
	}}, destination.transactions)
}

func TestExpiredLineLeavesNoOlderRowOfItsKey(t *testing.T) {
	const text = `{"key": "k", "value": "old"}
		{"key": "k", "value": "new", "expires_at": 1700000000000}`
	put := client.Put("t", "k", []byte("old")).IfAbsent()
	for ifAbsent, expected := range map[bool][]client.Operation{false: {put, client.Delete("t", "k")}, true: {put}} {
		var destination mockDestination
		result, err := destination.importText(t, text, jsonl.ImportOptions{Table: "t", IfAbsent: ifAbsent})
		require.NoError(t, err)
		assert.Equal(t, [][]client.Operation{expected}, destination.transactions)
		assert.Equal(t, jsonl.ImportResult{
			Complete: true, FirstLine: 1, NextLine: 3, RowCount: 1, RowCountByRule: map[string]int{"strict": 1}, ExpiredRowCount: 1,
		}, result)
	}
}

func TestUnpairedSurrogateInAUTF16FileIsAnError(t *testing.T) {
	text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(validLine)
	require.NoError(t, err)
	_, err = new(mockDestination).importText(t, strings.Replace(text, "\"\x00k\x00\"", "\"\x00\x00\xd8\"", 1),
		jsonl.ImportOptions{})
	require.ErrorContains(t, err, "line 1: invalid UTF-16")
}

func TestLargeValuesStayWithinTheTransactionLimit(t *testing.T) {
	var destination mockDestination
	_, err := destination.importText(t, strings.Repeat(formatLineWithValueSize(api.MaxValueBytes), 5),
		jsonl.ImportOptions{})
	require.NoError(t, err)
	assert.Len(t, destination.transactions, 5)
}

func FuzzImport(f *testing.F) {
	f.Add(validLine + `{"table":"t","key":{"base64":"/w=="},"value":[1],"ttl_seconds":5}`)
	f.Fuzz(func(t *testing.T, text string) {
		var destination mockDestination
		result, err := destination.importText(t, text, jsonl.ImportOptions{})
		require.Equal(t, err == nil, result.Complete)
		isCheck := func(operation client.Operation) bool { return getField(operation, "name").String() == "CHECK" }
		require.Len(t, slices.DeleteFunc(slices.Concat(destination.transactions...), isCheck), result.RowCount+result.ExpiredRowCount)
	})
}
