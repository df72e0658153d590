package protocol_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

var requestIDPattern = regexp.MustCompile(`\r\nID\r\n\$\d+\r\n(\S+)`)

// runAfterKilledImport runs the commands before, kills an import of the key k whose transaction a proxy delays, runs the
// commands after, and then delivers the transaction. It returns the key's final value, or "" if it is absent.
func runAfterKilledImport(t *testing.T, before, after []string) string {
	t.Parallel()
	node := clustertest.StartCluster(t, devcluster.Options{Groups: "a=1", NoWitness: true}).GetManifest().Nodes[0]
	direct, proxy := dialAddress(t, node.ClientAddress), startDelayingProxy(t, node.ClientAddress)
	for _, line := range before {
		direct.requireSuccess(line)
	}
	// The import first expects an absent key.
	gateText := "earlier"
	if len(before) > 0 {
		gateText = "IFVERSION"
	}
	releaseWrite := proxy.delayText(gateText)
	arguments := []string{"import", "-", "--table", "bookings", "--addr", proxy.address}
	importer := devcluster.NewCommand(t.Context(), 0, clustertest.GetExecutable(), arguments)
	importer.Stdin = strings.NewReader(`{"key": "k", "value": "earlier"}`)
	require.NoError(t, importer.Start())
	require.Eventually(t, proxy.hasDelayed.Load, waitTimeout, pollInterval)
	require.NoError(t, importer.Process.Kill())
	require.Error(t, importer.Wait())

	for _, line := range after {
		direct.requireSuccess(line)
	}
	releaseWrite()
	requestID := requestIDPattern.FindStringSubmatch(*proxy.delayedChunk.Load())[1]
	require.Eventually(t, func() bool {
		state := direct.runLine("OUTCOME " + requestID).GetField("state").GetText()
		return state == "committed" || state == "conflict" || state == "cancelled"
	}, waitTimeout, pollInterval)
	return direct.runLine("GET bookings k").GetField("value").GetText()
}

// F701: a killed import cannot cancel its transaction, and the next one does not know its ID.
func TestDelayedTransactionOfAKilledImportKeepsALaterRow(t *testing.T) {
	t.Parallel()
	old := []string{"PUT bookings k old"}
	for name, test := range map[string]struct {
		before, after []string
		expected      string
	}{
		"created":  {nil, []string{"PUT bookings k later"}, "later"},
		"replaced": {old, []string{"PUT bookings k later"}, "later"},
		"deleted":  {old, []string{"DELETE bookings k"}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, test.expected, runAfterKilledImport(t, test.before, test.after))
		})
	}
}

// F771: an absent key has no version, so IFABSENT alone does not tell whether it has been deleted meanwhile.
func TestDelayedTransactionOfAKilledImportCreatesNoDeletedRow(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		after    []string
		expected string
	}{
		"put and deleted":   {[]string{"PUT bookings k later", "DELETE bookings k"}, ""},
		"deleted":           {[]string{"DELETE bookings k"}, ""},
		"other key deleted": {[]string{"DELETE bookings other"}, "earlier"},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, test.expected, runAfterKilledImport(t, nil, test.after))
		})
	}
}
