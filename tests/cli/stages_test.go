package cli_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/codec/stages"
	"github.com/tervola/quorate/internal/devtools/bench"
)

func TestSlowWritesNameTheStageAndNoData(t *testing.T) {
	c := startCluster(t)
	leader := c.waitForStatus(isEveryNodeStreaming).Leader
	replicas := slices.DeleteFunc([]int{0, 1, 2}, func(i int) bool { return []string{"a1", "a2", "a3"}[i] == leader })
	gateway := c.withEnvironment("QUORATE_ADDR=" + c.addresses[replicas[0]])
	c.injectFault("pause", []string{"a1", "a2", "a3"}[replicas[1]])
	gateway.runCommand("put", "bookings", "secret-key", "secret-value", "--id", "secret-id",
		"--scope", "ALL CLUSTER DEGRADE ON (timeout=300ms) TO MAJORITY CLUSTER")

	var slowest client.SlowWrites
	waitUntil(t, func() bool {
		slowest = runJSON[client.SlowWrites](gateway, "slow-writes")
		return len(slowest.Writes) > 0
	})
	write := slowest.Writes[0]
	assert.Equal(t, "MAJORITY CLUSTER", write.Rule)
	require.Len(t, write.Stages, int(stages.Count))
	var total, leaderTotal float64
	for i, stage := range write.Stages {
		total += stage.Millis
		if stages.Stage(i) >= stages.Sequence && stages.Stage(i) <= stages.Rule {
			leaderTotal += stage.Millis
		}
	}
	assert.InDelta(t, write.TotalMillis, total, 0.001)
	assert.Positive(t, leaderTotal)
	assert.Contains(t, gateway.runCommand("slow-writes"), "MAJORITY CLUSTER")
	assert.NotContains(t, gateway.runCommand("slow-writes", "--json"), "secret")
}

func TestBenchStagesAddUpToTheLatency(t *testing.T) {
	c := startCluster(t)
	summary := runJSON[bench.Result](c.shell, "bench", "--quiet", "--workload=put", "--keys=100",
		"--connections=6", "--rate=100", "--warmup=0s", "--duration=1s", "--scope=majority", "--incompressible").Summary
	require.NotNil(t, summary.Stages)
	assert.Equal(t, summary.SuccessfulWrites.Count, summary.Stages.SampleCount)
	assert.Equal(t, summary.SuccessfulWrites.P99, summary.Stages.Total.P99)
	assert.Len(t, summary.Stages.Stages, 3+int(stages.ReplyWrite))
	for _, stage := range summary.Stages.Stages {
		assert.GreaterOrEqual(t, stage.Mean, bench.Millis(0), stage.Name)
	}
}
