package bench

import (
	"context"
	"crypto/tls"
	"encoding/pem"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

func startMockCluster(t *testing.T, defect defect) Options {
	t.Helper()
	config := respservertest.Config{Respond: newMockLeader(defect).answerRequest}
	options, _ := startGateways(t, config, config)
	return options
}

func requireCorrectRun(t *testing.T, options Options) *Result {
	t.Helper()
	result, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.True(t, result.HasPassed(), result.FormatText())
	require.Empty(t, result.Summary.Errors)
	for _, check := range result.Summary.Checks {
		require.Positive(t, check.CheckedCount, check.Name)
	}
	return result
}

func TestRepeatedBookingRunsPassChecks(t *testing.T) {
	options := startMockCluster(t, noDefect)
	for range 2 {
		summary := requireCorrectRun(t, options).Summary
		assert.InEpsilon(t, options.Rate, summary.Writes.Count, 0.3)
		assert.Equal(t, []ReceiptCount{{"ALL CLUSTER", "none", summary.Writes.Count - summary.ConflictCount}},
			summary.Receipts)
		assert.Equal(t, summary.Writes.Count+summary.Reads.Count, summary.SchedulingDelay.Count)
		assert.InDelta(t, 0.8, float64(summary.SingleWrites.Count)/float64(summary.Writes.Count), 0.15)
		assert.Len(t, summary.Checks, 3)
	}
	options.KeyCount++
	require.ErrorContains(t, Preload(t.Context(), options), `preloaded with "--keys 250 --sailings 40"`)
}

func TestLargeDataSettingsPassChecks(t *testing.T) {
	options := startMockCluster(t, noDefect)
	options.UUIDKeys = true
	options.SteadyRows = true
	options.ColdKeyShare = 0.5
	options.TTL = time.Hour
	requireCorrectRun(t, options)
	options.UUIDKeys = false
	require.ErrorContains(t, Preload(t.Context(), options), "--steady-rows --uuid-keys")
}

func TestChecksDetectDefects(t *testing.T) {
	for defect, checkName := range map[defect]string{
		losesWrites: "read_back", corruptsValues: "read_back", repeatsAdds: "capacity_conservation",
		reportsFalseConflicts: "replies", noDefect: "identical_replicas",
	} {
		t.Run(checkName, func(t *testing.T) {
			t.Parallel()
			options := startMockCluster(t, defect)
			if defect == noDefect {
				options.VerifyReplicas = func(context.Context) (string, error) { return "a2 differs", nil }
			}
			result, err := Run(t.Context(), options)
			require.NoError(t, err)
			assert.False(t, result.HasPassed())
			assert.Contains(t, result.FormatText(), checkName+" FAILED")
		})
	}
}

func TestWritesThatCommitDuringTheScanAreNoViolation(t *testing.T) {
	options := startMockCluster(t, delaysBookings)
	result, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.NoError(t, result.GetCheckError())
	require.Len(t, result.Summary.Errors, 1)
	assert.EqualValues(t, delayedBookingCount, result.Summary.Errors[0].Count)
	assert.Contains(t, result.Summary.Checks, Check{
		Name: "capacity_conservation", CheckedCount: int64(options.SailingCount),
	})
}

func TestIncompleteCheckIsNoViolation(t *testing.T) {
	result, err := Run(t.Context(), startMockCluster(t, noDefect))
	require.NoError(t, err)
	result.Summary.Checks = []Check{
		{Name: "unfinished", CheckedCount: 5, Error: "i/o timeout"},
		{Name: "violated", CheckedCount: 5, ViolationCount: 2, Error: "i/o timeout"},
	}
	assert.Contains(t, result.FormatText(), "unfinished INCOMPLETE (5 checked, 0 violations)")
	assert.Contains(t, result.FormatText(), "violated FAILED (5 checked, 2 violations)")
	require.EqualError(t, result.GetCheckError(),
		"check unfinished found no violation, but could not finish: i/o timeout\ncheck violated found 2 violations")
	result.Summary.Checks = result.Summary.Checks[:1]
	assert.False(t, result.HasPassed())
}

func TestRefusalsHaveInfiniteLatency(t *testing.T) {
	result, err := Run(t.Context(), startMockCluster(t, refusesWrites))
	require.NoError(t, err)
	assert.True(t, result.HasPassed(), result.FormatText())
	assert.InDelta(t, 0.91, result.Summary.SuccessRate, 0.02)
	assert.False(t, result.Summary.Writes.P50.IsInfinite())
	assert.True(t, result.Summary.Writes.WorstWindowP99.IsInfinite())
	require.Len(t, result.Summary.Errors, 1)
	assert.Equal(t, "REFUSED", result.Summary.Errors[0].Prefix)
}

func TestClosedLoopWithTLSAndCredentials(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	caFile := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(caFile,
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateSource.Certificate().Raw}), 0o600))
	options, nodes := startGateways(t, respservertest.Config{
		Respond: newMockLeader(noDefect).answerRequest,
		TLS:     &tls.Config{Certificates: certificateSource.TLS.Certificates, MinVersion: tls.VersionTLS13},
	})
	hash, err := auth.HashPassword("correct password")
	require.NoError(t, err)
	nodes[0].SetState(metadata.State{
		Users: []metadata.User{{Name: "bench", PasswordHash: hash, Rights: map[string]string{"*": "write"}}},
	})
	options.Workload = WorkloadPut
	options.ConnectionCount = 2
	options.PipelineDepth = 8

	for expectedError, credentials := range map[string]Credentials{
		"NOAUTH": {CAFile: caFile}, "certificate": {TLS: true},
	} {
		options.Credentials = credentials
		_, err = Run(t.Context(), options)
		require.ErrorContains(t, err, expectedError)
	}
	options.Credentials = Credentials{CAFile: caFile, User: "bench", Password: "correct password"}
	assert.Greater(t, requireCorrectRun(t, options).Summary.Writes.Count, int64(16))
}

// startClusterWithStallingGateway returns a cluster whose gateway a2 executes the first write of the
// load and then answers nothing until the returned function is called.
func startClusterWithStallingGateway(t *testing.T, leader *mockLeader) (options Options, resumeGateway func()) {
	t.Helper()
	var started atomic.Bool
	resumed, resumeGateway := context.WithCancel(t.Context())
	options, _ = startGateways(t, respservertest.Config{Respond: leader.answerRequest},
		respservertest.Config{Respond: func(request *api.Request) api.Response {
			response := leader.answerRequest(request)
			if started.Load() && request.Kind == api.KindWrite {
				<-resumed.Done()
			}
			return response
		}})
	options.OnStart = func(time.Time) { started.Store(true) }
	return options, resumeGateway
}

func TestUnresponsiveGatewayCausesResendsWithSameID(t *testing.T) {
	leader := newMockLeader(noDefect)
	options, resumeGateway := startClusterWithStallingGateway(t, leader)
	options.Duration = 2 * time.Second
	options.FailoverTimeout = 400 * time.Millisecond
	// The gateways also execute abandoned requests. With a backlog above what a slow machine serves within
	// FailoverTimeout, the resends would never end.
	options.ConnectionCount = 4
	options.Rate = 30
	hasDuplicate := func() bool {
		leader.mutex.Lock()
		defer leader.mutex.Unlock()
		return leader.duplicateCount > 0
	}
	options.Faults = []Fault{{Action: "pause", Nodes: []string{"replica"}}}
	var commands []string
	options.InjectFault = func(_ context.Context, arguments []string) error {
		commands = append(commands, strings.Join(arguments, " "))
		if arguments[0] == "resume" {
			assert.Eventually(t, hasDuplicate, options.RequestTimeout, 10*time.Millisecond)
			resumeGateway()
		}
		return nil
	}
	summary := requireCorrectRun(t, options).Summary
	assert.Equal(t, []string{"pause a2", "resume a2"}, commands)
	assert.Positive(t, summary.ResendCount)
	assert.GreaterOrEqual(t, summary.FaultedWrites.Max, Millis(400))
	assert.Equal(t, summary.Writes.Count, summary.FaultedWrites.Count+summary.SurvivingWrites.Count)
}

func TestCancelledRunEndsItsFaults(t *testing.T) {
	options := startMockCluster(t, noDefect)
	options.Duration = time.Hour
	options.Faults = []Fault{{Action: "delay", Nodes: []string{"leader"}, Parameter: "30ms"}}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var commands []string
	options.InjectFault = func(_ context.Context, arguments []string) error {
		commands = append(commands, strings.Join(arguments, " "))
		cancel()
		return nil
	}
	_, err := Run(ctx, options)
	require.ErrorIs(t, err, context.Canceled)
	assert.Equal(t, []string{"delay a1 30ms", "heal"}, commands)
}

func TestShardResultsMerge(t *testing.T) {
	t.Parallel()
	options := startMockCluster(t, noDefect)
	require.NoError(t, Preload(t.Context(), options))
	options.ShardCount = 2
	options.ProcessCount = 1
	options.StartTime = time.Now().Add(5 * time.Second)
	options.RequestTimeout = 3 * time.Second
	results := make([]*Result, options.ShardCount)
	var group errgroup.Group
	for index := range results {
		shardOptions, path := options, filepath.Join(t.TempDir(), "result.json")
		shardOptions.ShardIndex = index
		group.Go(func() error {
			result, err := Run(t.Context(), shardOptions)
			if err == nil {
				err = result.WriteFile(path)
			}
			if err == nil {
				results[index], err = ReadResult(path)
			}
			return err
		})
	}
	require.NoError(t, group.Wait())

	merged, err := MergeResults(results)
	require.NoError(t, err)
	assert.True(t, merged.HasPassed(), merged.FormatText())
	assert.Equal(t, results[0].Summary.Writes.Count+results[1].Summary.Writes.Count, merged.Summary.Writes.Count)
	assert.InEpsilon(t, options.Rate, merged.Summary.Writes.Count, 0.3)
	_, err = MergeResults([]*Result{results[0], results[0]})
	require.ErrorContains(t, err, "shards [0 0]")
	results[1].Settings.Rate++
	_, err = MergeResults(results)
	require.ErrorContains(t, err, "different runs")
}

func TestRunRejectsInvalidOptions(t *testing.T) {
	valid := startMockCluster(t, noDefect)
	for expectedError, change := range map[string]func(*Options){
		"rate is 0":                    func(o *Options) { o.Rate = 0 },
		"duration is 50ms":             func(o *Options) { o.Duration = 50 * time.Millisecond },
		"hot key share is 2":           func(o *Options) { o.HotKeyShare = 2 },
		"shard index is 1":             func(o *Options) { o.ShardIndex = 1 },
		"needs a common start time":    func(o *Options) { o.ShardCount = 2 },
		"connection count is 1":        func(o *Options) { o.ConnectionCount = 1 },
		"needs its data set":           func(o *Options) { o.SkipPreload = true },
		"all 2 gateways are excluded":  func(o *Options) { o.ExcludedGateways = []string{"leader", "replica"} },
		`excluded gateway "a3" is not`: func(o *Options) { o.ExcludedGateways = []string{"a3"} },
	} {
		options := valid
		change(&options)
		_, err := Run(t.Context(), options)
		require.ErrorContains(t, err, expectedError)
	}
}

func TestProbesMoveConnectionsBeforeTheFailoverTimeout(t *testing.T) {
	leader := newMockLeader(noDefect)
	options, resumeGateway := startClusterWithStallingGateway(t, leader)
	defer resumeGateway()
	options.ProbeGateways = true
	options.FailoverTimeout = time.Hour
	assert.Positive(t, requireCorrectRun(t, options).Summary.ResendCount)
}
