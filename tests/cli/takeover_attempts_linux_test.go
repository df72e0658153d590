package cli_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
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

func dialRelayedConnection(c *tlsCluster, r *restartableRouter) relayedConnection {
	result := relayedConnection{t: r.t, cluster: c, relayPID: r.pid}
	var err error
	result.rawConnection, err = r.dial()
	require.NoError(r.t, err)
	result.direct, err = (&restartableRouter{address: c.options.Addresses[0], tls: c.options.TLS}).dial()
	require.NoError(r.t, err)
	r.t.Cleanup(func() { _, _ = result.Close(), result.direct.Close() })
	r.restart()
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
}

func TestWriteThatWaitedInARelayHasNoEffectAfterItsResendWasRefused(t *testing.T) {
	cluster := startBookingCluster(t)
	r := startRestartableRouter(cluster, t, true)
	c := dialRelayedConnection(cluster, r)
	const expected = "[reason=cancelled]"
	require.ErrorContains(t, c.holdBooking("relay", c.relayPID, func() {}), expected)
	require.ErrorContains(t, c.holdBooking("successor", r.pid, func() {}), expected)
	r.restart()
	require.ErrorContains(t, c.holdBooking("second-successor", c.relayPID, func() {}), expected)
	require.ErrorContains(t, c.holdBooking("former-leader", c.relayPID, c.switchLeader), expected)
}
