package outdated_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/devtools/devcluster"
)

func TestDeposedLeaderWithFrozenClocksDoesNotStartAFeedInThePast(t *testing.T) {
	f := startFixture(t, devcluster.Options{Settings: []string{"lease=2s"}})
	connection := f.dialNode(f.leader)
	require.Empty(t, connection.runLine("CHANGES $"))
	f.injectFault("freeze", f.leader.Name)
	f.injectFault("partition", f.leader.Name)
	f.database = f.newClient("", f.replica, f.otherReplica)
	f.commitOperations(client.Put("bookings", "k", nil))

	connection.sendLine("CHANGES $")
	f.injectFault("resume", f.leader.Name)
	reply := connection.readReply()
	require.Equal(t, resp.TypeError, reply.Type, "a node that lacks an acknowledged write has resolved $: %v", reply)
	require.True(t, strings.HasPrefix(reply.GetText(), "REFUSED"), reply.GetText())
}
