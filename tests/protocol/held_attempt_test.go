package protocol_test

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

const cancelledReply = `^ABORTED .* \[reason=cancelled\]$`

func TestAttemptThatWaitsUnreadInAPipelineDoesNotOutliveItsID(t *testing.T) {
	t.Parallel()
	options := shortRetention
	options.RouterCount = 1
	for _, server := range []string{"node", "router"} {
		t.Run(server, func(t *testing.T) {
			t.Parallel()
			cluster := clustertest.StartCluster(t, options)
			leader, _ := findLeaderAndReplica(t, cluster)
			address := leader.ClientAddress
			if server == "router" {
				address = cluster.GetManifest().Routers[0].ClientAddress
			}
			other, pipeline := dialAddress(t, leader.ClientAddress), dialAddress(t, address)
			position := pipeline.requireSuccess("PUT sailings s 10").GetField("position").GetText()
			// Four blocked pages fill the pipeline, until the next write to bookings.
			const sale = "ADD sailings s -1 ID sale"
			pipeline.sendLine(strings.Repeat("CHANGES "+position+" TABLE bookings BLOCK 60000\r\n", 4) + sale)
			other.requireSuccess(sale)
			waitForForgottenID(t, other, "sale")
			other.requireSuccess("PUT bookings k v")
			for range 4 {
				require.NotEqual(t, resp.TypeError, pipeline.readReply().Type)
			}
			require.Regexp(t, "^UNKNOWN id=sale ", pipeline.readReply().GetText())
			require.Equal(t, "9", other.requireSuccess("GET sailings s").GetField("value").GetText())
		})
	}
}

func TestAttemptInAPausedRouterHasNoEffectAfterItsResendWasRefused(t *testing.T) {
	t.Parallel()
	for fault, closesConnection := range map[string]bool{"pause": false, "freeze": true} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			options := devcluster.Options{Groups: "a=3", RouterCount: 1, Settings: []string{"lease=2s"}}
			cluster := clustertest.StartCluster(t, options)
			leader, replica := findLeaderAndReplica(t, cluster)
			router := cluster.GetManifest().Routers[0]
			first, second := dialAddress(t, router.ClientAddress), dialAddress(t, leader.ClientAddress)
			first.requireSuccess("PUT bookings other v")
			injectFault(t, cluster, fault+" "+router.Name)
			injectFault(t, cluster, "pause "+replica.Name)
			const booking = "PUT bookings seat alice SCOPE all ID booking"
			first.sendLine(booking)
			if closesConnection {
				require.NoError(t, first.Close())
			}
			second.sendLine(booking)
			require.Regexp(t, "^(ABORTED|REFUSED) ", second.readReply().GetText())
			injectFault(t, cluster, "resume "+replica.Name)
			require.Eventually(t, func() bool {
				second.sendLine("PUT bookings other v SCOPE all")
				return second.readReply().Type != resp.TypeError
			}, waitTimeout, 10*time.Millisecond)
			injectFault(t, cluster, "resume "+router.Name)
			if !closesConnection {
				require.Regexp(t, cancelledReply, first.readReply().GetText())
			}
			dialAddress(t, router.ClientAddress).requireSuccess("PUT bookings later v SCOPE all")
			time.Sleep(500 * time.Millisecond)
			require.Equal(t, "cancelled", second.requireSuccess("OUTCOME booking").GetField("state").GetText())
		})
	}
}

// The router creates the user's gateway only after the pause, when the leader has already answered the resend.
func TestAttemptBehindAFirstLoginHasNoEffectAfterItsResendWasRefused(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{Groups: "a=3", RouterCount: 1, Settings: []string{"lease=2s"}}
	cluster := clustertest.StartCluster(t, options)
	leader, _ := findLeaderAndReplica(t, cluster)
	router := cluster.GetManifest().Routers[0]
	root := createUsers(t, leader, `{"*": "write"}`)
	root.requireSuccess(`ADMIN table.alter '{"name": "bookings", "minimum_rule": "MAJORITY CLUSTER"}'`)
	routerNode := devcluster.Node{ClientAddress: router.ClientAddress}
	dialAsUser(t, routerNode, "root").requireSuccess("PUT bookings other v SCOPE majority")
	first, second := dialAddress(t, router.ClientAddress), dialAsUser(t, leader, "app")
	first.runLine("PING")
	injectFault(t, cluster, "pause "+router.Name)
	// The client closes only its sending half, so that the test can read the reply.
	first.sendLine("AUTH app secret\r\nPUT bookings seat alice SCOPE majority ID booking")
	require.NoError(t, first.Conn.(*net.TCPConn).CloseWrite())
	require.Regexp(t, "^REFUSED .*minimum rule", second.runLine("PUT bookings seat alice SCOPE async ID booking").GetText())
	injectFault(t, cluster, "resume "+router.Name)
	require.Equal(t, "OK", first.readReply().GetText())
	require.Regexp(t, cancelledReply, first.readReply().GetText())
	require.Equal(t, resp.TypeNull, second.requireSuccess("GET bookings seat").Type)
}

func TestAttemptOfAnOpenConnectionInABriefPauseHasNoEffectAfterItsResendWasRefused(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, devcluster.Options{Groups: "a=3", RouterCount: 1, Settings: []string{"lease=2s"}})
	leader, _ := findLeaderAndReplica(t, cluster)
	router := cluster.GetManifest().Routers[0]
	first, second := dialAddress(t, router.ClientAddress), dialAddress(t, leader.ClientAddress)
	second.requireSuccess(`ADMIN table.alter '{"name": "bookings", "minimum_rule": "MAJORITY CLUSTER"}'`)
	for _, id := range []string{"single", "backlog", "pipelined"} {
		first.requireSuccess("PUT bookings other v SCOPE majority")
		injectFault(t, cluster, "pause "+router.Name)
		held := first
		if id == "backlog" {
			held = dialAddress(t, router.ClientAddress)
		}
		held.sendLine("PUT bookings seat alice SCOPE majority ID " + id)
		time.Sleep(50 * time.Millisecond) // The client's timeout.
		require.Regexp(t, "^REFUSED .*minimum rule", second.runLine("PUT bookings seat alice SCOPE async ID "+id).GetText())
		if id != "single" {
			time.Sleep(50 * time.Millisecond)
			held.sendLine("PING")
		}
		injectFault(t, cluster, "resume "+router.Name)
		require.Regexp(t, cancelledReply, held.readReply().GetText())
		require.Equal(t, resp.TypeNull, second.requireSuccess("GET bookings seat").Type)
	}
}

func TestAttemptInAnHTTPPipelineHasNoEffectAfterARefusal(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, devcluster.Options{Groups: "a=3", Settings: []string{"lease=2s"}})
	leader, replica := findLeaderAndReplica(t, cluster)
	first, second := dialAddress(t, replica.HTTPAddress), dialAddress(t, leader.ClientAddress)
	second.requireSuccess(`ADMIN table.alter '{"name": "bookings", "minimum_rule": "MAJORITY CLUSTER"}'`)
	// The first request blocks the pipeline until the next write to sailings.
	position := second.requireSuccess("PUT sailings s 1 SCOPE all").GetField("position").GetText()
	first.sendLine(
		formatHTTPRequest("/v1/changes", `{"table": "sailings", "position": "`+position+`", "block_ms": 10000}`) +
			formatHTTPRequest("/v1/put",
				`{"table": "bookings", "key": "seat", "value": "alice", "scope": "majority", "id": "booking"}`))
	time.Sleep(50 * time.Millisecond) // The client's timeout.
	require.Regexp(t, "^REFUSED .*minimum rule", second.runLine("PUT bookings seat alice SCOPE async ID booking").GetText())
	first.sendLine(formatHTTPRequest("/v1/get", `{"table": "sailings", "key": "s"}`))
	second.requireSuccess("PUT sailings s 2")
	responses := bufio.NewReader(first)
	for _, expected := range []string{`"sailings"`, `"cancelled"`} {
		response, err := http.ReadResponse(responses, nil)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.Contains(t, string(body), expected)
	}
	require.Equal(t, resp.TypeNull, second.requireSuccess("GET bookings seat").Type)
}

func TestAttemptBehindAFirstLoginHasNoEffectAfterAFormerLeadersRefusal(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{Groups: "a=3", RouterCount: 1, Settings: []string{"lease=2s"}}
	cluster := clustertest.StartCluster(t, options)
	leader, replica := findLeaderAndReplica(t, cluster)
	router := cluster.GetManifest().Routers[0]
	root := createUsers(t, leader, `{"*": "write"}`)
	root.requireSuccess(`ADMIN table.alter '{"name": "bookings", "minimum_rule": "MAJORITY CLUSTER"}'`)
	dialAsUser(t, devcluster.Node{ClientAddress: router.ClientAddress}, "root").requireSuccess("GET bookings seat")
	first, second := dialAddress(t, router.ClientAddress), dialAsUser(t, leader, "app")
	first.runLine("PING")
	injectFault(t, cluster, "pause "+router.Name)
	first.sendLine("AUTH app secret\r\nPUT bookings seat alice SCOPE majority ID booking\r\nPING")
	time.Sleep(50 * time.Millisecond) // The client's timeout.
	require.Regexp(t, "^REFUSED .*minimum rule", second.runLine("PUT bookings seat alice SCOPE async ID booking").GetText())
	require.Eventually(t, func() bool {
		root.sendLine(`ADMIN switchover '{"name": "` + replica.Name + `"}'`)
		return root.readReply().Type != resp.TypeError
	}, waitTimeout, 10*time.Millisecond)
	second.requireSuccess("PUT bookings other v SCOPE majority")
	injectFault(t, cluster, "resume "+router.Name)
	require.Equal(t, "OK", first.readReply().GetText())
	require.Regexp(t, cancelledReply, first.readReply().GetText())
	require.Equal(t, resp.TypeNull, second.requireSuccess("GET bookings seat").Type)
}

// The client itself plays the proxy, which delivers the first attempt after the reply to the resend.
func TestLateAttemptHasNoEffectAfterItsResendFailed(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, devcluster.Options{Groups: "a=3", RouterCount: 1, Settings: []string{"lease=2s"}})
	leader, replica := findLeaderAndReplica(t, cluster)
	direct, routed := dialAddress(t, leader.ClientAddress), dialAddress(t, cluster.GetManifest().Routers[0].ClientAddress)
	direct.requireSuccess(`ADMIN table.alter '{"name": "bookings", "minimum_rule": "MAJORITY CLUSTER"}'`)
	injectFault(t, cluster, "pause "+replica.Name)
	for id, test := range map[string]struct{ scope, expectedReply string }{
		"below-minimum": {"async", "^REFUSED .*minimum rule"},
		"unmet":         {"'ALL CLUSTER ABORT ON (timeout=100ms)'", "^(ABORTED|REFUSED) .*ALL CLUSTER"},
	} {
		booking := "PUT bookings seat alice ID " + id + " SCOPE "
		require.Regexp(t, test.expectedReply, routed.runLine(booking+test.scope).GetText())
		require.Regexp(t, cancelledReply, direct.runLine(booking+"majority").GetText())
		require.Equal(t, "cancelled", routed.requireSuccess("OUTCOME "+id).GetField("state").GetText())
	}
	require.Equal(t, resp.TypeNull, direct.requireSuccess("GET bookings seat").Type)
	direct.requireSuccess("PUT bookings seat alice ID retry SCOPE majority")
}
