package client

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
)

// Patch changes part of a row that holds JSON, atomically. A patch that is a JSON array is a JSON Patch (RFC 6902), with
// the further operation "increment", and an object is a JSON Merge Patch (RFC 7396). The row keeps its TTL, unless the
// operation has WithTTL. Concurrent patches of one row all apply, one after the other.
func Patch(table, key string, patch []byte) Operation {
	return Operation{name: "PATCH", table: table, key: key, operand: string(patch), hasOperand: true}
}

// Patch changes part of a row under the table's default scope, as [Patch] describes. Commit takes conditions and options.
func (c *Client) Patch(ctx context.Context, table, key string, patch []byte) (Receipt, error) {
	return c.Commit(ctx, WriteOptions{}, Patch(table, key, patch))
}

// Comparison is the operator of [Operation.If].
type Comparison string

// Comparisons of a field with an operand. Numbers compare by their exact values, and strings by their bytes. A missing
// field is null. Only Equal and NotEqual can hold for values of different types.
const (
	Equal          Comparison = "EQ"
	NotEqual       Comparison = "NE"
	Less           Comparison = "LT"
	LessOrEqual    Comparison = "LE"
	Greater        Comparison = "GT"
	GreaterOrEqual Comparison = "GE"
)

// If makes a Put, Patch, Delete or Check fail with ErrConflict unless the row holds JSON whose field at pointer, a JSON
// Pointer such as /status, compares with operand as given. It may be repeated. json.Marshal encodes operand, so a
// json.RawMessage or a json.Number gives exact text.
func (o Operation) If(pointer string, comparison Comparison, operand any) Operation {
	text, err := json.Marshal(operand)
	if err != nil {
		o.err = fmt.Errorf("has an operand of If on %q that is not JSON: %w", pointer, err)
	}
	return o.addModifier("IF", pointer, string(comparison), string(text))
}

// IfNow is If with the cluster's time as the operand. The field holds Unix milliseconds or an RFC 3339 string.
func (o Operation) IfNow(pointer string, comparison Comparison) Operation {
	return o.addModifier("IF", pointer, string(comparison), "NOW")
}

// GetFields is Get for 1 to 64 fields of a row that holds JSON. The Value is a JSON object keyed by pointer, in which
// a missing field is null.
func (c *Client) GetFields(ctx context.Context, table, key string, options ReadOptions, pointers ...string) (Item, error) {
	return c.getItem(ctx, table, key, options, append([]string{"FIELDS", strconv.Itoa(len(pointers))}, pointers...))
}
