// Package jsonl imports and exports rows as JSON Lines, in constant memory.
package jsonl

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/strictjson"
)

// minExpiresAt is in the year 2001. A smaller expires_at is in another unit than milliseconds.
const minExpiresAt = 1e12

// record is one line. Import ignores Version: each row gets a new one.
type record[Field any] struct {
	Table      string       `json:"table"`
	Key        Field        `json:"key"`
	Value      Field        `json:"value"`
	Version    api.Position `json:"version"`
	TTLSeconds *uint32      `json:"ttl_seconds,omitempty"`
	// ExpiresAt is in Unix milliseconds.
	ExpiresAt *int64 `json:"expires_at,omitempty"`
	// Delete replaces Value and the expiry.
	Delete bool `json:"delete,omitempty"`
}

// row is a parsed line. At most one of ttl and expiresAt is set.
type row struct {
	lineNumber int
	table      string
	key, value []byte
	ttl        time.Duration
	expiresAt  time.Time
	isDelete   bool
	// isTemporary marks a deletion that is no line, and only frees the unique values of a row that is then written.
	isTemporary bool
	// isRepeated says that an earlier row of the transaction has the key. Otherwise exists and version are the key's
	// expected state.
	isRepeated, exists bool
	version            api.Position
}

// parseLine returns the row that a line describes. Its table may be empty.
func parseLine(line []byte) (parsed row, err error) {
	if !bytes.HasPrefix(line, []byte("{")) {
		return parsed, fmt.Errorf(`expected one object per line, such as {"key": "k", "value": "v"}; got %.40q`, line)
	}
	var fields record[json.RawMessage]
	err = strictjson.Decode(line, &fields)
	if err != nil {
		const expected = "one JSON object per line, with key, value or delete, and optionally table and ttl_seconds or expires_at"
		return parsed, fmt.Errorf("%w; expected %s", err, expected)
	}
	parsed.table = fields.Table
	parsed.key, err = parseField(fields.Key)
	if err != nil {
		return parsed, fmt.Errorf("key: %w", err)
	}
	if parsed.isDelete = fields.Delete; !parsed.isDelete {
		parsed.value, err = parseField(fields.Value)
	} else if fields.Value != nil || fields.TTLSeconds != nil || fields.ExpiresAt != nil {
		return parsed, errors.New("a line with delete has no value, ttl_seconds or expires_at")
	}
	if err != nil {
		return parsed, fmt.Errorf("value: %w", err)
	}
	request := api.Request{Operations: []api.Operation{{Key: parsed.key, Value: parsed.value}}}
	if err := request.Validate(); err != nil {
		return parsed, errors.New(err.Message)
	}
	err = parsed.setExpiry(fields.TTLSeconds, fields.ExpiresAt)
	return parsed, err
}

func (r *row) setExpiry(ttlSeconds *uint32, expiresAt *int64) error {
	switch {
	case ttlSeconds != nil && expiresAt != nil:
		return errors.New("ttl_seconds and expires_at are mutually exclusive")
	case ttlSeconds != nil && *ttlSeconds == 0:
		return errors.New("ttl_seconds is 0; expected 1 or more, or omit the field for no expiry")
	case expiresAt != nil && (*expiresAt < minExpiresAt || *expiresAt >= 10*minExpiresAt):
		return fmt.Errorf("expires_at is %d; expected Unix milliseconds, which have 13 digits", *expiresAt)
	case expiresAt != nil && time.Until(time.UnixMilli(*expiresAt)) > math.MaxUint32*time.Second:
		return fmt.Errorf("expires_at is %d; expected at most %d seconds from now", *expiresAt, uint32(math.MaxUint32))
	case ttlSeconds != nil:
		r.ttl = time.Duration(*ttlSeconds) * time.Second
	case expiresAt != nil:
		r.expiresAt = time.UnixMilli(*expiresAt)
	}
	return nil
}

// parseField decodes a string or {"base64": "..."}. Any other JSON value stands for its own text.
func parseField(field json.RawMessage) ([]byte, error) {
	if field == nil {
		return nil, errors.New("the field is missing")
	}
	if isBytes := field[0] == '"' || (field[0] == '{' && !strictjson.IsDocument(field)); !isBytes {
		return field, nil
	}
	var data strictjson.Bytes
	err := data.UnmarshalJSON(field)
	return data, err
}
