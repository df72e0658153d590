package recovery_test

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

// Release 0.3.0 wrote testdata/damaged-row. Its table bookings has the rows "a" and "z", and between them "link0", whose
// value came from a router's link and is no valid Zstandard frame. Later releases refuse such a value.
func TestStoredDamagedValueFailsOnlyTheReadsOfItsRow(t *testing.T) {
	t.Parallel()
	const cause = "the stored value cannot be decompressed"
	manifest := clustertest.StartCluster(t, devcluster.Options{
		Groups: "a=2", BackupDirectory: "testdata/damaged-row",
	}).GetManifest()
	runCommand := func(line string) (string, error) {
		command := exec.CommandContext(t.Context(), clustertest.GetExecutable(), strings.Fields(line)...)
		command.Env = append(command.Environ(), "QUORATE_ADDR="+manifest.Nodes[0].ClientAddress, "QUORATE_USER=root",
			"QUORATE_PASSWORD=secret")
		output, err := command.CombinedOutput()
		return string(output), err
	}
	requireSuccess := func(lines ...string) {
		for _, line := range lines {
			output, err := runCommand(line)
			require.NoError(t, err, "%s: %s", line, output)
		}
	}
	backup := filepath.Join(t.TempDir(), "backup")
	requireSuccess("verify", "backup --output "+backup, "backup verify "+backup, "get bookings a", "get bookings z")
	for line, expected := range map[string]string{
		"get bookings link0": cause, "range bookings": `key "link0": ` + cause, "export": `key "link0": ` + cause,
		"export --input " + backup: `key "link0" of table "bookings"`,
	} {
		output, err := runCommand(line)
		require.Error(t, err, line)
		require.Contains(t, output, expected)
	}
	requireSuccess("delete bookings link0", "range bookings", "export")
}
