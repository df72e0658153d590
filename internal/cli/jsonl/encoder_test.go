package jsonl

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/strictjson"
	"github.com/tervola/quorate/internal/codec/storedvalue"
)

func FuzzRowEncoderMatchesTheStandardLibrary(f *testing.F) {
	f.Add([]byte("k\xff"), []byte("<\"\\\n\b\x00\x7f\u2028ä\u2029>"), int64(0))
	f.Add([]byte("k"), []byte{}, int64(minExpiresAt))
	f.Fuzz(func(t *testing.T, key, value []byte, expiresAt int64) {
		row := storedvalue.Value{Data: value, Version: api.Position{Epoch: 1, Index: 2}, ExpiresAt: expiresAt}
		line := record[any]{
			Table: "t", Key: strictjson.ConvertBytes(key), Value: strictjson.ConvertBytes(value), Version: row.Version,
		}
		if expiresAt != 0 {
			line.ExpiresAt = &expiresAt
		}
		var expected, actual bytes.Buffer
		reference := json.NewEncoder(&expected)
		reference.SetEscapeHTML(false)
		require.NoError(t, reference.Encode(line))
		encoder := newRowEncoder(&actual)
		require.NoError(t, encoder.encodeRow("t", key, row))
		require.NoError(t, encoder.Flush())
		require.Equal(t, expected.String(), actual.String())
	})
}

func TestRowLimitFollowsTheSizeOfTheRows(t *testing.T) {
	for valueBytes, expected := range map[int]int{0: api.MaxRangeRows, 1023: pageBytes / 1024, 2 * pageBytes: 1} {
		require.Equal(t, expected, chooseRowLimit([]client.Row{{Key: "k", Value: make([]byte, valueBytes)}}, 5))
	}
	require.Equal(t, 10, chooseRowLimit(nil, 5))
}
