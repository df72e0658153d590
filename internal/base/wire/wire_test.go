package wire_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
)

type record struct {
	unsigned uint64
	signed   int64
	flag     bool
	text     string
	position api.Position
	list     []int64
}

func encodeRecord(r record) []byte {
	data := wire.AppendBool(wire.AppendInt(wire.AppendUint(nil, r.unsigned), r.signed), r.flag)
	return wire.AppendList(wire.AppendPosition(wire.AppendBytes(data, r.text), r.position), r.list)
}

func decodeRecord(data []byte) (record, error) {
	reader := wire.NewReader(data)
	decoded := record{
		reader.Uint(), reader.Int(), reader.Bool(), string(reader.Bytes()), reader.Position(), wire.ReadList[int64](reader),
	}
	return decoded, reader.Err()
}

func FuzzRoundTrip(f *testing.F) {
	f.Add(uint64(0), int64(0), false, "")
	f.Add(uint64(math.MaxUint64), int64(math.MinInt64), true, "text")
	f.Fuzz(func(t *testing.T, unsigned uint64, signed int64, flag bool, text string) {
		expected := record{
			unsigned, signed, flag, text, api.Position{Epoch: unsigned, Index: ^unsigned}, []int64{signed, ^signed},
		}
		data := encodeRecord(expected)
		decoded, err := decodeRecord(data)
		require.NoError(t, err)
		require.Equal(t, expected, decoded)
		_, err = decodeRecord(data[:unsigned%uint64(len(data))])
		require.ErrorIs(t, err, wire.ErrMalformed)
		_, err = decodeRecord(append(data, 0))
		require.ErrorIs(t, err, wire.ErrMalformed)
	})
}

func FuzzReader(f *testing.F) {
	f.Add(encodeRecord(record{text: "text", list: []int64{1, 2}}))
	f.Add(wire.AppendUint([]byte{0, 0, 0}, math.MaxUint64))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := decodeRecord(data)
		require.LessOrEqual(t, len(decoded.list)+len(decoded.text), len(data))
		if err == nil {
			again, err := decodeRecord(encodeRecord(decoded))
			require.NoError(t, err)
			require.Equal(t, decoded, again)
		}
	})
}
