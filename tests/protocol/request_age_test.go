package protocol_test

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

var shortRetention = devcluster.Options{
	Groups: "a=3", Settings: []string{"request_id_retention=2s", "request_id_memory=0"},
}

func formatHTTPRequest(path, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
}

// waitForForgottenID writes, as a cluster in use does, until the leader no longer remembers id.
func waitForForgottenID(t *testing.T, connection *rawConnection, id string) {
	for deadline := time.Now().Add(2 * waitTimeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		connection.requireSuccess("PUT events traffic v")
		if connection.requireSuccess("OUTCOME "+id).GetField("state").GetText() != "committed" {
			return
		}
	}
	require.Fail(t, "the ID is still remembered")
}

// Each attempt waits in another buffer of a paused node, while a resend commits elsewhere and its ID is forgotten.
func TestAttemptsInAPausedNodeNeverTakeEffectLater(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"pause", "freeze"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			cluster := clustertest.StartCluster(t, shortRetention)
			leader, replica := findLeaderAndReplica(t, cluster)
			survivor := dialAddress(t, leader.ClientAddress)
			survivor.requireSuccess("PUT sailings s 100")
			open, openAdmin := dialAddress(t, replica.ClientAddress), dialAddress(t, replica.ClientAddress)
			openHTTP := dialAddress(t, replica.HTTPAddress)
			open.requireSuccess("GET sailings s")
			openAdmin.requireSuccess("PING")
			_, err := io.WriteString(openHTTP, formatHTTPRequest("/v1/get", `{"table": "sailings", "key": "s"}`))
			require.NoError(t, err)
			_, err = openHTTP.Read(make([]byte, 4096))
			require.NoError(t, err)

			injectFault(t, cluster, fault+" "+replica.Name)
			const booking = "TXN ID b ADD sailings s -10 PUT bookings b confirmed"
			httpRequest := formatHTTPRequest("/v1/add", `{"table": "sailings", "key": "s", "delta": -1, "id": "h"}`)
			waiting, exited := dialAddress(t, replica.ClientAddress), dialAddress(t, replica.ClientAddress)
			waitingHTTP := dialAddress(t, replica.HTTPAddress)
			// Reads fill the pipeline of one connection, so that the node reads its write only after its first contact.
			open.sendLine(strings.Repeat("RANGE sailings a z\r\n", 20) + booking)
			openAdmin.sendLine(`ADMIN table.drop '{"name": "bookings"}'`)
			waiting.sendLine(booking)
			exited.sendLine(booking + "\r\nPUT bookings b confirmed")
			require.NoError(t, exited.Close())
			openHTTP.sendLine(httpRequest)
			waitingHTTP.sendLine(httpRequest)

			survivor.requireSuccess(booking)
			survivor.requireSuccess("ADD sailings s -1 ID h")
			survivor.requireSuccess("PUT bookings b cancelled")
			waitForForgottenID(t, survivor, "h")
			injectFault(t, cluster, "resume "+replica.Name)
			for _, connection := range []*rawConnection{open, openAdmin, openHTTP, waiting, waitingHTTP} {
				_, err := io.Copy(io.Discard, connection)
				require.NotRegexp(t, "timeout", err)
			}
			require.Eventually(t, func() bool {
				connection := dialAddress(t, replica.ClientAddress)
				_, _ = io.WriteString(connection, "PUT events resumed v\r\n")
				reply, err := connection.reader.ReadValue()
				return err == nil && reply.Type != resp.TypeError
			}, waitTimeout, pollInterval)
			require.Equal(t, "89", survivor.requireSuccess("GET sailings s").GetField("value").GetText())
			require.Equal(t, "cancelled", survivor.requireSuccess("GET bookings b").GetField("value").GetText())
		})
	}
}

func TestIdleConnectionOutlivesTheRetention(t *testing.T) {
	t.Parallel()
	leader, replica := findLeaderAndReplica(t, clustertest.StartCluster(t, shortRetention))
	idle, busy := dialAddress(t, replica.ClientAddress), dialAddress(t, leader.ClientAddress)
	since := idle.requireSuccess("POSITION").GetField("position").GetText()
	busy.requireSuccess("PUT events k v ID r")
	waitForForgottenID(t, busy, "r")
	for _, position := range []string{since, "0:0"} {
		require.Regexp(t, "^UNKNOWN", idle.runLine("ADD sailings s 1 ID late SINCE "+position).GetText())
	}
	require.Equal(t, resp.TypeNull, idle.runLine("GET sailings s").Type)
	idle.requireSuccess("ADD sailings s 1 ID late")
}

func TestRequestHasOneIdentityAndOneOutcome(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, devcluster.Options{Groups: "a=3"})
	leader, replica := findLeaderAndReplica(t, cluster)
	first := createUsers(t, leader, `{"*": "write"}`)
	second := dialAsUser(t, leader, "app")

	require.Zero(t, first.requireSuccess("TXN ID B-1 ADD sailings s 7").GetField("replayed").Integer)
	require.EqualValues(t, 1, first.requireSuccess("ADD sailings s 7 ID B-1").GetField("replayed").Integer)
	require.Regexp(t, "^ERR .*reuse", first.runLine("PUT bookings B-1 x ID B-1").GetText())
	require.Empty(t, second.requireSuccess("PUT bookings B-1 x ID B-1").GetField("results").Elements)
	require.Equal(t, "x", second.requireSuccess("GET bookings B-1").GetField("value").GetText())

	delayed := dialAsUser(t, replica, "root")
	injectFault(t, cluster, "pause "+replica.Name)
	const conflicting, cancelled = "ADD sailings s -8 MIN 0 ID x", "ADD sailings s 100 ID y"
	delayed.sendLine(conflicting + "\r\n" + cancelled)
	require.Regexp(t, "^CONFLICT operation=1 reason=below_min", first.runLine(conflicting).GetText())
	require.Equal(t, "cancelled", first.requireSuccess("CANCEL y").GetField("state").GetText())
	first.requireSuccess("ADD sailings s 1 ID z")
	injectFault(t, cluster, "resume "+replica.Name)
	require.Regexp(t, "^CONFLICT operation=1 reason=below_min", delayed.readReply().GetText())
	require.Equal(t, resp.TypeError, delayed.readReply().Type)
	require.Equal(t, "8", first.requireSuccess("GET sailings s").GetField("value").GetText())
}

// The UNKNOWN reply of a write without an ID shows the ID that the node generated.
func TestGeneratedIDRevealsNoLaterOne(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, devcluster.Options{Groups: "a=3", Settings: []string{"lease=2s"}})
	leader, replica := findLeaderAndReplica(t, cluster)
	connection := dialAddress(t, leader.ClientAddress)
	// A write that arrives after the end of the lease is REFUSED. So the leader keeps its majority until both are sent.
	injectFault(t, cluster, "pause "+replica.Name)
	const scope = ` SCOPE "ALL CLUSTER ABORT ON (timeout=20s)"`
	connection.sendLine("PUT events a v" + scope + "\r\nPUT events b v" + scope)
	for _, node := range cluster.GetManifest().GetDataNodes() {
		if node.Name != leader.Name && node.Name != replica.Name {
			injectFault(t, cluster, "pause "+node.Name)
		}
	}
	var ids [2]string
	for i := range ids {
		reply := connection.readReply().GetText()
		_, err := fmt.Sscanf(reply, "UNKNOWN id=%s", &ids[i])
		require.NoError(t, err, reply)
	}
	differenceCount := 0
	for i := range min(len(ids[0]), len(ids[1])) {
		if ids[0][i] != ids[1][i] {
			differenceCount++
		}
	}
	require.Greater(t, differenceCount, 10, ids)
}
