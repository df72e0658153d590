package client_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
)

// The leader would take a record of release 0.1 that precedes the SINCE for another request's, and run the write again.
func TestResendUnderACallersIDHasASinceFromBeforeItsCommittedWrite(t *testing.T) {
	for committed, expectedSince := range map[string]string{"1:3": "1:2", "2:5": "2:4", "2:6": "2:5", "3:9": "2:5"} {
		node := startMockNode(t, func(command string) string {
			switch {
			case command == "POSITION":
				return formatPositionReply("2:5")
			case command == "OUTCOME r1":
				return "%2\r\n+state\r\n+committed\r\n+position\r\n+" + committed + "\r\n"
			case strings.Contains(command, "SINCE"):
				return receiptReply
			default:
				return closeConnection
			}
		})
		_, err := newClient(t, client.Options{}, node).Commit(t.Context(), client.WriteOptions{RequestID: "r1"},
			client.Add("t", "k", 1))
		require.NoError(t, err)
		assert.Contains(t, node.getCommands(), "TXN ID r1 SINCE "+expectedSince+" ADD t k 1")
	}
}

func TestCallAsksForNoOutcomeAfterRetryTimeout(t *testing.T) {
	node := startScriptedNode(t, closeConnection)
	_, err := newClient(t, client.Options{RetryTimeout: time.Nanosecond}, node.mockNode).Commit(t.Context(),
		client.WriteOptions{RequestID: "r1"}, client.Add("t", "k", 1))
	require.ErrorIs(t, err, client.ErrUnknown)
	assert.Equal(t, []string{"TXN ID r1 ADD t k 1"}, node.getCommands())
}
