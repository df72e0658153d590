package client_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
)

const conflictReply = "-CONFLICT operation=2 reason=below_min the result is -1\r\n"

// sinceRefusals have an ID for the request ID.
var sinceRefusals = []string{
	"-UNKNOWN id=ID SINCE is too old [reason=stale_since]\r\n",
	"-ERR SINCE is beyond the log [reason=stale_since]\r\n",
	"-REFUSED the table is fenced [reason=fenced_resend]\r\n",
}

// scriptedNode answers the Nth POSITION with 1:N, OUTCOME with not_found, and the other commands with its replies in turn.
type scriptedNode struct {
	*mockNode
	positionCount, replyCount atomic.Int64
}

func startScriptedNode(t *testing.T, replies ...string) *scriptedNode {
	node := &scriptedNode{}
	node.mockNode = startMockNode(t, func(command string) string {
		if command == "POSITION" {
			return formatPositionReply(fmt.Sprint("1:", node.positionCount.Add(1)))
		}
		if strings.HasPrefix(command, "OUTCOME") {
			return "%1\r\n+state\r\n+not_found\r\n"
		}
		reply := replies[min(int(node.replyCount.Add(1)), len(replies))-1]
		return strings.Replace(reply, "id=ID", "id="+strings.Fields(command)[2], 1)
	})
	return node
}

// listCommands renames the generated IDs to A, B and so on.
func (n *scriptedNode) listCommands() []string {
	commands, names := n.getCommands(), map[string]string{}
	for i, command := range commands {
		id := strings.Fields(strings.Replace(command, "TXN ID", "TXN", 1))[1]
		if names[id] == "" {
			names[id] = string(rune('A' + len(names)))
		}
		commands[i] = strings.TrimSuffix(strings.Replace(command, id, names[id], 1), " DELETE t k")
	}
	return commands
}

func (n *scriptedNode) deleteKey(t *testing.T, options client.WriteOptions) error {
	_, err := newClient(t, client.Options{}, n.mockNode).Commit(t.Context(), options, client.Delete("t", "k"))
	return err
}

func TestBusyClientTakesSinceFromItsReceipts(t *testing.T) {
	node := startScriptedNode(t, receiptReply)
	database := newClient(t, client.Options{}, node.mockNode)
	for range 3 {
		_, err := database.Delete(t.Context(), "t", "k")
		require.NoError(t, err)
	}
	assert.Equal(t, []string{"TXN ID A SINCE 1:1", "TXN ID B SINCE 3:7", "TXN ID C SINCE 3:7"}, node.listCommands())
	assert.EqualValues(t, 1, node.positionCount.Load())
}

func TestRefusedSinceIsRefreshedIfNoAttemptHadAnEffect(t *testing.T) {
	for _, refusal := range sinceRefusals {
		node := startScriptedNode(t, refusal, receiptReply)
		require.NoError(t, node.deleteKey(t, client.WriteOptions{}))
		assert.Equal(t, []string{"TXN ID A SINCE 1:1", "TXN ID B SINCE 1:2"}, node.listCommands())

		node = startScriptedNode(t, refusal)
		require.Error(t, node.deleteKey(t, client.WriteOptions{}), "the refreshes are bounded")
	}
}

func TestSinceNeverChangesAfterAnAmbiguousAttempt(t *testing.T) {
	for _, ambiguous := range []string{
		closeConnection, "-UNKNOWN id=ID no answer, and the SINCE position is too old\r\n",
	} {
		for _, refusal := range sinceRefusals {
			node := startScriptedNode(t, ambiguous, refusal, "-ERR cannot cancel\r\n")
			err := node.deleteKey(t, client.WriteOptions{})
			var failure *client.Error
			require.ErrorAs(t, err, &failure)
			assert.Equal(t, []any{client.ErrUnknown, "1:1"}, []any{failure.Code, failure.Since.String()})
			for _, command := range node.listCommands() {
				assert.Regexp(t, `^(TXN ID|CANCEL) A SINCE 1:1$`, command)
			}
		}
	}
}

func TestCallersIDGetsOnlyTheCallersSince(t *testing.T) {
	node := startScriptedNode(t, receiptReply, sinceRefusals[0], receiptReply)
	require.NoError(t, node.deleteKey(t, client.WriteOptions{RequestID: "r1"}))
	options := client.WriteOptions{RequestID: "r1", Since: client.Position{Epoch: 2, Index: 5}}
	require.ErrorIs(t, node.deleteKey(t, options), client.ErrUnknown)
	assert.Equal(t, []string{"TXN ID A", "TXN ID A SINCE 2:5"}, node.listCommands())
}

func TestConflictIsFinalAfterAnAmbiguousAttempt(t *testing.T) {
	err := startScriptedNode(t, closeConnection, conflictReply).deleteKey(t, client.WriteOptions{RequestID: "r1"})
	var failure *client.Error
	require.ErrorAs(t, err, &failure)
	assert.Equal(t, []any{client.ErrConflict, 2, "below_min"}, []any{failure.Code, failure.Operation, failure.Reason})
}

func TestGeneratedIDIsCancelledToResolveAnAmbiguousAttempt(t *testing.T) {
	formatOutcome := func(state string) string { return "%1\r\n+state\r\n+" + state + "\r\n" }
	const refusal = "-REFUSED overload\r\n"
	for _, test := range []struct {
		cancelReply, resendReply string
		expected                 error
	}{
		{formatOutcome("cancelled"), receiptReply, client.ErrRefused},
		{formatOutcome("committed"), receiptReply, nil},
		{formatOutcome("conflict"), conflictReply, client.ErrConflict},
		{formatOutcome("committed"), refusal, client.ErrUnknown},
		{refusal, receiptReply, client.ErrUnknown},
	} {
		node := startScriptedNode(t, closeConnection, refusal, test.cancelReply, test.resendReply)
		require.ErrorIs(t, node.deleteKey(t, client.WriteOptions{}), test.expected, test.cancelReply)
		assert.Equal(t, "CANCEL A SINCE 1:1", node.listCommands()[2])
	}
}

func TestResendUnderACallersIDHasASinceFromBeforeTheCall(t *testing.T) {
	node := startScriptedNode(t, closeConnection, sinceRefusals[0])
	_, err := newClient(t, client.Options{}, node.mockNode).Commit(t.Context(), client.WriteOptions{RequestID: "r1"},
		client.Add("t", "k", 1))
	var failure *client.Error
	require.ErrorAs(t, err, &failure)
	assert.Equal(t, []any{client.ErrUnknown, client.Position{}}, []any{failure.Code, failure.Since})
	assert.Equal(t, []string{"TXN ID r1 ADD t k 1", "OUTCOME r1", "TXN ID r1 SINCE 1:1 ADD t k 1"}, node.getCommands())
}

// A SINCE of epoch 2 would pass a fence of epoch 1, behind which an earlier call's write may be.
func TestResendUnderACallersIDPassesNoEarlierFence(t *testing.T) {
	for _, test := range []struct {
		fenceEpoch  int
		fencedTable string
		expected    error
	}{{1, "t", client.ErrUnknown}, {1, "#4", client.ErrUnknown}, {1, "other", nil}, {2, "t", nil}} {
		node := startMockNode(t, func(command string) string {
			switch {
			case command == "POSITION":
				return formatPositionReply("2:5")
			case command == "OUTCOME r1":
				return "%1\r\n+state\r\n+in_doubt\r\n"
			case command == "LOSSES":
				return fmt.Sprintf("*1\r\n%%4\r\n+epoch\r\n:%d\r\n+after_index\r\n:3\r\n+tables\r\n*1\r\n+%s\r\n+state\r\n+in_doubt\r\n",
					test.fenceEpoch, test.fencedTable)
			case strings.Contains(command, "SINCE"):
				return receiptReply
			default:
				return closeConnection
			}
		})
		for _, operation := range []client.Operation{client.Delete("t", "k"), client.Add("t", "k", 1)} {
			_, err := newClient(t, client.Options{}, node).Commit(t.Context(), client.WriteOptions{RequestID: "r1"}, operation)
			require.ErrorIs(t, err, test.expected, test)
		}
	}
}

func TestWriteUnderACallersIDDoesNotStartAfterRetryTimeout(t *testing.T) {
	t.Parallel()
	node := startMockNode(t, func(command string) string {
		if command != "POSITION" {
			return receiptReply
		}
		time.Sleep(20 * time.Millisecond)
		return "-REFUSED no leader [reason=no_leader]\r\n"
	})
	database := newClient(t, client.Options{RetryTimeout: 10 * time.Millisecond, DisableProbes: true}, node)
	_, err := database.Commit(t.Context(), client.WriteOptions{RequestID: "x"}, client.Put("bookings", "k", nil))
	require.ErrorIs(t, err, client.ErrUnknown)
	require.ErrorContains(t, err, "id=x this attempt had no effect")
	require.Empty(t, node.getCommands())
}

// RetryTimeout limits repetitions, so a caller that sets a tiny one still gets one attempt.
func TestFirstAttemptFollowsAPositionThatOutlastsRetryTimeout(t *testing.T) {
	t.Parallel()
	node := startMockNode(t, func(command string) string {
		if command != "POSITION" {
			return receiptReply
		}
		time.Sleep(20 * time.Millisecond)
		return formatPositionReply("3:1")
	})
	database := newClient(t, client.Options{RetryTimeout: 10 * time.Millisecond, DisableProbes: true}, node)
	_, err := database.Commit(t.Context(), client.WriteOptions{RequestID: "x"}, client.Put("bookings", "k", nil))
	require.NoError(t, err)
	require.Len(t, node.getCommands(), 1)
}
