package forward

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

// Release 0.4.0 has encoded the batches of this file.

func TestRequestsWithArrivalTimesAreDecodedWithoutThem(t *testing.T) {
	payload, err := hex.DecodeString("0500000002030000020708020240010000000000000000000000000000000000000000" +
		"000000000000000000000000000580a8d6b907000101000174016b400200000000000000000000000000000000" +
		"000000000000000000000000000000000006ffa7d6b907018080c58bc6d1010101000174016b")
	require.NoError(t, err)
	batch, err := DecodeRequests(payload)
	require.NoError(t, err)
	operations := []api.Operation{{Kind: api.OpDelete, Table: []byte("t"), Key: []byte("k")}}
	require.Equal(t, []api.Request{
		{Tag: 1, Origin: 5, Operations: operations}, {Tag: 2, Origin: 6, Operations: operations},
	}, batch.Requests)
}

func TestRepliesWithTheLeadersTimeAreDecodedWithoutIt(t *testing.T) {
	payload, err := hex.DecodeString("05000000030000000000000409000480a8d6b9078080c58bc6d101000100010001040001780000000000")
	require.NoError(t, err)
	batch, err := DecodeReplies(payload)
	require.NoError(t, err)
	require.Equal(t, Contact{SafeIndex: 9}, batch.Contact)
	require.Equal(t, []api.Response{{Tag: 1, Error: api.Errorf(api.CodeRefused, "x")}}, batch.Responses)
}
