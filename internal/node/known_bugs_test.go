package node_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each test here is an expected failure: it asserts the wrong behaviour of an open bug in journal/bugs/fN-*.md.

// Two clusters that an earlier release has formed share their epochs in the same way.
// Correct: AWAIT answers LOST, because the copy has never had that write.
func TestKnownBugF40CopiedClusterConfirmsAPositionOfTheOriginal(t *testing.T) {
	t.Parallel()
	n, copyDirectory := startCluster(configureNodes(t, "a1"))[0], t.TempDir()
	n.requireSuccess("PUT", "bookings", "k", "v")
	stopNodes(n)
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(n.options.DataDirectory)))
	startNodes(n)
	n.waitForMetric("quorate_ready", 1)
	foreign := n.requireSuccess("PUT", "bookings", "k", "original").GetField("position").GetText()
	stopNodes(n)
	n.options.DataDirectory = copyDirectory
	startNodes(n)
	n.waitForMetric("quorate_ready", 1)
	own, expected := parsePosition(t, n.writeRows(0, 1, "all")), parsePosition(t, foreign)
	for own.Index < expected.Index {
		own = parsePosition(t, n.writeRows(0, 1, "all"))
	}
	if reply := n.runCommand("AWAIT", foreign); own.Epoch == expected.Epoch {
		require.Equal(t, foreign, reply.GetField("position").GetText(), reply.GetText())
	} else {
		t.Logf("a further election has separated the epochs of %v and %v, so this run can miss the bug", own, expected)
	}
	require.Equal(t, "v", n.requireSuccess("GET", "bookings", "k").GetField("value").GetText())
}
