package recovery_test

import (
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFastClockOfTheArchiversNodeDatesNoCatalog(t *testing.T) {
	cluster, o := startCluster(t)
	require.NoError(t, cluster.InjectFault("clock-ahead", "b1", "1h"))
	archive := t.TempDir()
	fast := selectNodes(t, cluster, func(name string) bool { return name == "b1" })
	stopArchiver := fast.startCommand("archive", "--output", archive)
	o.runCommand("scope", "create", "earlier", "ANY 2 CLUSTER")
	pointTime := takeTime()
	o.runCommand("scope", "create", "later", "ANY 2 CLUSTER")
	o.waitForSuccess("export", "--archive", archive, "--to-time", takeTime())
	require.NoError(t, stopArchiver(syscall.SIGTERM))

	scopes := o.restoreCluster("--archive", archive, "--to-time", pointTime).runCommand("scope", "list")
	require.Contains(t, scopes, "earlier")
	require.NotContains(t, scopes, "later")
}

func TestRestoreToATimeRefusesWhileTwoClocksDisagree(t *testing.T) {
	cluster, all := startCluster(t)
	leader := all.getField("leader", "status")
	var replicas []string
	o := selectNodes(t, cluster, func(name string) bool {
		if name != leader {
			replicas = append(replicas, name)
		}
		return name == leader
	})
	archive := t.TempDir()
	stopArchiver := o.startCommand("archive", "--output", archive)
	o.runCommand("put", "bookings", "k", "good")
	agreedTime := takeTime()
	require.NoError(t, cluster.InjectFault("clock-behind", replicas[0], "1h"))
	require.NoError(t, cluster.InjectFault("kill", replicas[1]))
	time.Sleep(4 * time.Second) // The log's time runs at half speed, and so falls behind.
	pointTime := takeTime()
	o.runCommand("put", "bookings", "k", "mistake")
	require.NoError(t, cluster.InjectFault("start", replicas[1]))
	// The node answers a read only once it takes part in the cluster. The clocks must agree 1 s after that.
	selectNodes(t, cluster, func(name string) bool { return name == replicas[1] }).waitForSuccess("get", "bookings", "k")
	export := []string{"export", "bookings", "--archive", archive}
	o.waitForSuccess(append(export, "--to-time", takeTime())...)
	require.NoError(t, stopArchiver(syscall.SIGTERM))

	require.Contains(t, o.runCommand(append(export, "--to-time", agreedTime)...), "good")
	refusal := o.requireFailure("clocks disagreed", append(export, "--to-time", pointTime)...)
	certain := regexp.MustCompile(`Position (\S+) precedes`).FindStringSubmatch(refusal)[1]
	require.Contains(t, o.runCommand(append(export, "--to-position", certain)...), "good")
}
