package client_test

import (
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

func TestRefusalAfterAnUnansweredCallIsUnknown(t *testing.T) {
	for reply, expected := range map[string]client.Code{
		"REFUSED the floor is unreachable" + api.AllAttemptsSuffix: client.ErrUnknown,
		"ABORTED the floor was not met":                            client.ErrUnknown,
		"ABORTED the ID was cancelled [reason=cancelled]":          client.ErrAborted,
	} {
		var isAnswering atomic.Bool
		node := startPositionNode(t, func(string) string {
			if isAnswering.Load() {
				return "-" + reply + "\r\n"
			}
			return closeConnection
		})
		database := newClient(t, client.Options{RetryTimeout: 50 * time.Millisecond}, node)
		_, err := database.Commit(t.Context(), client.WriteOptions{RequestID: "x"}, client.Delete("t", "k"))
		require.ErrorIs(t, err, client.ErrUnknown)
		isAnswering.Store(true)
		_, err = database.Commit(t.Context(), client.WriteOptions{RequestID: "x"}, client.Delete("t", "k"))
		require.ErrorIs(t, err, expected, reply)
		_, err = database.Commit(t.Context(), client.WriteOptions{RequestID: "y"}, client.Delete("t", "k"))
		require.EqualError(t, err, api.ParseError(reply).Error())
	}
}
