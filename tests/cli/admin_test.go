package cli_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
)

func TestTableChangesApplyOnEveryNodeAtOnce(t *testing.T) {
	c := startCluster(t)
	second, third := c.withEnvironment("QUORATE_ADDR="+c.addresses[1]), c.withEnvironment("QUORATE_ADDR="+c.addresses[2])
	second.runCommand("table", "create", "ports", "--default-scope", "all", "--minimum-rule", "MAJORITY CLUSTER",
		"--write-while-fenced")
	assert.Equal(t, "ALL CLUSTER", runJSON[client.Receipt](third, "put", "ports", "k", "v").Rule)
	third.requireFailure("below the minimum rule", "put", "ports", "k", "v", "--scope", "async")
	second.requireFailure("already exists", "table", "create", "ports")

	second.runCommand("table", "alter", "ports", "--minimum-rule", "", "--grant-threshold", "0", "--no-write-while-fenced")
	third.runCommand("put", "ports", "k", "v", "--scope", "async")
	assert.Regexp(t, `ports +all +- +0s +false`, second.runCommand("table", "list"))

	second.runCommand("table", "drop", "ports", "--yes")
	third.requireFailure("unknown table", "get", "ports", "k")
	second.runCommand("table", "create", "ports")
	third.requireFailure("not found", "get", "ports", "k")
}

func TestScopeAndLeaderChangeUnderLoad(t *testing.T) {
	c := startCluster(t)
	getReceipt := func() client.Receipt {
		return runJSON[client.Receipt](c.shell, "put", "bookings", "k", "v", "--scope", "custom")
	}
	c.requireFailure(`"z"`, "scope", "create", "custom", "ALL (z)")
	c.runCommand("scope", "create", "custom", "ANY 2 (a)")
	runUnderLoad(t, c.database, "custom", func() {
		assert.Equal(t, "ANY 2 (a)", getReceipt().Rule)
		c.runCommand("scope", "alter", "custom", "ALL CLUSTER DEGRADE ON (timeout=4s) TO MAJORITY CLUSTER")
		assert.Equal(t, "ALL CLUSTER", getReceipt().Rule)
		assert.Contains(t, c.runCommand("scope", "explain", "custom"), "Step 2: MAJORITY CLUSTER")
	}, func() {
		c.runCommand("scope", "degrade", "custom")
		c.requireFailure("its floor is step 2", "scope", "degrade", "custom")
		assert.Equal(t, "a3", c.switchLeader("a3").Leader)
		assert.Regexp(t, `(?s)^Leader a3.*custom +MAJORITY CLUSTER +degraded \(operator\)`, c.runCommand("status"))
	}, func() {
		c.runCommand("scope", "restore", "custom")
		assert.Regexp(t, `custom +- +ALL CLUSTER DEGRADE`, c.runCommand("scope", "list"))
		waitUntil(t, func() bool { return !getReceipt().Degraded })
	})
	c.runCommand("scope", "drop", "custom")
	c.requireFailure("unknown scope", "put", "bookings", "k", "v", "--scope", "custom")
}

// fenceEvents leaves an acknowledged write on a1 only, and directs commands to a2.
func (c *testCluster) fenceEvents() (orphan string) {
	waitUntil(c.t, func() bool {
		c.runCommand("put", "events", "replicated", "v", "--scope", "async")
		return len(runJSON[client.Status](c.shell, "status").Grants) > 1
	})
	commitEvent := func(key string) string {
		receipt, err := c.database.Commit(c.t.Context(), client.WriteOptions{Scope: "async"},
			client.Put("events", key, []byte("v")))
		require.NoError(c.t, err)
		return receipt.Position.String()
	}
	commitEvent("replicated")
	c.injectFault("stall-log", "a1")
	orphan = commitEvent("orphan")
	c.injectFault("kill", "a1")
	c.shell = c.withEnvironment("QUORATE_ADDR=" + c.addresses[1])
	fence := c.waitForStatus(func(status client.Status) bool {
		return len(status.Fences) > 0 &&
			status.Leader != ""
	}).Fences[0]
	assert.Equal(c.t, [][]string{{"events"}, {"a1"}}, [][]string{fence.Tables, fence.Awaited})
	assert.Contains(c.t, c.runCommand("status"), "Restart or reconnect a1")
	assert.Regexp(c.t, `in_doubt +events`, c.runCommand("losses"))
	return orphan
}

func hasNoFence(status client.Status) bool { return len(status.Fences) == 0 }

func TestMergedWriteAppearsOnceInTheChangeFeed(t *testing.T) {
	c := startCluster(t)
	orphan := c.fenceEvents()
	c.injectFault("heal")
	c.injectFault("start", "a1")
	c.waitForStatus(hasNoFence)
	c.runCommand("verify")
	for _, address := range c.addresses {
		var versions []string
		for _, change := range runJSON[struct {
			Changes []struct{ Key, Version string }
		}](c.shell, "changes", "--addr", address).Changes {
			if change.Key == "orphan" {
				versions = append(versions, change.Version)
			}
		}
		assert.Equal(t, []string{orphan}, versions)
	}
}

func TestDeclareLostNeedsConfirmation(t *testing.T) {
	c := startCluster(t)
	orphan := c.fenceEvents()
	assert.Contains(t, c.runCommand("node", "declare-lost", "a3", "--yes"), "nothing was declared lost")
	assert.Contains(t, c.requireFailure("--yes", "node", "declare-lost", "a1"), "May be lost: writes to events")
	c.requireFailure("UNKNOWN", "await", orphan)
	c.runCommand("node", "declare-lost", "a1", "--yes")
	c.waitForStatus(hasNoFence)
	assert.Regexp(t, `lost +events`, c.runCommand("losses"))
	c.requireFailure("LOST", "await", orphan)

	c.injectFault("kill", "a3")
	c.waitForStatus(func(status client.Status) bool { return status.Leader == "" })
	output := c.requireFailure("is unknown", "status")
	assert.Regexp(t, `(?s)^State unknown.*WARNING.*a2 +a +reachable.*a3 +a +unreachable`, output)
}

func TestPlanPredictsAnOutage(t *testing.T) {
	c := startCluster(t)
	plan := runJSON[client.Plan](c.shell, "plan", "--down", "a3")
	assert.Contains(t, plan.Scopes, client.ScopeEffect{Name: "strict", Effect: "degraded", Rule: "MAJORITY CLUSTER"})
	assert.Regexp(t, `(?s)Leader: +none: a majority of the members.*async +refused +ASYNC`,
		c.runCommand("plan", "--down", "a1,a2"))
	assert.Contains(t, c.runCommand("plan", "--down", "a"), "a1,a2,a3")
	c.requireFailure(`unknown node or group "b"`, "plan", "--down", "a1,b")
}
