package client_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
)

func TestCallIsRepeatedOnceAfterItsLoginHasEnded(t *testing.T) {
	var denialCount atomic.Int32
	node := startPositionNode(t, func(string) string {
		if denialCount.Add(-1) >= 0 {
			return "-NOAUTH authentication required\r\n"
		}
		return receiptReply
	})
	writer := newClient(t, client.Options{User: "app", Password: "secret"}, node)
	for count, expected := range []error{nil, nil, client.ErrNoAuth} {
		denialCount.Store(int32(count))
		_, err := writer.Commit(t.Context(), client.WriteOptions{}, client.Put("bookings", "k", nil))
		require.ErrorIs(t, err, expected)
	}
	require.Len(t, node.getCommands(), 5)
}
