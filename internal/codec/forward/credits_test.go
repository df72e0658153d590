package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/flow/overload"
)

func TestReplyCarriesCreditsAndRejectsTheirTruncation(t *testing.T) {
	users := []overload.UserCredit{{User: "", SpareRate: 1}, {User: "app", SpareRate: 20_000}}
	expected := &overload.Credits{
		ServiceTime: 25 * time.Millisecond, Users: users, NewUserRate: 7, BatchInterval: time.Millisecond,
	}
	payload := EncodeReplies(&ReplyBatch{Sequence: 1, Sequenced: 9, Settled: 8, Credits: expected})
	decoded, err := DecodeReplies(payload)
	require.NoError(t, err)
	require.Equal(t, expected, decoded.Credits)
	require.EqualValues(t, 8, decoded.Settled)
	for length := range payload {
		_, err = DecodeReplies(payload[:length])
		require.Error(t, err)
	}
}
