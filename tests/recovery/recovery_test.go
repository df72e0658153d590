package recovery_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
	"github.com/tervola/quorate/internal/storage/objectstore/s3test"
)

// importRows writes documents that are enough, after some repetitions, for the table to get a dictionary.
func (o operator) importRows(table, status string) {
	var lines []byte
	for number := range 1000 {
		lines = fmt.Appendf(lines, `{"key": "k%d", "value": {"customer_name": "c%d", "status": %q, "origin_port": "p%d", `+
			`"destination_port": "p%d", "container_type": "dry", "weight": %d, "description": "general cargo"}}`+"\n",
			number, number*7919, status, number%13, number%17, number*31)
	}
	path := filepath.Join(o.t.TempDir(), "rows.jsonl")
	require.NoError(o.t, os.WriteFile(path, lines, 0o600))
	o.runCommand("import", path, "--table", table, "--scope", "majority")
}

// takeTime returns a time that is clearly after every earlier command, and before every later one.
func takeTime() string {
	time.Sleep(time.Second)
	defer time.Sleep(time.Second)
	return time.Now().Format(time.RFC3339Nano)
}

func TestRestoreFromS3UndoesMistakesAfterAFailover(t *testing.T) {
	bucket := s3test.StartServer(t)
	archive, full, increment := bucket+"/archive", bucket+"/backups/full", bucket+"/backups/increment"
	cluster, o := startCluster(t)
	stopArchiver := o.startCommand("archive", "--output", archive)
	o.importRows("bookings", "held")
	o.runCommand("backup", "--output", full)
	o.runCommand("delete", "bookings", "k1")
	o.runCommand("backup", "--output", increment, "--base", full)
	require.NoError(t, cluster.InjectFault("kill", o.getField("leader", "status")))
	o.waitForSuccess("put", "bookings", "k2", "after the failover")
	require.Error(t, stopArchiver(syscall.SIGKILL))

	// No archiver runs during the whole life of this table.
	o.runCommand("table", "create", "quotes")
	for range 3 {
		o.importRows("quotes", "open")
		time.Sleep(time.Second)
	}
	o.runCommand("scope", "create", "pair", "ANY 2 CLUSTER")
	expected := o.runCommand("export")
	goodTime := takeTime()
	goodPosition := o.getField("position", "snapshot")
	badPosition := o.getField("position", "put", "bookings", "k3", "bad")
	o.runCommand("scope", "drop", "pair")
	expectedQuotes := o.runCommand("export", "quotes")
	o.requireFailure("add --yes", "table", "drop", "quotes")
	o.runCommand("table", "drop", "quotes", "--yes")
	stopArchiver = o.startCommand("archive", "--output", archive)
	o.waitForSuccess("export", "events", "--input", full, "--archive", archive, "--to-time", takeTime())
	require.NoError(t, stopArchiver(syscall.SIGTERM))

	for _, flags := range [][]string{
		{"--restore", full, "--to-position", goodPosition}, {"--restore", increment, "--to-time", goodTime},
		{"--to-time", goodTime},
	} {
		restored := o.restoreCluster(append(flags, "--archive", archive)...)
		require.Equal(t, expected, restored.runCommand("export"), flags)
		require.Contains(t, restored.runCommand("scope", "list"), "pair")
		restored.requireLost(badPosition)
		restored.runCommand("put", "quotes", "new", "v")
		restored.requireFailure("belongs to another cluster", "archive", "--output", archive)
		restored.requireFailure("take a full backup", "backup", "--output", full+"2", "--base", full)
	}

	export := []string{"export", "quotes", "--input", increment, "--archive", archive}
	advice := regexp.MustCompile(`--to-position \S+`).FindString(o.requireFailure("was dropped", export...))
	require.Equal(t, expectedQuotes, o.runCommand(append(export, strings.Fields(advice)...)...))
	o.requireFailure("precedes the restore point", append(export, "--to-time", "2999-01-01T00:00:00Z")...)
	o.requireFailure("use an earlier backup", append(export, "--to-position", "1:1")...)
	o.requireFailure("not in the archived log", append(export, "--to-position", "9"+goodPosition)...)
	require.Contains(t, o.runCommand("backup", "verify", increment, "--archive", archive), "The archive is intact")

	o.runCommand("backup", "--output", bucket+"/backups/latest")
	require.Contains(t, o.runCommand("backup", "prune", bucket+"/backups", "--keep=0", "--archive", archive, "--yes"),
		"Deleted 2 backups")
	o.runCommand("backup", "verify", "--archive", archive)
	o.requireFailure("the archive has a gap", "export", "--archive", archive)
}

func TestRestoreBeforeAMergeReportsItsWritesAsLost(t *testing.T) {
	// The first leader must stay, also on a slow machine.
	cluster, o := startCluster(t, "lease=3s")
	directory, leader := t.TempDir(), o.getField("leader", "status")
	archive, fenced := directory+"/archive", directory+"/fenced"
	old := selectNodes(t, cluster, func(name string) bool { return name == leader })
	survivors := selectNodes(t, cluster, func(name string) bool { return name != leader })
	stopArchiver := operator{t, append(old.addresses, survivors.addresses...)}.startCommand("archive", "--output", archive)
	for !strings.Contains(old.runCommand("status", "--json"), `"tables":["events"]`) {
		old.runCommand("put", "events", "granted", "v", "--scope", "async")
	}
	require.NoError(t, cluster.InjectFault("stall-log", leader))
	orphan := old.getField("position", "put", "events", "orphan", "v", "--scope", "async")
	old.runCommand("put", "events", "deleted", "v", "--scope", "async")
	require.NoError(t, cluster.InjectFault("partition", leader))
	survivors.waitForSuccess("put", "bookings", "elected", "v")
	beforeMerge := survivors.getField("position", "delete", "events", "deleted")
	survivors.runCommand("backup", "--output", fenced)
	require.NoError(t, cluster.InjectFault("heal"))
	survivors.waitForSuccess("await", orphan)
	expected := survivors.runCommand("export")
	require.Contains(t, expected, "orphan")
	require.NotContains(t, expected, "deleted")
	require.NoError(t, stopArchiver(syscall.SIGTERM))

	merged := o.restoreCluster("--restore", fenced, "--archive", archive)
	require.Equal(t, expected, merged.runCommand("export"))
	merged.runCommand("await", orphan)
	o.restoreCluster("--archive", archive, "--to-position", beforeMerge).requireLost(orphan)
	survivors.runCommand("backup", "--output", directory+"/merged", "--base", fenced)
	require.Equal(t, expected, o.runCommand("export", "--input", directory+"/merged"))
}

func TestPruneKeepsBasesAndNeedsAnIntactBackup(t *testing.T) {
	_, o := startCluster(t)
	t.Chdir(t.TempDir())
	for _, flags := range []string{"1", "2 --base 1", "3", "4 --base 3", "5 --base 4"} {
		o.runCommand("put", "bookings", flags, "v")
		o.runCommand(append([]string{"backup", "--output"}, strings.Fields(flags)...)...)
	}
	require.NoError(t, os.WriteFile("notes", nil, 0o600))
	requireEntries := func(expected string) {
		entries, _ := filepath.Glob("*")
		require.Equal(t, strings.Fields(expected), entries)
	}
	check := exec.CommandContext(t.Context(), "sha256sum", "-c", "SHA256SUMS")
	check.Dir = "5"
	require.NoError(t, check.Run())

	o.runCommand("backup", "prune", ".", "--keep=1h", "--yes")
	require.Contains(t, o.runCommand("backup", "prune", ".", "--keep=0"), "Add --yes to delete 2 backups")
	parts, _ := filepath.Glob("3/data/*")
	require.NoError(t, os.Rename(parts[0], "3/moved"))
	o.requireFailure(parts[0]+" is missing", "backup", "verify", "5")
	o.requireFailure("nothing was deleted", "backup", "prune", ".", "--keep=0", "--yes")
	requireEntries("1 2 3 4 5 notes")
	require.NoError(t, os.Rename("3/moved", parts[0]))
	o.runCommand("backup", "prune", ".", "--keep=0", "--yes")
	requireEntries("3 4 5 notes")
	require.Equal(t, o.runCommand("export"), o.runCommand("export", "--input", "5"))
}

func TestExportOfABackupOmitsTheConsumers(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, devcluster.Options{Groups: "a=1", NoWitness: true})
	o := selectNodes(t, cluster, func(string) bool { return true })
	backup, rows := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "rows.jsonl")
	o.runCommand("put", "bookings", "k", "v")
	o.runCommand("changes", "0:0", "--consumer", "mirror")
	o.runCommand("backup", "--output", backup)
	exported := o.runCommand("export", "--input", backup)
	require.Equal(t, o.runCommand("export"), exported)
	require.NoError(t, os.WriteFile(rows, []byte(exported), 0o600))
	o.runCommand("import", rows)
	o.requireFailure("unknown table", "export", "$consumers", "--input", backup)
	o.requireFailure("unknown table", "export", "$consumers")
}
