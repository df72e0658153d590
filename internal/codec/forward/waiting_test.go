package forward

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWaitingSurvivesEncoding(t *testing.T) {
	expected := Waiting{Started: []WaitingBatch{{7, []uint64{300, 301, 1 << 40}}, {9, []uint64{1 << 41}}}, Ended: []uint64{5, 2}}
	payload := EncodeReplies(&ReplyBatch{Sequence: 1, Sequenced: 9, Waiting: expected})
	decoded, err := DecodeReplies(payload)
	require.NoError(t, err)
	require.Equal(t, expected, decoded.Waiting)
	for length := range payload {
		_, err := DecodeReplies(payload[:length])
		require.Error(t, err, "length %d", length)
	}

	requests, err := DecodeRequests(EncodeRequests(&RequestBatch{AcceptsWaiting: true}))
	require.NoError(t, err)
	require.True(t, requests.AcceptsWaiting)
}
