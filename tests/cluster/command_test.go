package cluster_test

import (
	"bytes"
	"encoding/json"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
	"github.com/tervola/quorate/internal/verify/faultsuite"
)

const lightLoad = "--rate=400 --connections=28 "

func runFaultSuite(t *testing.T, flags string) (report faultsuite.Report, diagnostics string, err error) {
	t.Helper()
	arguments := append([]string{
		"fault-suite", "--json", "--no-limits", "--dir", t.TempDir(),
	}, strings.Fields(flags)...)
	command := exec.CommandContext(t.Context(), clustertest.GetProgram("quorate-verify"), arguments...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err == nil {
		err = json.Unmarshal(output, &report)
	}
	return report, stderr.String() + string(output), err
}

func TestFaultSuiteCommandRunsScenarios(t *testing.T) {
	report, diagnostics, err := runFaultSuite(t,
		lightLoad+"--seed=1 --duration=8s --groups=a=3,b=2 --scenarios=old-disk,replace-member,switchover")
	require.NoError(t, err, diagnostics)
	assert.NotEmpty(t, report.Episodes)
	assert.Positive(t, report.Counts["write OK"])
	assert.Contains(t, report.FormatText(), "strict serializability")
}

func TestFaultSuiteCommandChecksAnExternalClusterRepeatedly(t *testing.T) {
	address := clustertest.StartCluster(t, devcluster.Options{Groups: "a=3"}).GetManifest().GetDataNodes()[0].ClientAddress
	for range 2 {
		report, diagnostics, err := runFaultSuite(t, lightLoad+"--seed=1 --duration=1s --external --addr="+address)
		require.NoError(t, err, diagnostics)
		assert.Positive(t, report.Counts["write OK"])
	}
}

func TestFaultSuiteCommandRejectsInvalidFlags(t *testing.T) {
	for flags, expected := range map[string]string{
		"--rate=0": "the rate is 0", "--pipeline=0": "pipeline depth is 0", "--value-bytes=2000000": "value size",
		"--duration=0s":   "--duration is 0s",
		"--scopes=quorum": `unknown scope "quorum"`, "--scenarios=kill": "expected one of kill-leader",
		"--max-down=2":                          "need --external",
		"--groups=a=3 --scenarios=old-majority": "has 3 data nodes; expected at least 9",
	} {
		_, diagnostics, err := runFaultSuite(t, flags)
		require.Error(t, err)
		assert.Contains(t, diagnostics, expected)
	}
}

func TestFaultSuiteCommandChecksAnExternalClusterWithNodesDown(t *testing.T) {
	cluster := clustertest.StartCluster(t, devcluster.Options{Groups: "a=5"})
	flags := lightLoad + "--duration=1s --recovery-timeout=1m --scopes=strict,majority " +
		"--external --intact-disks --max-down=1 --addr="
	require.NoError(t, cluster.InjectFault("stop", "a5"))
	report, diagnostics, err := runFaultSuite(t, flags+cluster.GetManifest().Nodes[0].ClientAddress)
	require.NoError(t, err, diagnostics)
	assert.Positive(t, report.Counts["write OK"])
}
