package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/node/backup"
	"github.com/tervola/quorate/internal/storage/archive"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

// listReplacements returns each way to form a new cluster from the running node old. Each stops old, and returns a node
// that has not started.
func listReplacements() map[string]func(old *testNode) *testNode {
	return map[string]func(*testNode) *testNode{
		"restore": func(old *testNode) *testNode {
			directory, _ := old.createBackup()
			stopNodes(old)
			return restoreNode(old.t, directory, backup.Point{})
		},
		"replay": func(old *testNode) *testNode {
			directory, _ := old.createBackup()
			old.requireSuccess("CHANGES", "$", "CONSUMER", "unrelated")
			location := old.archiveLog()
			stopNodes(old)
			return restoreNode(old.t, directory, backup.Point{Archive: location})
		},
		"recover": func(old *testNode) *testNode {
			stopNodes(old)
			n := configureNodes(old.t, "x1")[0]
			recovery, err := backup.OpenRecovery([]string{old.options.DataDirectory})
			require.NoError(old.t, err)
			require.NoError(old.t, recovery.CreateCluster(old.t.Context(), n.getTarget()))
			require.NoError(old.t, recovery.Close())
			return n
		},
		"recover in place": func(old *testNode) *testNode {
			stopNodes(old)
			recovery, err := backup.OpenInPlace([]string{old.options.DataDirectory}, kvstore.Options{})
			require.NoError(old.t, err)
			require.NoError(old.t, recovery.ConvertInPlace(old.t.Context(), old.options.Members))
			require.NoError(old.t, recovery.Close())
			return old
		},
	}
}

func (n *testNode) listChangedKeys(arguments ...string) (keys []string) {
	for _, change := range n.requireSuccess(append([]string{"CHANGES"}, arguments...)...).GetField("changes").Elements {
		keys = append(keys, change.GetField("key").GetText())
	}
	return keys
}

func TestOnlyAConsumerThatHasEveryChangeContinuesInANewCluster(t *testing.T) {
	t.Parallel()
	for name, replaceCluster := range listReplacements() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startCluster(configureNodes(t, "a1"))[0]
			n.requireSuccess("ADMIN", "table.create", `{"name": "quotes"}`)
			behind := n.requireSuccess("PUT", "bookings", "seen", "v").GetField("position").GetText()
			current := n.requireSuccess("DELETE", "bookings", "seen").GetField("position").GetText()
			n.requireSuccess("CHANGES", current, "CONSUMER", "mail", "TABLE", "bookings")
			last := n.requireSuccess("PUT", "quotes", "other", "v").GetField("position").GetText()
			n.requireSuccess("CHANGES", last, "CONSUMER", "audit")
			for range 2 {
				stopNodes(n) // The store forgets where each table was last written.
				startUntilReady(n)
				n = replaceCluster(n)
				startUntilReady(n)
			}
			n.requireSuccess("PUT", "bookings", "new", "v")
			require.Equal(t, []string{"new"}, n.listChangedKeys("0:0", "CONSUMER", "mail", "TABLE", "bookings"))
			require.Equal(t, []string{"new"}, n.listChangedKeys("0:0", "CONSUMER", "audit"))
			if name == "recover in place" {
				require.Equal(t, []string{"seen", "new"}, n.listChangedKeys(behind, "TABLE", "bookings"))
				return
			}
			require.Regexp(t, "^ERR .*no longer retained", n.runCommand("CHANGES", behind, "TABLE", "bookings").GetText())
			require.Regexp(t, "^ERR .*no longer retained", n.runCommand("CHANGES", current).GetText())
		})
	}
}

func TestRestoredClusterServesChangesFromTheArchiveOfTheOldOne(t *testing.T) {
	t.Parallel()
	old := startCluster(configureNodes(t, "a1"))[0]
	cursor := old.requireSuccess("PUT", "bookings", "seen", "v").GetField("position").GetText()
	kept := parsePosition(t, old.requireSuccess("PUT", "bookings", "kept", "v").GetField("position").GetText())
	old.requireSuccess("PUT", "bookings", "lost", "v")
	location := old.archiveLog()
	n := restoreNode(t, "", backup.Point{Archive: location, Position: &kept})
	var err error
	n.options.FeedArchive, err = archive.Open(location)
	require.NoError(t, err)
	startUntilReady(n)
	n.requireSuccess("PUT", "bookings", "new", "v")
	require.Equal(t, []string{"kept", "new"}, n.listChangedKeys(cursor))
}

func TestNewClusterCanBeBackedUpArchivedAndRestoredAgain(t *testing.T) {
	t.Parallel()
	for name, replaceCluster := range listReplacements() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startCluster(configureNodes(t, "a1"))[0]
			for _, scopeName := range []string{"first", "second", "third"} {
				n.createScope(scopeName)
			}
			added := n.requireSuccess("ADD", "bookings", "counter", "1", "ID", "once").GetField("position").GetText()
			n = replaceCluster(n)
			startUntilReady(n)
			location := t.TempDir()
			n.extendArchive(location)
			directory, manifest := n.createBackup()

			n.requireSuccess("ADMIN", "table.create", `{"name": "quotes"}`)
			position := parsePosition(t, n.requireSuccess("PUT", "quotes", "k", "v").GetField("position").GetText())
			expected := n.requireSuccess("RANGE", "bookings", "", "")
			n.requireSuccess("ADMIN", "table.drop", `{"name": "quotes"}`)
			n.createScope("later")
			stopNodes(n) // The catalogs wait for the archiver in files.
			startUntilReady(n)
			n.extendArchive(location)

			verification, err := backup.Verify(t.Context(), directory, location, nil)
			require.NoError(t, err)
			require.Empty(t, verification.Archive.CatalogGaps)
			restored := configureNodes(t, "y1")[0]
			target := restored.getTarget()
			target.Point = backup.Point{Archive: location, Position: &position}
			result, err := backup.Restore(t.Context(), directory, target)
			require.NoError(t, err)
			require.Empty(t, result.ListWarnings())
			require.Equal(t, manifest.State.Scopes, result.State.Scopes)
			require.Subset(t, result.State.Losses, manifest.State.Losses)
			startUntilReady(restored)
			require.Equal(t, expected, restored.requireSuccess("RANGE", "bookings", "", ""))
			require.Equal(t, "v", restored.requireSuccess("GET", "quotes", "k").GetField("value").GetText())
			require.Equal(t, added,
				restored.requireSuccess("ADD", "bookings", "counter", "1", "ID", "once").GetField("position").GetText())
		})
	}
}
