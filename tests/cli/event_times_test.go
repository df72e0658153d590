package cli_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

// These tests bound each event's time by moments that the test has observed before and after it, so a slow machine only
// widens the bounds.

const (
	// clockTolerance exceeds the error of the cluster's time on a leader, whose readings are younger than its lease of 1 s.
	clockTolerance = 1200 * time.Millisecond
	// faultDuration separates the bounds of an outage's start from those of its end.
	faultDuration = 3 * clockTolerance
)

// observedInterval holds the earliest and the latest possible time of an event.
type observedInterval struct{ earliest, latest time.Time }

func (i observedInterval) containsMillis(unixMillis int64) bool {
	at := time.UnixMilli(unixMillis)
	return at.After(i.earliest.Add(-clockTolerance)) && at.Before(i.latest.Add(clockTolerance))
}

// commitWrite returns the interval of a write that has succeeded.
func commitWrite(t *testing.T, database *client.Client) (write observedInterval) {
	waitUntil(t, func() bool {
		write.earliest = time.Now()
		_, err := database.Commit(t.Context(), client.WriteOptions{Scope: "majority"}, client.Add("sailings", "counter", 1))
		return err == nil
	})
	write.latest = time.Now()
	return write
}

// waitForEvent returns the last event or outage of the history that isExpected accepts.
func waitForEvent(t *testing.T, database *client.Client, isExpected func(client.ClusterEvent) bool) (found client.ClusterEvent) {
	t.Helper()
	var history client.History
	defer func() {
		if t.Failed() {
			t.Logf("at %d, outages: %+v\nevents: %+v", time.Now().UnixMilli(), history.Outages, history.Events)
		}
	}()
	waitUntil(t, func() bool {
		history, _ = database.GetHistory(t.Context(), "")
		for _, event := range slices.Concat(history.Events, history.Outages) {
			if isExpected(event) {
				found = event
			}
		}
		return found.ID != ""
	})
	return found
}

func waitForMessage(t *testing.T, database *client.Client, text string, expected observedInterval) client.ClusterEvent {
	t.Helper()
	return waitForEvent(t, database, func(event client.ClusterEvent) bool {
		if expected.latest.IsZero() {
			return strings.Contains(event.Message, text) && observedInterval{expected.earliest, time.Now()}.containsMillis(event.UnixMillis)
		}
		return strings.Contains(event.Message, text) && expected.containsMillis(event.UnixMillis)
	})
}

// requireOutage stops all writes with inject, calls during, and requires every node to list one interval until repair.
func (c *testCluster) requireOutage(inject, during, repair func()) {
	var start, end observedInterval
	start.earliest = commitWrite(c.t, c.database).earliest
	inject()
	start.latest = time.Now()
	during()
	time.Sleep(time.Until(start.latest.Add(faultDuration)))
	end.earliest = time.Now()
	repair()
	end.latest = commitWrite(c.t, c.database).latest
	for _, address := range c.addresses {
		waitForEvent(c.t, newClient(c.t, client.Options{Addresses: []string{address}}), func(event client.ClusterEvent) bool {
			return event.Kind == "outage" && start.containsMillis(event.UnixMillis) && end.containsMillis(event.EndUnixMillis)
		})
	}
	assert.Contains(c.t, c.runCommand("status", "--json"), "No write could commit for")
}

func TestSplitWithoutAMajorityIsOneOutage(t *testing.T) {
	c := startCluster(t)
	replica := newClient(t, client.Options{Addresses: c.addresses[2:]})
	c.requireOutage(func() {
		c.injectFault("partition", "a1")
		c.injectFault("pause", "a2")
	}, func() {
		waitForEvent(t, replica, func(event client.ClusterEvent) bool { return event.IsOngoing })
	}, func() {
		c.injectFault("heal")
		c.injectFault("resume", "a2")
	})
}

func TestCrashOfAllNodesIsOneOutageDespiteAWrongClock(t *testing.T) {
	c := startCluster(t)
	var restartedAt time.Time
	c.requireOutage(func() { c.injectFault("kill", "a1", "a2", "a3") }, func() { c.injectFault("clock-behind", "a2", "1h") }, func() {
		restartedAt = time.Now()
		c.injectFault("start", "a1", "a2", "a3")
	})
	for _, name := range []string{"a1", "a2", "a3"} {
		assert.True(t, waitForMessage(t, c.database, name+" has started again", observedInterval{earliest: restartedAt}).IsRecovery)
	}
	history, err := c.database.GetHistory(t.Context(), "")
	require.NoError(t, err)
	for _, event := range slices.Concat(history.Events, history.Outages) {
		assert.WithinDuration(t, restartedAt, time.UnixMilli(event.UnixMillis), 30*time.Minute, event.Message)
	}
}

func TestPausedLeaderAddsNoOutageWhenItResumes(t *testing.T) {
	c := startCluster(t)
	former := newClient(t, client.Options{Addresses: c.addresses[:1]})
	others := newClient(t, client.Options{Addresses: c.addresses[1:]})
	waitForMessage(t, former, "is the leader of epoch", observedInterval{})
	c.injectFault("pause", "a1")
	var writes []observedInterval
	for len(writes) == 0 || time.Since(writes[0].latest) < faultDuration {
		writes = append(writes, commitWrite(t, others))
	}
	resumedAt := time.Now()
	c.injectFault("resume", "a1")
	waitForMessage(t, former, "a1 answers again", observedInterval{earliest: resumedAt})
	// The former leader has now exchanged its records, and no outage may contain a write.
	history, err := former.GetHistory(t.Context(), "")
	require.NoError(t, err)
	for _, outage := range history.Outages {
		start, end := time.UnixMilli(outage.UnixMillis), time.UnixMilli(outage.EndUnixMillis)
		assert.False(t, slices.ContainsFunc(writes, func(write observedInterval) bool {
			return write.earliest.After(start.Add(clockTolerance)) && write.latest.Before(end.Add(-clockTolerance))
		}), "%+v", outage)
	}
	waitUntil(t, func() bool {
		history, _ = former.GetHistory(t.Context(), "")
		return len(history.Outages) > 0 && !history.Outages[len(history.Outages)-1].IsOngoing
	})
}

func TestMembersThatStayDownAndHandoversAreExplained(t *testing.T) {
	t.Parallel()
	startedAt := time.Now()
	cluster := clustertest.StartCluster(t, devcluster.Options{Groups: "a=6", NoProxy: true, Settings: []string{"lease=1s"}})
	address := cluster.GetManifest().GetDataNodes()[0].ClientAddress
	database, s := newClient(t, client.Options{Addresses: []string{address}}), shell{t: t, environment: []string{"QUORATE_ADDR=" + address}}
	s.waitForStatus(func(status client.Status) bool {
		status.Nodes = slices.DeleteFunc(status.Nodes, func(node client.NodeStatus) bool { return node.Role == "witness" })
		return isEveryNodeStreaming(status)
	})
	s.switchLeader("a2")
	s.switchLeader("a1")
	waitForMessage(t, database, "handover (an operator has run switchover)", observedInterval{startedAt, time.Now()})

	names := []string{"a5", "a6", "w1"}
	require.NoError(t, cluster.InjectFault(append([]string{"kill"}, names...)...))
	for _, name := range names {
		assert.False(t, waitForMessage(t, database, name+" does not answer", observedInterval{earliest: startedAt}).IsRecovery)
	}
	restartedAt := time.Now()
	require.NoError(t, cluster.InjectFault(append([]string{"start"}, names...)...))
	for _, name := range names {
		assert.True(t, waitForMessage(t, database, name+" answers again", observedInterval{earliest: restartedAt}).IsRecovery)
	}
}
