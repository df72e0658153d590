package node_test

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/cli/jsonl"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/node/backup"
	"github.com/tervola/quorate/internal/node/datadir"
)

const (
	waitingScope = "ALL CLUSTER ABORT ON (timeout=60s)"
	// waitingMajority is for a write that depends on one under waitingScope, and must wait as long.
	waitingMajority = "MAJORITY CLUSTER ABORT ON (timeout=60s)"
)

// suspendingCluster has one stopped node, so a write under waitingScope is suspended until that node starts.
type suspendingCluster struct {
	t                        *testing.T
	nodes                    []*testNode
	leader, replica, stopped *testNode
}

func startSuspendingCluster(nodes []*testNode) *suspendingCluster {
	c := &suspendingCluster{t: nodes[0].t, nodes: nodes}
	for _, n := range nodes {
		n.options.Control.Lease = 3 * time.Second // A failover would abort the suspended writes.
	}
	c.leader, c.replica = findRoles(startCluster(nodes))
	c.stopped = nodes[slices.IndexFunc(nodes, func(n *testNode) bool { return n != c.leader && n != c.replica })]
	c.leader.requireSuccess("PUT", "bookings", "k", "1", "SCOPE", "all")
	stopNodes(c.stopped)
	return c
}

// startCommand returns a channel that receives the reply, or the zero value if the connection fails.
func (n *testNode) startCommand(arguments ...string) <-chan resp.Value {
	replies := make(chan resp.Value, 1)
	go func() {
		reply, _ := n.tryCommandWithin(time.Minute+testTimeout, arguments...) // It must outlast waitingScope.
		replies <- reply
	}()
	return replies
}

func (n *testNode) getOutcomeState(id string) string {
	n.t.Helper()
	return n.requireSuccess("OUTCOME", id).GetField("state").GetText()
}

// suspendWrite returns once the replica has applied the log beyond the write, and so holds its intent.
func (c *suspendingCluster) suspendWrite(id, scope string, operations ...string) (string, <-chan resp.Value) {
	replies := c.leader.startCommand(slices.Concat([]string{"TXN", "ID", id, "SCOPE", scope}, operations)...)
	require.Eventually(c.t, func() bool { return c.leader.getOutcomeState(id) == "pending" }, testTimeout, pollInterval)
	position := c.leader.requireSuccess("OUTCOME", id).GetField("position").GetText()
	c.waitForApply()
	return position, replies
}

// waitForApply returns the position of a new write once the replica has applied it.
func (c *suspendingCluster) waitForApply() string {
	scope := "ALL (" + c.replica.member.Group + ") ON visible"
	return c.leader.requireSuccess("PUT", "bookings", "applied", "v", "SCOPE", scope).GetField("position").GetText()
}

func requireReceipt(t *testing.T, position string, replies <-chan resp.Value) {
	t.Helper()
	reply := <-replies
	require.Equal(t, position, reply.GetField("position").GetText(), reply.GetText())
}

func restoreSingleNode(t *testing.T, directory string) *testNode {
	return restoreToPoint(t, directory, backup.Point{})
}

// isListedAsLost reports whether a record of LOSSES includes position.
func (n *testNode) isListedAsLost(position string) bool {
	parsed := parsePosition(n.t, position)
	return slices.ContainsFunc(n.requireSuccess("LOSSES").Elements, func(loss resp.Value) bool {
		getInteger := func(name string) uint64 { return uint64(loss.GetField(name).Integer) }
		isBeyond := getInteger("last_index") != 0 && getInteger("last_index") < parsed.Index
		return getInteger("epoch") == parsed.Epoch && getInteger("after_index") < parsed.Index && !isBeyond
	})
}

func (n *testNode) requireLost(position string) {
	n.t.Helper()
	require.Regexp(n.t, "^LOST", n.runCommand("GET", "bookings", "k", "AFTER", position).GetText())
	require.Regexp(n.t, "^LOST", n.runCommand("RANGE", "bookings", "", "", "AFTER", position).GetText())
	require.Regexp(n.t, "^LOST", n.runCommand("AWAIT", position).GetText())
}

func (n *testNode) requireSurviving(positions ...string) {
	n.t.Helper()
	for _, position := range positions {
		n.requireSuccess("AWAIT", position)
		n.requireSuccess("GET", "bookings", "k", "AFTER", position)
	}
}

func TestRestoreReportsSuspendedWritesAsLost(t *testing.T) {
	t.Parallel()
	c := startSuspendingCluster(configureNodes(t, "a1", "b1", "c1"))
	resumed, replies := c.suspendWrite("resumed", waitingScope, "PUT", "bookings", "resumed", "v")
	startNodes(c.stopped)
	requireReceipt(t, resumed, replies)
	stopNodes(c.stopped)
	aborted, replies := c.suspendWrite("aborted", waitingScope, "PUT", "bookings", "aborted", "v")
	c.leader.requireSuccess("CANCEL", "aborted")
	require.Regexp(t, "^ABORTED", (<-replies).GetText())

	first, firstReplies := c.suspendWrite("first", waitingScope, "PUT", "bookings", "k", "5")
	between := c.waitForApply()
	dependent, dependentReplies := c.suspendWrite("dependent", waitingMajority, "ADD", "bookings", "k", "1")
	later := c.waitForApply()
	directory, _ := c.replica.createBackup()
	startNodes(c.stopped)
	requireReceipt(t, first, firstReplies)
	requireReceipt(t, dependent, dependentReplies)
	stopNodes(c.nodes...)

	// The second round restores a backup of the restored cluster.
	var n *testNode
	for range 2 {
		n = restoreSingleNode(t, directory)
		for id, position := range map[string]string{"first": first, "dependent": dependent} {
			n.requireLost(position)
			require.True(t, n.isListedAsLost(position))
			require.Equal(t, "not_found", n.getOutcomeState(id))
		}
		require.Equal(t, "1", n.requireSuccess("GET", "bookings", "k").GetField("value").GetText())
		n.requireSurviving(resumed, between, later)
		require.Regexp(t, "^ABORTED", n.runCommand("AWAIT", aborted).GetText())
		require.False(t, slices.ContainsFunc([]string{resumed, aborted, between, later}, n.isListedAsLost))
		directory, _ = n.createBackup()
	}
	n.requireSuccess("ADD", "bookings", "k", "1", "ID", "dependent")
	require.Equal(t, "2", n.requireSuccess("GET", "bookings", "k").GetField("value").GetText())
	n.requireLost(dependent)
}

// testdata/formats/write-suspended-archive.sh describes the archive.
func TestSuspendedWriteOfArchivedBackupIsLost(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	archive, err := zip.OpenReader(filepath.Join(archiveDirectory, "suspended", "0.2.0.zip"))
	require.NoError(t, err)
	require.NoError(t, errors.Join(os.CopyFS(directory, archive), archive.Close()))
	var positions struct{ Resumed, Suspended, Later string }
	data, err := os.ReadFile(filepath.Join(directory, "positions.json"))
	require.NoError(t, errors.Join(err, json.Unmarshal(data, &positions)))

	upgraded, recovered := configureNodes(t, "a1")[0], configureNodes(t, "x1")[0]
	upgraded.options.DataDirectory = filepath.Join(directory, "restored")
	recovery, err := backup.OpenRecovery([]string{upgraded.options.DataDirectory})
	require.NoError(t, err)
	require.NoError(t, errors.Join(recovery.CreateCluster(t.Context(), recovered.getTarget()), recovery.Close()))
	startNodes(upgraded, recovered)
	upgraded.waitForMetric("quorate_ready", 1)
	recovered.waitForMetric("quorate_ready", 1)
	upgraded.requireLost(positions.Suspended)
	upgraded.requireSurviving(positions.Resumed, positions.Later)

	upgradedBackup, _ := upgraded.createBackup()
	for _, n := range []*testNode{
		restoreSingleNode(t, filepath.Join(directory, "backup")),
		restoreSingleNode(t, filepath.Join(directory, "backup-of-restored")),
		restoreSingleNode(t, upgradedBackup),
		recovered,
	} {
		n.requireLost(positions.Suspended)
		n.requireSurviving(positions.Resumed, positions.Later)
		require.True(t, n.isListedAsLost(positions.Suspended))
		require.False(t, n.isListedAsLost(positions.Resumed) || n.isListedAsLost(positions.Later))
	}
}

func TestRecoveryFollowsTheDecisionOnASuspendedWrite(t *testing.T) {
	t.Parallel()
	c := startSuspendingCluster(configureNodes(t, "a1", "b1", "c1"))
	aborted, _ := c.suspendWrite("aborted", waitingScope, "PUT", "bookings", "aborted", "v")
	c.leader.requireSuccess("CANCEL", "aborted")
	first, _ := c.suspendWrite("first", waitingScope, "PUT", "bookings", "k", "5")
	dependent, _ := c.suspendWrite("dependent", waitingMajority, "ADD", "bookings", "k", "1")
	stopNodes(c.replica)

	recovery, err := backup.OpenRecovery([]string{c.replica.options.DataDirectory})
	require.NoError(t, err)
	n := configureNodes(t, "x1")[0]
	require.NoError(t, errors.Join(recovery.CreateCluster(t.Context(), n.getTarget()), recovery.Close()))
	startNodes(n, c.replica)
	n.waitForMetric("quorate_ready", 1)
	directory, _ := n.createBackup()
	for _, n := range []*testNode{n, restoreSingleNode(t, directory)} {
		n.requireSurviving(first, dependent)
		require.Equal(t, "6", n.requireSuccess("GET", "bookings", "k").GetField("value").GetText())
		require.Equal(t, "committed", n.getOutcomeState("first"))
		require.Regexp(t, "^ABORTED", n.runCommand("AWAIT", aborted).GetText())
		require.False(t, slices.ContainsFunc([]string{aborted, first, dependent}, n.isListedAsLost))
	}
}

// requireWaitingReads starts local reads of the key "k" on the replica, resumes the suspended write at position, and
// requires the reads to return it.
func (c *suspendingCluster) requireWaitingReads(position string, writeReplies <-chan resp.Value) {
	applied := c.waitForApply()
	gets := []<-chan resp.Value{
		c.replica.startCommand("GET", "bookings", "k", "STALE", "60000"),
		c.replica.startCommand("GET", "bookings", "k", "AFTER", position),
		c.replica.startCommand("GET", "bookings", "k", "AFTER", applied),
	}
	ranges := []<-chan resp.Value{
		c.replica.startCommand("RANGE", "bookings", "k", "ka", "STALE", "60000"),
		c.replica.startCommand("RANGE", "bookings", "j", "ka", "REVERSE", "AFTER", applied),
	}
	otherKeys := c.replica.requireSuccess("RANGE", "bookings", "a", "k", "AFTER", applied)
	require.Len(c.t, otherKeys.GetField("rows").Elements, 1)
	c.waitForApply()
	startNodes(c.stopped)
	requireReceipt(c.t, position, writeReplies)
	for _, replies := range gets {
		require.Equal(c.t, position, (<-replies).GetField("version").GetText())
	}
	for _, replies := range ranges {
		rows := (<-replies).GetField("rows").Elements
		require.Len(c.t, rows, 1)
		require.Equal(c.t, position, rows[0].Elements[2].GetText())
	}
}

func (c *suspendingCluster) requireIdenticalReplicas() {
	verification, err := c.leader.connectClient().VerifyReplicas(c.t.Context(), nil)
	require.NoError(c.t, err)
	require.Equal(c.t, api.VerifyIdentical, verification.Result)
}

func TestRebuiltOrRepairedReplicaKeepsSuspendedWrite(t *testing.T) {
	t.Parallel()
	emptyDisk := func(n *testNode) { require.NoError(n.t, os.RemoveAll(n.options.DataDirectory)) }
	damageStore := func(n *testNode) {
		truncateFiles(n.t, filepath.Join(datadir.GetStorePath(n.options.DataDirectory), "data", "*.sst"), 10)
	}
	for name, test := range map[string]struct {
		damage                  func(*testNode)
		isLogTrimmed, isRebuilt bool
	}{
		"restart":                    {func(*testNode) {}, true, false},
		"empty disk":                 {emptyDisk, true, true},
		"damaged store, trimmed log": {damageStore, true, true},
		"damaged store, whole log":   {damageStore, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := configureNodes(t, "a1", "b1", "c1", "d1", "e1")
			for _, n := range nodes {
				n.options.Engine.Replication.RetainBytes, n.options.Engine.Replication.MaxRetainBytes = 300<<10, 300<<10
				n.options.Store.FlushInterval = 200 * time.Millisecond
			}
			c := startSuspendingCluster(nodes)
			position, replies := c.suspendWrite("waiting", waitingScope, "PUT", "bookings", "k", "5")
			if test.isLogTrimmed {
				c.leader.writeRows(0, 4*rowCount, "majority")
				waitUntilTrimmed(c.leader)
				waitUntilTrimmed(c.replica)
			}
			stopNodes(c.replica)
			test.damage(c.replica)
			startNodes(c.replica)
			c.replica.waitForMetric("quorate_ready", 1)
			require.Equal(t, test.isRebuilt, c.replica.getMetric(`quorate_events_total{event="rebuild_installed"}`) > 0)
			c.requireWaitingReads(position, replies)
			c.requireIdenticalReplicas()
		})
	}
}

func TestExportAndVerifyWithSuspendedWrite(t *testing.T) {
	t.Parallel()
	c := startSuspendingCluster(configureNodes(t, "a1", "b1", "c1"))
	position, replies := c.suspendWrite("waiting", waitingScope, "PUT", "bookings", "k", "5")
	var output bytes.Buffer
	connection, result := c.replica.connectClient(), make(chan error, 1)
	go func() {
		options := jsonl.ExportOptions{Read: client.ReadOptions{MaxStaleness: time.Minute}, Progress: io.Discard}
		_, err := jsonl.Export(t.Context(), connection, &output, options)
		result <- err
	}()
	c.waitForApply()
	startNodes(c.stopped)
	c.requireIdenticalReplicas() // Its position may precede the copy or follow it.
	requireReceipt(t, position, replies)
	require.NoError(t, <-result)
	require.Contains(t, output.String(), `"version":"`+position+`"`)
	c.requireIdenticalReplicas()
}

func TestFeedHasResumedWriteOnceAndNoAbortedOne(t *testing.T) {
	t.Parallel()
	c := startSuspendingCluster(configureNodes(t, "a1", "b1", "c1"))
	cursor := parsePosition(t, c.waitForApply())
	readVersions := func() (versions []string) {
		page, err := c.replica.connectClient().GetChanges(t.Context(), client.ChangesQuery{After: cursor})
		require.NoError(t, err)
		cursor = page.Next
		for _, change := range page.Changes {
			if change.Key == "k" {
				versions = append(versions, change.Version.String())
			}
		}
		return versions
	}
	first, firstReplies := c.suspendWrite("first", waitingScope, "PUT", "bookings", "k", "5")
	c.suspendWrite("aborted", waitingScope, "PUT", "bookings", "k", "6")
	last, lastReplies := c.suspendWrite("last", "majority", "PUT", "bookings", "k", "7")
	c.leader.requireSuccess("CANCEL", "aborted")
	require.Empty(t, readVersions())
	startNodes(c.stopped)
	requireReceipt(t, first, firstReplies)
	requireReceipt(t, last, lastReplies)
	c.waitForApply()
	require.Equal(t, []string{first, last}, readVersions())
	require.Equal(t, first, c.leader.requireSuccess("OUTCOME", "first").GetField("position").GetText())
}

func TestExpiryAndTableDropWithSuspendedWrite(t *testing.T) {
	t.Parallel()
	c := startSuspendingCluster(configureNodes(t, "a1", "b1", "c1"))
	isAbsent := func(table, key string) bool {
		return c.leader.requireSuccess("GET", table, key).GetField("value").Type == resp.TypeNull
	}
	c.leader.requireSuccess("ADMIN", api.AdminTableCreate, `{"name": "dropped"}`)
	c.leader.requireSuccess("PUT", "bookings", "k", "1", "TTL", "2")
	position, replies := c.suspendWrite("waiting", waitingScope,
		"PUT", "bookings", "k", "renewed", "PUT", "bookings", "overdue", "v", "TTL", "1", "PUT", "dropped", "k", "v")
	c.leader.requireSuccess("ADMIN", api.AdminTableDrop, `{"name": "dropped"}`)
	c.leader.requireSuccess("ADMIN", api.AdminTableCreate, `{"name": "dropped"}`)
	// The scan that deletes this row passes the expiry times of the other two.
	c.leader.requireSuccess("PUT", "bookings", "last", "v", "TTL", "2")
	require.Eventually(t, func() bool { return isAbsent("bookings", "last") }, testTimeout, pollInterval)

	startNodes(c.stopped)
	requireReceipt(t, position, replies)
	require.Eventually(t, func() bool { return isAbsent("bookings", "overdue") }, testTimeout, pollInterval)
	require.Equal(t, "renewed", c.leader.requireSuccess("GET", "bookings", "k").GetField("value").GetText())
	require.True(t, isAbsent("dropped", "k"))
	c.requireIdenticalReplicas()
}

func TestLossesOfARestoreOmitTheCommittedWritesBetweenSuspendedOnes(t *testing.T) {
	t.Parallel()
	c, location := startSuspendingCluster(configureNodes(t, "a1", "b1", "c1")), t.TempDir()
	earlyDirectory, _ := c.replica.createBackup()
	ids := []string{"first", "second", "third"}
	var suspended, committed, cancelled []string
	for _, id := range ids {
		position, _ := c.suspendWrite(id, waitingScope, "PUT", "bookings", id, "v")
		suspended, committed = append(suspended, position), append(committed, c.waitForApply())
		position, replies := c.suspendWrite("cancelled-"+id, waitingScope, "PUT", "bookings", "cancelled-"+id, "v")
		c.leader.requireSuccess("CANCEL", "cancelled-"+id)
		<-replies
		cancelled = append(cancelled, position)
	}
	c.waitForApply()
	directory, _ := c.replica.createBackup()
	c.replica.extendArchive(location)
	for _, id := range ids {
		c.leader.requireSuccess("CANCEL", id)
	}
	stopNodes(c.leader, c.replica)
	for _, n := range []*testNode{
		restoreSingleNode(t, directory), restoreToPoint(t, earlyDirectory, backup.Point{Archive: location}),
	} {
		n.requireSurviving(committed...)
		for i := range ids {
			n.requireLost(suspended[i])
			require.True(t, n.isListedAsLost(suspended[i]))
			require.False(t, n.isListedAsLost(committed[i]))
			require.False(t, n.isListedAsLost(cancelled[i]))
		}
	}
}
