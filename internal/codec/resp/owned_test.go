package resp

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOwnedValuesOutlastLaterReads(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var encoded [][]byte
	for serial := range 60 {
		elementCount := []int{1, 10, maxRetainedElements, 3 * maxRetainedElements}[random.IntN(4)]
		reply := AppendArrayHeader(nil, elementCount)
		for index := range elementCount {
			size := random.IntN(100)
			if index == 0 {
				size = random.IntN(2 * maxRetainedBytes)
			}
			reply = AppendBulk(reply, bytes.Repeat([]byte{byte(serial)}, size))
		}
		encoded = append(encoded, reply)
	}
	reader, values := NewReader(bytes.NewReader(bytes.Join(encoded, nil)), 4096), []Value{}
	for range encoded {
		value, err := reader.ReadOwnedValue()
		require.NoError(t, err)
		values = append(values, value)
	}
	for serial, value := range values {
		require.True(t, bytes.Equal(encoded[serial], AppendValue(nil, RESP3, value)), "reply %d", serial)
	}
}
