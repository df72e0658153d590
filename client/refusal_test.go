package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
)

func TestRefusedAttemptIsDefiniteOnlyUnderAGeneratedID(t *testing.T) {
	const prefix = "-UNKNOWN id=x this attempt had no effect, but an earlier one may have: "
	for _, cause := range []string{"REFUSED overload", "REFUSED no leader"} {
		node := startConstantNode(t, prefix+cause+"\r\n")
		database := newClient(t, client.Options{RetryTimeout: 50 * time.Millisecond}, node)
		_, err := database.Put(t.Context(), "t", "k", nil)
		require.EqualError(t, err, cause)
		_, err = database.Commit(t.Context(), client.WriteOptions{RequestID: "x"}, client.Delete("t", "k"))
		require.EqualError(t, err, prefix[1:]+cause)
		if cause == "REFUSED overload" {
			require.Len(t, node.getCommands(), 2, "an overload is not retried")
		}
	}
}
