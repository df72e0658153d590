package node_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/loopback/loopbacktest"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/node/backup"
	"github.com/tervola/quorate/internal/node/datadir"
	"github.com/tervola/quorate/internal/router"
	"github.com/tervola/quorate/internal/storage/kvstore"
	"github.com/tervola/quorate/internal/storage/wal"
)

// orphanCount rows, after the first rowCount, are acknowledged by the leader alone.
const orphanCount = 4

// fencedLease lets the orphans be written within one lease, and the sweep's parallel clusters keep their leaders, also on
// a slow machine.
const fencedLease = 3 * time.Second

const (
	scrubPasses = `quorate_scrub_passes_total{result="ok"}`
	repairs     = `quorate_events_total{event="disk_repaired"}`
)

// fencedNames has enough nodes to elect a leader after all have restarted but one.
var fencedNames = []string{"a1", "a2", "b1", "b2", "c1", "w1"}

// fencedImage holds the directories of a stopped cluster whose fence awaits holder.
type fencedImage struct {
	directories map[string]string
	holder      string
	// positions belongs to the rows that only holder has.
	positions []api.Position
}

func copyDirectory(t *testing.T, source string) string {
	target := t.TempDir()
	require.NoError(t, os.CopyFS(target, os.DirFS(source)))
	return target
}

func waitUntilTrimmed(n *testNode) {
	require.Eventually(n.t, func() bool {
		_, err := os.Stat(filepath.Join(datadir.GetLogPath(n.options.DataDirectory), "000000000001.log"))
		return os.IsNotExist(err)
	}, testTimeout, pollInterval)
}

// startRouter returns a router of seed's cluster, which supports the commands of a testNode and stopNodes.
func startRouter(seed *testNode) *testNode {
	ctx, cancel := context.WithCancel(context.Background())
	r, result := &testNode{t: seed.t, cancel: cancel}, make(chan error, 1)
	r.member.ClientAddress, r.member.HTTPAddress = loopbacktest.ReserveAddress(r.t), loopbacktest.ReserveAddress(r.t)
	r.result = result
	options := router.Options{
		ListenAddress: r.member.ClientAddress, HTTPAddress: r.member.HTTPAddress,
		NodeAddresses: []string{seed.member.ClientAddress}, Logger: seed.options.Logger,
	}
	go func() { result <- router.Run(ctx, options) }()
	r.t.Cleanup(func() { stopNodes(r) })
	require.Eventually(r.t, func() bool {
		status, _ := r.fetchPage("/readyz")
		return status == http.StatusOK
	}, testTimeout, pollInterval)
	return r
}

// createFencedImage gives the holder a store with tables and blob files, and a trimmed log of several segments.
func createFencedImage(t *testing.T) *fencedImage {
	nodes := configureNodes(t, fencedNames...)
	for _, n := range nodes {
		n.options.Control.Lease = fencedLease
		n.options.Control.TrustClocks = true // Otherwise a leader without a majority accepts no write.
		n.options.Engine.Replication.RetainBytes, n.options.Engine.Replication.MaxRetainBytes = 300<<10, 300<<10
		n.options.Store.FlushInterval = 200 * time.Millisecond
	}
	leader, _ := findRoles(startCluster(nodes))
	others := slices.DeleteFunc(slices.Clone(nodes), func(n *testNode) bool { return n == leader })
	leader.writeRows(0, rowCount, "all")
	waitUntilTrimmed(leader)
	writer := startRouter(leader) // The leader's own gateway would wait for a mirror.
	require.Eventually(t, func() bool {
		writer.writeRows(0, 1, "async")
		return leader.getMetric("quorate_grants") > 1
	}, testTimeout, pollInterval)
	witness := nodes[len(nodes)-1] // It is the second clock.
	stopNodes(slices.DeleteFunc(slices.Clone(others), func(n *testNode) bool { return n == witness })...)
	image := &fencedImage{directories: map[string]string{}, holder: leader.member.Name}
	for index := rowCount; index < rowCount+orphanCount; index++ {
		position, err := api.ParsePosition(writer.writeRows(index, index+1, "async"))
		require.NoError(t, err)
		image.positions = append(image.positions, position)
	}
	stopNodes(writer, leader, witness)
	startNodes(others...)
	others[0].waitForMetric("quorate_fences", 1)
	stopNodes(others...)
	for _, n := range nodes {
		image.directories[n.member.Name] = n.options.DataDirectory
	}
	return image
}

// fencedCluster runs on a copy of a fencedImage.
type fencedCluster struct {
	*fencedImage
	t                *testing.T
	holder, survivor *testNode
}

// startSurvivors starts all nodes but the holder.
func (image *fencedImage) startSurvivors(t *testing.T) *fencedCluster {
	c := &fencedCluster{fencedImage: image, t: t}
	// The directories must outlive the nodes, and cleanups run in reverse order.
	directories := map[string]string{}
	for name, directory := range image.directories {
		directories[name] = copyDirectory(t, directory)
	}
	for _, n := range configureNodes(t, fencedNames...) {
		n.options.DataDirectory, n.options.Control.Lease = directories[n.member.Name], fencedLease
		if n.member.Name == image.holder {
			n.options.ScrubPause = 200 * time.Millisecond // The other nodes have no damage, and scrub once at their start.
			c.holder = n
			continue
		}
		if n.member.Role.HasData() {
			c.survivor = n
		}
		startNodes(n)
	}
	return c
}

func (c *fencedCluster) waitForStatus(isExpected func(client.Status) bool) (status client.Status) {
	c.t.Helper()
	connection := c.survivor.connectClient()
	require.Eventually(c.t, func() bool {
		var err error
		status, err = connection.GetStatus(c.t.Context())
		return err == nil && status.Leader != "" && isExpected(status)
	}, testTimeout, pollInterval)
	return status
}

func isUnfenced(status client.Status) bool { return len(status.Fences) == 0 }

// hasRow repeats only a refusal with reason=no_leader, which a stall of the machine can cause at any time.
func (c *fencedCluster) hasRow(index int) bool {
	key, value := formatRow(index)
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(pollInterval) {
		reply := c.survivor.runCommand("GET", "bookings", key)
		if reply.Type != resp.TypeError {
			return reply.GetField("value").GetText() == value
		}
		require.Regexp(c.t, `^REFUSED .*reason=no_leader`, reply.GetText())
		require.True(c.t, time.Now().Before(deadline), reply.GetText())
	}
}

func (c *fencedCluster) requireMerge() {
	c.t.Helper()
	c.waitForStatus(isUnfenced)
	require.Zero(c.t, c.survivor.getMetric("quorate_losses"))
	for index := rowCount - 1; index < rowCount+orphanCount; index++ {
		require.True(c.t, c.hasRow(index), "row %d", index)
	}
}

// waitForHolder returns once the holder has caught up and has either lifted the fence or failed to.
func (c *fencedCluster) waitForHolder() (isAwaited bool) {
	c.holder.waitForMetric(scrubPasses, 1)
	c.holder.waitForMetric("quorate_ready", 1)
	c.holder.waitForMetric(scrubPasses, c.holder.getMetric(scrubPasses)+1)
	status := c.waitForStatus(func(status client.Status) bool {
		return isUnfenced(status) || strings.Contains(status.Fences[0].Action, "does not provably hold")
	})
	return !isUnfenced(status)
}

// declareHolderLost returns the number of lost rows, after checking that the loss record names exactly those.
func (c *fencedCluster) declareHolderLost() (lostCount int) {
	connection := c.survivor.connectClient()
	_, err := connection.DeclareLost(c.t.Context(), c.holder.member.Name)
	require.NoError(c.t, err)
	c.waitForStatus(isUnfenced)
	for offset, position := range c.positions {
		_, err := connection.Await(c.t.Context(), position, "")
		if c.hasRow(rowCount + offset) {
			require.NoError(c.t, err)
			continue
		}
		require.ErrorIs(c.t, err, client.ErrLost)
		lostCount++
	}
	return lostCount
}

func waitUntilReleased(n *testNode) {
	require.Eventually(n.t, func() bool {
		paths, _ := filepath.Glob(n.options.DataDirectory + "/rejected-*")
		return len(paths) == 0
	}, testTimeout, pollInterval, "the set-aside files must be deleted")
}

// damageFile avoids the zeros at the end of a preallocated file.
func damageFile(t *testing.T, random *rand.Rand, fault, path string) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	offset := random.IntN(max(len(strings.TrimRight(string(data), "\x00")), 1))
	switch fault {
	case "delete":
		err = os.Remove(path)
	case "truncate":
		err = os.Truncate(path, int64(offset))
	default:
		for data[offset] == 0 && offset > 0 { // Padding is in no checksum.
			offset--
		}
		data[offset] ^= 1 << random.IntN(8)
		err = os.WriteFile(path, data, 0o600)
	}
	require.NoError(t, err)
}

// sweepFiles applies each fault to each of the holder's files that match pattern. Only the loss of bytes in
// one of onlyCopies may need an operator.
func sweepFiles(t *testing.T, image *fencedImage, pattern string, onlyCopies []string) {
	root := image.directories[image.holder]
	paths, err := filepath.Glob(filepath.Join(root, pattern))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for pathOffset, path := range paths {
		info, err := os.Stat(path)
		require.NoError(t, err)
		for faultOffset, fault := range []string{"flip", "truncate", "delete"} {
			if info.Size() == 0 && fault != "delete" {
				continue
			}
			name := strings.TrimPrefix(path, root)
			t.Run(fmt.Sprint(fault, "_", filepath.Base(name)), func(t *testing.T) {
				t.Parallel()
				c := image.startSurvivors(t)
				random := rand.New(rand.NewPCG(uint64(pathOffset), uint64(faultOffset)))
				damageFile(t, random, fault, c.holder.options.DataDirectory+name)
				startNodes(c.holder)
				if slices.Contains(onlyCopies, path) && fault != "flip" && c.waitForHolder() {
					c.declareHolderLost()
					return
				}
				c.requireMerge()
				require.False(t, c.waitForHolder())
				waitUntilReleased(c.holder)
			})
		}
	}
}

// listUnappliedSegments returns the segments with frames that the store lacks: the tail, and sometimes its predecessor.
func listUnappliedSegments(t *testing.T, root string) []string {
	data, err := kvstore.Open(copyDirectory(t, datadir.GetStorePath(root)), kvstore.Options{})
	require.NoError(t, err)
	applied := data.GetApplied()
	require.NoError(t, data.Close())
	paths, err := filepath.Glob(datadir.GetLogPath(root) + "/*.log")
	require.NoError(t, err)
	return slices.DeleteFunc(paths, func(path string) bool {
		directory := t.TempDir()
		require.NoError(t, os.Link(path, filepath.Join(directory, filepath.Base(path))))
		inspection, err := wal.InspectLog(directory, wal.Options{})
		require.NoError(t, err)
		return len(inspection.Runs) == 0 || !applied.Less(inspection.Runs[0].GetLast())
	})
}

func TestOneDiskFaultAbandonsNoAcknowledgedWrite(t *testing.T) {
	image := createFencedImage(t)
	onlyCopies := listUnappliedSegments(t, image.directories[image.holder])
	for _, pattern := range []string{"current/origin", "current/control/*", "current/log/*", "current/store/data/*"} {
		sweepFiles(t, image, pattern, onlyCopies)
	}

	t.Run("orphan_log", func(t *testing.T) {
		t.Parallel()
		// Without its store, and with no cluster to join, the holder is left with an orphan log.
		converted := &fencedImage{directories: map[string]string{}, holder: image.holder, positions: image.positions}
		for name, directory := range image.directories {
			converted.directories[name] = copyDirectory(t, directory)
		}
		nodes := configureNodes(t, fencedNames...)
		holder := nodes[slices.IndexFunc(nodes, func(n *testNode) bool { return n.member.Name == image.holder })]
		holder.options.DataDirectory = converted.directories[image.holder]
		require.NoError(t, os.RemoveAll(datadir.GetStorePath(holder.options.DataDirectory)))
		startNodes(holder)
		holder.waitForMetric(repairs, 1)
		stopNodes(holder)
		orphanPaths, err := filepath.Glob(datadir.GetLogPath(holder.options.DataDirectory) + "/*.orphan")
		require.NoError(t, err)
		require.Len(t, orphanPaths, 1)
		sweepFiles(t, converted, "current/log/*.orphan", orphanPaths)
	})

	t.Run("disk_returns_after_a_start_without_it", func(t *testing.T) {
		t.Parallel()
		emptyDirectory := t.TempDir()
		c := image.startSurvivors(t)
		disk := c.holder.options.DataDirectory
		c.holder.options.DataDirectory = emptyDirectory
		startNodes(c.holder)
		require.True(t, c.waitForHolder())
		stopNodes(c.holder)
		c.holder.options.DataDirectory = disk
		startNodes(c.holder)
		c.requireMerge()
		waitUntilReleased(c.holder)
		require.Equal(t, -1.0, c.holder.getMetric(`quorate_events_total{event="rebuild_finished"}`),
			"the store must be kept")
	})

	t.Run("disk_returns_after_the_loss_record", func(t *testing.T) {
		t.Parallel()
		c := image.startSurvivors(t)
		c.waitForStatus(func(client.Status) bool { return true })
		require.Equal(t, orphanCount, c.declareHolderLost())
		startNodes(c.holder)
		c.holder.waitForMetric(`quorate_events_total{event="orphan_log_set_aside"}`, 1)
		requireKeptForOperator(c.holder, c.survivor, "log/*.orphan")
	})
}

// requireKeptForOperator checks that n keeps and reports set-aside files that match pattern, until they are deleted.
func requireKeptForOperator(n, gateway *testNode, pattern string) {
	t, connection := n.t, gateway.connectClient()
	hasWarning := func() bool {
		status, err := connection.GetStatus(t.Context())
		return err == nil && strings.Contains(strings.Join(status.Warnings, " "), "Node "+n.member.Name+" keeps")
	}
	stopNodes(n)
	startNodes(n)
	n.waitForMetric("quorate_ready", 1)
	n.waitForMetric("quorate_set_aside_bytes", 1)
	require.Eventually(t, hasWarning, testTimeout, pollInterval)
	paths, err := filepath.Glob(n.options.DataDirectory + "/rejected-*/" + pattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	require.NoError(t, os.RemoveAll(filepath.Dir(filepath.Dir(paths[0]))))
	isReleased := func() bool { return n.getMetric("quorate_set_aside_bytes") == 0 && !hasWarning() }
	require.Eventually(t, isReleased, testTimeout, pollInterval)
}

func TestDivergedNodeKeepsItsFilesAndRejoins(t *testing.T) {
	t.Parallel()
	nodes := startCluster(configureNodes(t, "a1", "b1", "c1"))
	leader, replica := findRoles(nodes)
	leader.writeRows(0, 10, "all")
	stopNodes(replica)
	successor := nodes[slices.IndexFunc(nodes, func(n *testNode) bool { return n != leader && n != replica })]
	_, err := leader.connectClient().SwitchLeader(t.Context(), successor.member.Name)
	require.NoError(t, err)
	log, err := wal.Open(datadir.GetLogPath(replica.options.DataDirectory), wal.Options{})
	require.NoError(t, err)
	state, err := log.LoadState(math.MaxUint64)
	require.NoError(t, err)
	var frames []logentry.Frame
	for index := state.Last.Index + 1; index < state.Last.Index+1000; index++ {
		header := logentry.Header{Epoch: state.Last.Epoch, FirstIndex: index, CommitIndex: index - 1}
		frames = append(frames, logentry.EncodeFrame(header, []*logentry.Entry{{}}, logentry.CompressionNone))
	}
	require.NoError(t, log.Append(frames))
	require.NoError(t, log.Close())
	leader.writeRows(10, 11, "majority")
	startNodes(replica)
	replica.waitForMetric(`quorate_events_total{event="history_diverged"}`, 1)
	leader.waitForMetric("quorate_losses", 1)
	status, err := leader.connectClient().GetStatus(t.Context())
	require.NoError(t, err)
	require.Contains(t, strings.Join(status.Warnings, " "), fmt.Sprintf("writes of epoch %d above", state.Last.Epoch))
	requireKeptForOperator(replica, leader, "log/*.log")
	require.EqualValues(t, 1, leader.getMetric("quorate_losses"))
}

// A single node cannot start a new incarnation, since no other member could admit it.
func TestRecoveryReadsSetAsideControlFiles(t *testing.T) {
	for _, name := range []string{"raft.0", "raft.1", "stamp.0", "stamp.1"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startCluster(configureNodes(t, "a1"))[0]
			last, err := api.ParsePosition(n.writeRows(0, 10, "all"))
			require.NoError(t, err)
			stopNodes(n)
			require.NoError(t, os.Remove(filepath.Join(datadir.GetControlPath(n.options.DataDirectory), name)))
			startNodes(n)
			n.waitForMetric(repairs, 1)
			stopNodes(n)
			recovery, err := backup.OpenRecovery([]string{n.options.DataDirectory})
			require.NoError(t, err)
			require.False(t, recovery.Position.Less(last), "%v", recovery.Position)
			require.True(t, recovery.State.History.Contains(recovery.Position))
			require.NoError(t, recovery.Close())
		})
	}
}

func TestScrubberRepairsARunningNode(t *testing.T) {
	for name, test := range map[string]struct {
		pattern string
		offset  int
	}{
		"control_file": {"control/raft.*", 30},
		"old_segment":  {"log/000000000001.log", 3*4096 + 20},
		"table":        {"store/data/*.sst", 30},
		"value_file":   {"store/data/*.values", 30},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := configureNodes(t, "a1")
			n := nodes[0]
			n.options.ScrubPause = 100 * time.Millisecond
			n.options.Store.FlushInterval = pollInterval
			startCluster(nodes)[0].writeRows(0, rowCount, "all")
			n.waitForMetric(scrubPasses, n.getMetric(scrubPasses)+2)
			require.Zero(t, n.getMetric("quorate_scrub_damage_total"))

			// A compaction may replace a damaged file before the scrubber reads it.
			require.Eventually(t, func() bool {
				paths, _ := filepath.Glob(filepath.Join(n.options.DataDirectory, "current", test.pattern))
				for _, path := range paths {
					overwriteBytes(path, test.offset)
				}
				return n.getMetric("quorate_scrub_damage_total") > 0 || n.getMetric(repairs) > 0
			}, testTimeout, 500*time.Millisecond)
			n.waitForMetric(scrubPasses, n.getMetric(scrubPasses)+2)
			n.waitForMetric("quorate_ready", 1)
			require.Equal(t, 1.0, n.getMetric("quorate_incarnation"))
			for index := range rowCount {
				key, value := formatRow(index)
				require.Equal(t, value, n.requireSuccess("GET", "bookings", key).GetField("value").GetText())
			}
		})
	}
}

// overwriteBytes changes a file in place, as a failing disk would. It ignores a file that has been deleted.
func overwriteBytes(path string, offset int) {
	if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
		_, _ = file.WriteAt([]byte("damage"), int64(offset))
		_ = file.Close()
	}
}
