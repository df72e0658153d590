package tagged

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
)

func encodeHeader(t testing.TB, header *Header) []byte {
	limits := resp.Limits{MaxArguments: 3, MaxCommandBytes: 1 << 10}
	arguments, _, err := new(resp.Parser).Parse(AppendRequest(nil, header, []byte("command")), limits, nil)
	require.NoError(t, err)
	require.Equal(t, "command", string(arguments[2]))
	return arguments[1]
}

func FuzzDecodeHeader(f *testing.F) {
	example := Header{
		Tag: 1 << 62, Session: 7, Protocol: resp.RESP2, Route: api.Route{ID: 1<<64 - 1, Epoch: 3, Index: 4},
		Origin:  1<<32 - 1,
		Contact: api.Position{Epoch: 3, Index: 9}, Since: api.Position{Epoch: 2, Index: 8}, ID: []byte("id"),
	}
	encoded := encodeHeader(f, &example)
	decoded, err := DecodeHeader(encoded)
	require.NoError(f, err)
	require.Equal(f, example, decoded)
	for size := range len(encoded) {
		_, err = DecodeHeader(encoded[:size])
		require.Error(f, err, size)
	}
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		header, err := DecodeHeader(data)
		if err != nil {
			return
		}
		again, err := DecodeHeader(encodeHeader(t, &header))
		require.NoError(t, err)
		require.Equal(t, header, again)
	})
}

func FuzzReply(f *testing.F) {
	f.Add([]byte("+OK\r\n"))
	f.Add([]byte("-CONFLICT operation=1\r\n"))
	f.Add([]byte("-\r\n"))
	f.Add(bytes.Repeat([]byte("x"), 100_000))
	f.Fuzz(func(t *testing.T, inner []byte) {
		buffer, start := StartReply(nil, 42)
		buffer = FinishReply(append(buffer, inner...), start)
		value, err := resp.NewReader(bytes.NewReader(buffer), 16).ReadValue()
		require.NoError(t, err)
		tag, reply, err := DecodeReply(value)
		if len(inner) < 3 {
			require.Error(t, err)
			return
		}
		require.NoError(t, err)
		require.EqualValues(t, 42, tag)
		require.Equal(t, inner, reply)
		require.Equal(t, inner[0] == '-', FindError(reply) != nil)
	})
}
