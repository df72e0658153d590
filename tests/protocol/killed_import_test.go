package protocol_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

// A killed import cannot cancel its transaction, and the next one does not know its ID.
func TestKnownBugF701DelayedTransactionOfAKilledImportOverwritesALaterRow(t *testing.T) {
	t.Parallel()
	node := clustertest.StartCluster(t, devcluster.Options{Groups: "a=1", NoWitness: true}).GetManifest().Nodes[0]
	proxy := startDelayingProxy(t, node.ClientAddress)
	releaseWrite := proxy.delayText("earlier")
	arguments := []string{"import", "-", "--table", "bookings", "--addr", proxy.address}
	importer := devcluster.NewCommand(t.Context(), 0, clustertest.GetExecutable(), arguments)
	importer.Stdin = strings.NewReader(`{"key": "k", "value": "earlier"}`)
	require.NoError(t, importer.Start())
	require.Eventually(t, proxy.hasDelayed.Load, waitTimeout, pollInterval)
	require.NoError(t, importer.Process.Kill())
	require.Error(t, importer.Wait())

	direct := dialAddress(t, node.ClientAddress)
	direct.requireSuccess("PUT bookings k later")
	releaseWrite()
	require.Eventually(t, func() bool {
		return direct.runLine("GET bookings k").GetField("value").GetText() == "earlier"
	}, waitTimeout, pollInterval)
}
