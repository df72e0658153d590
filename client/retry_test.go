package client_test

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
)

func TestWriteIsResentWithItsIDThroughTheNextNode(t *testing.T) {
	for _, failure := range []string{
		closeConnection, sendNothing, "-UNKNOWN id=x\r\n", "-REFUSED no leader: partitioned [reason=no_leader]\r\n", "?\r\n",
	} {
		failing, healthy := startConstantNode(t, failure), startConstantNode(t, receiptReply)
		database := newClient(t, client.Options{ReplyTimeout: time.Second, DisableProbes: failure == sendNothing}, failing,
			healthy)
		receipt, err := database.Commit(t.Context(), client.WriteOptions{}, client.Add("t", "k", 1))
		require.NoError(t, err, failure)
		assert.Equal(t, client.Receipt{
			Position: client.Position{Epoch: 3, Index: 7}, Rule: "ASYNC", Degraded: true, Reason: "timeout",
			ConfirmedBy: []string{"a1", "a2"}, AtRisk: true, Leader: "a1", Results: []int64{41},
		}, receipt)

		_, err = database.Commit(t.Context(), client.WriteOptions{}, client.Add("t", "k", 1))
		require.NoError(t, err)
		resent := healthy.getCommands()
		assert.Equal(t, failing.getCommands(), resent[:1])
		assert.NotEqual(t, resent[0], resent[1], "each call has its own request ID")
	}
}

func TestErrorSpeaksForEveryAttempt(t *testing.T) {
	t.Run("ADD", func(t *testing.T) { checkErrorOfResend(t, client.Add("t", "k", 1)) })
	t.Run("DELETE", func(t *testing.T) { checkErrorOfResend(t, client.Delete("t", "k")) })
}

func checkErrorOfResend(t *testing.T, operation client.Operation) {
	for _, code := range []client.Code{client.ErrInvalid, client.ErrNoPermission, client.ErrRefused, client.ErrAborted} {
		for firstReply, expected := range map[string]client.Code{
			"-REFUSED no leader [reason=no_leader]\r\n": code, closeConnection: client.ErrUnknown,
			"-UNKNOWN x\r\n": client.ErrUnknown,
		} {
			last := startScriptedNode(t, "-"+string(code)+" cause\r\n")
			database := newClient(t, client.Options{}, startScriptedNode(t, firstReply).mockNode, last.mockNode)
			_, err := database.Commit(t.Context(), client.WriteOptions{RequestID: "r1"}, operation)
			var failure *client.Error
			require.ErrorAs(t, err, &failure)
			require.ErrorIs(t, err, expected)
			assert.Equal(t, "r1", failure.RequestID)
			assert.Contains(t, failure.Message, "cause")
			assert.EqualValues(t, 1, last.replyCount.Load())
			if expected != code {
				require.NotErrorIs(t, err, code)
			}
		}
	}
}

func TestRetriesEndAtRetryTimeout(t *testing.T) {
	for reply, expected := range map[string]client.Code{
		closeConnection: client.ErrUnknown, "-REFUSED no leader [reason=no_leader]\r\n": client.ErrRefused,
	} {
		database := newClient(t, client.Options{RetryTimeout: 100 * time.Millisecond}, startConstantNode(t, reply))
		_, err := database.Put(t.Context(), "t", "k", nil)
		require.ErrorIs(t, err, expected)
		_, err = database.Get(t.Context(), "t", "k", client.ReadOptions{})
		require.ErrorIs(t, err, client.ErrRefused)
	}
}

func TestCancelledWriteIsUnknownOnlyIfItWasSent(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	node := startPositionNode(t, func(string) string { cancel(); return sendNothing })
	database := newClient(t, client.Options{}, node)
	for _, expected := range []client.Code{client.ErrUnknown, client.ErrRefused} {
		_, err := database.Put(ctx, "t", "k", nil)
		require.ErrorIs(t, err, expected)
		require.ErrorIs(t, err, context.Canceled)
	}
	assert.Len(t, node.getCommands(), 1)
}

func TestCallsWithShortDeadlinesStillLeaveASilentNode(t *testing.T) {
	database := newClient(t, client.Options{ReplyTimeout: 300 * time.Millisecond, DisableProbes: true}, startPausedNode(t),
		startConstantNode(t, receiptReply))
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		_, err := database.Put(ctx, "t", "k", nil)
		return err == nil
	}, 10*time.Second, 500*time.Millisecond)
}

func TestErrorOfAnUnansweredReadNamesTheReplyTimeout(t *testing.T) {
	options := client.Options{ReplyTimeout: 300 * time.Millisecond, RetryTimeout: time.Nanosecond, DisableProbes: true}
	_, err := newClient(t, options, startPausedNode(t)).Get(t.Context(), "t", "k", client.ReadOptions{})
	require.ErrorIs(t, err, client.ErrRefused)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.ErrorContains(t, err, "no reply within the client's timeout of 300ms")
}

func TestUnansweredAdministrativeChangeIsNotResent(t *testing.T) {
	next := startConstantNode(t, "+{}\r\n")
	_, err := newClient(t, client.Options{}, startConstantNode(t, closeConnection), next).DegradeScope(t.Context(),
		"strict", 0)
	require.ErrorIs(t, err, client.ErrUnknown)
	assert.Empty(t, next.getCommands())
}

func TestResubmissionThatStopsOnALaterPageIsUnknown(t *testing.T) {
	for state, expected := range map[string]client.Code{"resubmitted": client.ErrUnknown, "skipped": client.ErrRefused} {
		node := startMockNode(t, func(command string) string {
			if strings.Contains(command, `"cursor":"9"`) {
				return "-REFUSED the fence still stands\r\n"
			}
			return `+{"results":[{"state":"` + state + `"}],"next":"9"}` + "\r\n"
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		results, err := newClient(t, client.Options{}, node).ResubmitLostWrites(ctx, 1, "")
		cancel()
		require.Len(t, results, 1)
		require.ErrorIs(t, err, expected)
		assert.Equal(t, expected == client.ErrRefused, errors.Is(err, client.ErrRefused))
	}
}

func TestReplyThatIsNotAReceiptIsNotAnAcknowledgement(t *testing.T) {
	_, err := newClient(t, client.Options{}, startConstantNode(t, "+OK\r\n")).Put(t.Context(), "t", "k", nil)
	require.ErrorIs(t, err, client.ErrUnknown)
}

func TestWaitingScopeDoesNotDelayAnother(t *testing.T) {
	node := startPositionNode(t, func(command string) string {
		if strings.Contains(command, "SCOPE all") {
			<-t.Context().Done()
		}
		return receiptReply
	})
	database := newClient(t, client.Options{ReplyTimeout: time.Hour}, node)
	waiting := make(chan error)
	go func() {
		_, err := database.Commit(t.Context(), client.WriteOptions{Scope: "all"}, client.Delete("t", "k"))
		waiting <- err
	}()
	node.waitForCommand(t)
	_, err := database.Commit(t.Context(), client.WriteOptions{Scope: "majority"}, client.Delete("t", "k"))
	require.NoError(t, err)

	database.Close()
	require.ErrorIs(t, <-waiting, client.ErrUnknown)
	_, err = database.Delete(t.Context(), "t", "k")
	require.EqualError(t, err, "REFUSED the client is closed")
}

func TestClientLeavesOnlyANodeThatLagsBehindAnother(t *testing.T) {
	options := client.Options{ReplyTimeout: time.Hour, DialTimeout: time.Hour}
	paused, healthy := startPausedNode(t), startConstantNode(t, receiptReply)
	// With a Since, the write does not first wait for a position.
	writeOptions := client.WriteOptions{Since: client.Position{Epoch: 1, Index: 1}}
	_, err := newClient(t, options, paused, healthy).Commit(t.Context(), writeOptions, client.Delete("t", "k"))
	require.NoError(t, err)
	assert.Contains(t, healthy.getCommands(), paused.getCommands()[0], "the same request ID")

	// The kernel accepts the connection, but nothing answers HELLO.
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	_, err = newClient(t, options, &mockNode{address: listener.Addr().String()}, healthy).Put(t.Context(), "t", "k", nil)
	require.NoError(t, err)

	// The write waits, but no node answers probes sooner than this one.
	waiting, silent := startConstantNode(t, sendNothing), startPausedNode(t)
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	_, err = newClient(t, options, waiting, silent).Put(ctx, "t", "k", nil)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	assert.NotContains(t, silent.getCommands(), waiting.getCommands()[0])
}

func TestClientReturnsToItsFirstNodeOnceThatHasRecovered(t *testing.T) {
	t.Parallel()
	var hasRecovered atomic.Bool
	first := startMockNode(t, func(string) string {
		if hasRecovered.Load() {
			return receiptReply
		}
		return closeConnection
	})
	second := startConstantNode(t, receiptReply)
	database := newClient(t, client.Options{}, first, second)
	require.Eventually(t, func() bool {
		_, err := database.Put(t.Context(), "t", "k", nil)
		hasRecovered.Store(true)
		return assert.NoError(t, err) && len(first.getCommands()) > 0
	}, time.Minute, 50*time.Millisecond)
	assert.NotEmpty(t, second.getCommands())
}

func TestConnectWaitsForANodeThatClosesConnectionsUntilItIsReady(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	node := &mockNode{address: listener.Addr().String()}
	go func() {
		for _, isReady := range []bool{false, false, true} {
			socket, err := listener.Accept()
			if err != nil {
				return
			}
			if isReady {
				node.serveConnection(socket, nil)
			}
			_, _ = socket.Read(make([]byte, 1024))
			_ = socket.Close()
		}
	}()
	require.NoError(t, newClient(t, client.Options{DialTimeout: time.Minute}, node).Connect(t.Context()))
}

// A starting node refuses CLUSTERID. It has not seen the request ID, with which an earlier call may have committed.
func TestRefusedHandshakeIsUnknownUnderTheCallersID(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go func() {
				defer socket.Close()
				_, _ = io.WriteString(socket, "-REFUSED this node is opening its files [reason=closing]\r\n")
				_, _ = io.Copy(io.Discard, socket)
			}()
		}
	}()
	node := &mockNode{address: listener.Addr().String()}
	database := newClient(t, client.Options{RetryTimeout: 50 * time.Millisecond}, node)

	_, commitErr := database.Commit(t.Context(), client.WriteOptions{RequestID: "x"}, client.Put("t", "k", nil))
	_, cancelErr := database.Cancel(t.Context(), "x")
	for _, err := range []error{commitErr, cancelErr} {
		require.ErrorIs(t, err, client.ErrUnknown)
		require.ErrorContains(t, err, "opening its files")
	}
	_, err = database.Put(t.Context(), "t", "k", nil)
	require.ErrorIs(t, err, client.ErrRefused)
}
