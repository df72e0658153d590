package cli_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
	"github.com/tervola/quorate/internal/router/takeover"
)

// relayedConnection is a TLS connection that the router with relayPID decrypts for its successor.
type relayedConnection struct {
	rawConnection
	t        *testing.T
	cluster  *tlsCluster
	relayPID int
	// direct is a connection to a node.
	direct rawConnection
}

func startBookingCluster(t *testing.T) *tlsCluster {
	c := startTLSCluster(t)
	c.runCommand("certs", "--config", c.getPath("cluster.toml"), "--output", c.getPath("tls"), "--router", "127.0.0.1")
	c.runCommand("table", "create", "bookings", "--minimum-rule", "MAJORITY CLUSTER")
	return c
}

func dialRelayedConnection(c *tlsCluster, r *restartableRouter, takeOver func()) relayedConnection {
	result := relayedConnection{t: r.t, cluster: c, relayPID: r.pid}
	var err error
	result.rawConnection, err = r.dial()
	require.NoError(r.t, err)
	result.direct, err = (&restartableRouter{address: c.options.Addresses[0], tls: c.options.TLS}).dial()
	require.NoError(r.t, err)
	r.t.Cleanup(func() { _, _ = result.Close(), result.direct.Close() })
	takeOver()
	time.Sleep(2 * time.Second) // The successor samples the leader's clock meanwhile.
	_, err = result.exchange(encodeLine("PUT sailings k v ID first"))
	require.NoError(r.t, err)
	return result
}

// holdBooking pauses a process while the connection sends a booking at the end of a pipeline, and a node refuses its
// resend. It returns the reply to the first attempt.
func (c relayedConnection) holdBooking(id string, pausedPID int, afterRefusal func()) error {
	const paddingCount = 150
	require.NoError(c.t, errors.Join(c.SetDeadline(time.Now().Add(testTimeout)), syscall.Kill(pausedPID, syscall.SIGSTOP)))
	time.Sleep(200 * time.Millisecond)
	padding := bytes.Repeat(encodeLine("PUT sailings padding "+strings.Repeat("x", 200)), paddingCount)
	_, err := c.Write(append(padding, encodeBooking(id, "majority")...))
	require.NoError(c.t, err)
	time.Sleep(200 * time.Millisecond) // The client's timeout.
	c.refuseBooking(id)
	afterRefusal()
	time.Sleep(200 * time.Millisecond)
	require.NoError(c.t, syscall.Kill(pausedPID, syscall.SIGCONT))
	for range paddingCount {
		_, err = c.reader.ReadValue()
		require.NoError(c.t, err)
	}
	_, err = c.exchange(nil)
	return err
}

func encodeBooking(id, scope string) []byte {
	return encodeLine(fmt.Sprintf("PUT bookings %s confirmed SCOPE %s ID %[1]s", id, scope))
}

func (c relayedConnection) refuseBooking(id string) {
	require.NoError(c.t, c.direct.SetDeadline(time.Now().Add(testTimeout)))
	_, err := c.direct.exchange(encodeBooking(id, "async"))
	require.ErrorContains(c.t, err, "error reply: REFUSED")
}

func (c relayedConnection) switchLeader() {
	c.cluster.waitForStatus(isEveryNodeStreaming)
	target := "a1"
	if runJSON[client.Status](c.cluster.shell, "status").Leader == target {
		target = "a3"
	}
	c.cluster.switchLeader(target)
	time.Sleep(2 * time.Second) // The successor samples the clock of the new leader meanwhile.
}

func TestWriteThatWaitedInARelayHasNoEffectAfterItsResendWasRefused(t *testing.T) {
	cluster := startBookingCluster(t)
	r := startRestartableRouter(cluster, t, true)
	c := dialRelayedConnection(cluster, r, r.restart)
	const expected = "while this one waited"
	require.ErrorContains(t, c.holdBooking("relay", c.relayPID, func() {}), expected)
	require.ErrorContains(t, c.holdBooking("successor", r.pid, func() {}), expected)
	r.restart()
	time.Sleep(2 * time.Second)
	require.ErrorContains(t, c.holdBooking("second-successor", c.relayPID, func() {}), expected)
	require.ErrorContains(t, c.holdBooking("former-leader", c.relayPID, c.switchLeader), expected)

	// A retry that follows the refusal commits, also on a connection that was idle in between.
	c.refuseBooking("retry")
	time.Sleep(5 * time.Second)
	_, err := c.exchange(encodeBooking("retry", "majority"))
	require.NoError(t, err)
}

func TestWriteThatWaitedInARelayWithoutMarksHasNoEffectAfterItsResendWasRefused(t *testing.T) {
	cluster := startBookingCluster(t)
	r := startRestartableRouter(cluster, t, true)
	c := dialRelayedConnection(cluster, r, r.restartWithoutMarks)
	require.ErrorContains(t, c.holdBooking("relay", c.relayPID, func() {}), "while this one waited")
	_, err := c.reader.ReadValue()
	require.ErrorIs(t, err, io.EOF, "no retry could commit on this connection")
}

// Correct: the booking has no effect, because its resend was refused.
func TestKnownBugF25WriteInARelayWithoutMarksPassesAFormerLeadersRefusal(t *testing.T) {
	cluster := startBookingCluster(t)
	r := startRestartableRouter(cluster, t, true)
	c := dialRelayedConnection(cluster, r, r.restartWithoutMarks)
	require.NoError(t, c.holdBooking("former-leader", c.relayPID, c.switchLeader))
}

// restartWithoutMarks passes the messages of a takeover on as release 0.3.0 would have sent them.
func (r *restartableRouter) restartWithoutMarks() {
	t := r.t
	address, err := net.ResolveTCPAddr("tcp", r.address)
	require.NoError(t, err)
	predecessor, err := takeover.Dial(address)
	require.NoError(t, err)
	defer predecessor.Close()
	predecessor.SetDeadline(time.Now().Add(testTimeout))
	var offer takeover.Offer
	listeners, err := predecessor.Receive(&offer)
	require.NoError(t, err)
	defer takeover.CloseFiles(listeners)
	require.NoError(t, predecessor.Send(takeover.Ready{}))
	var messages []takeover.Connection
	var sockets []*os.File
	defer func() { takeover.CloseFiles(sockets) }()
	for {
		var message takeover.Connection
		files, err := predecessor.Receive(&message)
		if errors.Is(err, io.EOF) {
			break
		}
		require.NoError(t, err)
		takeover.CloseFiles(files[1:])
		message.DrainedAt, message.ArrivalMarkIndex = 0, 0
		messages, sockets = append(messages, message), append(sockets, files[0])
	}

	process := exec.Command(clustertest.GetExecutable(), append(r.arguments, "--take-over")...)
	process.Env = []string{}
	require.NoError(t, process.Start())
	t.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() })
	r.pid = process.Process.Pid
	listener, err := net.FileListener(listeners[0])
	require.NoError(t, err)
	defer listener.Close()
	require.NoError(t, listener.(*net.UnixListener).SetDeadline(time.Now().Add(testTimeout)))
	connection, err := listener.(*net.UnixListener).AcceptUnix()
	require.NoError(t, err)
	successor, err := takeover.NewChannel(connection)
	require.NoError(t, err)
	defer successor.Close()
	successor.SetDeadline(time.Now().Add(testTimeout))
	var descriptors []int
	for _, file := range listeners {
		descriptors = append(descriptors, takeover.GetDescriptor(file))
	}
	require.NoError(t, successor.Send(offer, descriptors...))
	_, err = successor.Receive(new(takeover.Ready))
	require.NoError(t, err)
	for index, message := range messages {
		require.NoError(t, successor.Send(message, takeover.GetDescriptor(sockets[index])))
	}
}
