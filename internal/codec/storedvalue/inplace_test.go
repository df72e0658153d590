package storedvalue

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func TestInPlaceCodingStaysWithinEachValue(t *testing.T) {
	codec, neighbor := NewCodec(nil), bytes.Repeat([]byte("n"), 100)
	// The stored form of the last value is longer than the value.
	for _, value := range [][]byte{bytes.Repeat([]byte("ab"), 100), bytes.Repeat([]byte("ab"), 1000), framePrefix} {
		storage := slices.Concat(value, neighbor)
		request := api.Request{Operations: []api.Operation{{Value: storage[:len(value)]}}}
		codec.EncodeRequestInPlace(&request)
		require.Equal(t, neighbor, storage[len(value):])
		response := api.Response{Value: request.Operations[0].Value}
		require.NotEqual(t, value, response.Value)
		codec.DecodeResponseInto(make([]byte, 1000), &response)
		require.Equal(t, value, response.Value)
	}
}

func TestRowsOfAResponseShareTheOutputWithoutOverlap(t *testing.T) {
	codec, expected := NewCodec(nil), []api.Row{}
	for i, size := range []int{300, 5, 2000, 300, 0, 300, 300} {
		expected = append(expected, api.Row{Value: bytes.Repeat([]byte{'a' + byte(i)}, size)})
	}
	for outputBytes := range 1400 {
		response, output := api.Response{Rows: slices.Clone(expected)}, make([]byte, outputBytes)
		for i := range response.Rows {
			response.Rows[i].Value = codec.EncodeRow(nil, expected[i].Value)
		}
		codec.DecodeResponseInto(output, &response)
		require.Equal(t, expected, response.Rows, "with %d bytes of output", outputBytes)
		if outputBytes > 1000 {
			require.Same(t, &output[0], &response.Rows[0].Value[0])
		}
	}
}
