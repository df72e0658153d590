// Package jsonl imports and exports rows as JSON Lines, in constant memory.
package jsonl

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/strictjson"
)

// record is one line. Import ignores Version: each row gets a new one.
type record[Field any] struct {
	Table      string       `json:"table"`
	Key        Field        `json:"key"`
	Value      Field        `json:"value"`
	Version    api.Position `json:"version"`
	TTLSeconds uint32       `json:"ttl_seconds,omitempty"`
}

// parseLine returns the put that a line describes. Its Table may be empty.
func parseLine(line []byte) (put api.Operation, err error) {
	if !bytes.HasPrefix(line, []byte("{")) {
		return put, fmt.Errorf(`expected one object per line, such as {"key": "k", "value": "v"}; got %.40q`, line)
	}
	var fields record[json.RawMessage]
	if err := strictjson.Decode(line, &fields); err != nil {
		return put, fmt.Errorf("expected one JSON object per line, with key, value and optionally table and ttl_seconds: %w", err)
	}
	put = api.Operation{Table: []byte(fields.Table), TTLSeconds: fields.TTLSeconds}
	if put.Key, err = parseField(fields.Key); err != nil {
		return put, fmt.Errorf("key: %w", err)
	}
	if put.Value, err = parseField(fields.Value); err != nil {
		return put, fmt.Errorf("value: %w", err)
	}
	if err := (&api.Request{Operations: []api.Operation{put}}).Validate(); err != nil {
		return put, errors.New(err.Message)
	}
	return put, nil
}

// parseField decodes a string or {"base64": "..."}. Any other JSON value stands for its own text.
func parseField(field json.RawMessage) ([]byte, error) {
	if field == nil || string(field) == "null" {
		return nil, errors.New("the field is missing or null")
	}
	if field[0] != '"' && !isBase64Object(field) {
		return field, nil
	}
	var data strictjson.Bytes
	err := data.UnmarshalJSON(field)
	return data, err
}

func isBase64Object(field json.RawMessage) bool {
	var members map[string]json.RawMessage
	return bytes.Contains(field, []byte(`"base64"`)) && json.Unmarshal(field, &members) == nil && len(members) == 1 && members["base64"] != nil
}
