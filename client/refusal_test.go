package client_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
)

func TestRefusedAttemptIsDefiniteOnlyUnderAGeneratedID(t *testing.T) {
	const prefix = "-UNKNOWN id=x this attempt had no effect, but an earlier one may have: "
	for cause, reason := range map[string]string{"REFUSED overload": "overload", "REFUSED no leader": "no_leader"} {
		node := startConstantNode(t, prefix+cause+" [reason="+reason+" attempt=REFUSED]\r\n")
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

func TestErrorAfterAnUnansweredAttemptIsDefiniteOnceTheIDIsCancelled(t *testing.T) {
	const refusal = "REFUSED the floor is unreachable" + api.AllAttemptsSuffix
	for _, test := range []struct {
		reply, outcome string
		expected       client.Code
	}{
		{refusal, "cancelled", client.ErrRefused},
		{"ABORTED the floor was not met", "cancelled", client.ErrAborted},
		{"ABORTED the ID is cancelled [reason=cancelled]", "not_found", client.ErrAborted},
		{refusal, "not_found", client.ErrUnknown},
		{"ABORTED the floor was not met", "aborted", client.ErrUnknown},
		{"UNKNOWN id=x overload [reason=overload attempt=REFUSED]", "not_found", client.ErrUnknown},
	} {
		var attemptCount atomic.Int64
		node := startPositionNode(t, func(command string) string {
			switch {
			case strings.HasPrefix(command, "OUTCOME"):
				return "%1\r\n+state\r\n+" + test.outcome + "\r\n"
			case attemptCount.Add(1) == 1:
				return closeConnection
			default:
				return "-" + test.reply + "\r\n"
			}
		})
		database := newClient(t, client.Options{}, node)
		_, err := database.Commit(t.Context(), client.WriteOptions{RequestID: "x"}, client.Delete("t", "k"))
		require.ErrorIs(t, err, test.expected, test)
	}
}

func TestCancelledGeneratedIDIsReplaced(t *testing.T) {
	const cancelled = "-ABORTED the ID is cancelled [reason=cancelled]\r\n"
	node := startScriptedNode(t, closeConnection, cancelled, receiptReply)
	require.NoError(t, node.deleteKey(t, client.WriteOptions{}))
	require.Equal(t, []string{"TXN ID A SINCE 1:1", "TXN ID A SINCE 1:1", "TXN ID B SINCE 1:1"}, node.listCommands())

	require.ErrorIs(t, startScriptedNode(t, cancelled).deleteKey(t, client.WriteOptions{}), client.ErrAborted)

	node = startScriptedNode(t, "-ABORTED the floor was not met\r\n", receiptReply)
	require.ErrorIs(t, node.deleteKey(t, client.WriteOptions{}), client.ErrAborted, "a first error is not retried")
}
