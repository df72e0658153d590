package protocol_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

// On loopback, the first attempt is in its server's socket when sendLine returns.
func TestAttemptDirectlyBeforeItsRefusedResendHasNoEffect(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{Groups: "a=3", RouterCount: 1, NoProxy: true, Settings: []string{"lease=2s"}}
	cluster := clustertest.StartCluster(t, options)
	leader, replica := findLeaderAndReplica(t, cluster)
	second := dialAddress(t, leader.ClientAddress)
	second.requireSuccess(`ADMIN table.alter '{"name": "bookings", "minimum_rule": "MAJORITY CLUSTER"}'`)
	router := cluster.GetManifest().Routers[0]
	for server, address := range map[string]string{"replica": replica.ClientAddress, "router": router.ClientAddress} {
		first := dialAddress(t, address)
		for trial := range 100 {
			key := fmt.Sprint(server, trial)
			write := "PUT bookings " + key + " v ID " + key + " SCOPE "
			first.sendLine(write + "majority")
			resendReply := second.runLine(write + "async").GetText()
			first.readReply()
			if strings.HasPrefix(resendReply, "REFUSED ") {
				require.Equal(t, resp.TypeNull, second.requireSuccess("GET bookings "+key).Type, key)
			}
		}
	}
}
