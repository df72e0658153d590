package sim

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestFixedSeedsPassAndReachRarePaths(t *testing.T) {
	summary := RunSeeds(SeedRange{First: 1, Count: 250, WorkerCount: runtime.GOMAXPROCS(0)})
	require.Equal(t, 250, summary.SeedCount)
	requireCheckedSeeds(t, &summary)
	expectedEvents := append([]string{
		"acknowledged_write_merged", "acknowledged_write_lost_with_its_disks", "catch_up_from_disk", "source_changed",
		"disk_rejected", "duplicate_request", "keys_expired", "local_read_served", "log_disk_full",
		"log_operation_interrupted", "read_in_doubt", "receipt_without_majority", "reply_aborted", "reply_lost",
		"conflict_replayed", "receipt_replayed", "request_id_reused", "pending_write_cancelled", "stale_since_refused",
		"stale_attempt_refused", "unread_call_discarded",
	}, triggerEvents...)
	for _, name := range expectedEvents {
		assert.Contains(t, summary.Events, name)
	}
}

// Only these seeds include upgrades, pacing and restored clusters.
func TestSeedsOfEveryConfigurationPass(t *testing.T) {
	summary := RunSeeds(SeedRange{First: firstRestoredSeed, Count: 60, WorkerCount: runtime.GOMAXPROCS(0)})
	requireCheckedSeeds(t, &summary)
}

// requireCheckedSeeds bounds the seeds that end in need of `recover`, which are about 1% and skip some checks.
func requireCheckedSeeds(t *testing.T, summary *Summary) {
	t.Helper()
	skippedCount := summary.Events["ended_without_log_grant"].SeedCount
	assert.LessOrEqual(t, skippedCount, 5+summary.SeedCount/40)
	assert.Equal(t, summary.SeedCount-skippedCount-len(summary.Failed), summary.FullyCheckedCount)
	for _, result := range summary.Failed {
		t.Errorf("%v\nreplay: go run ./cmd/quorate-verify simulate --trace --seed %d", result.Failure, result.Seed)
	}
}

func TestSeedReplaysExactlyWithAndWithoutTrace(t *testing.T) {
	t.Parallel()
	digests := map[uint64]bool{}
	for seed := range uint64(8) {
		var first, second strings.Builder
		expected := RunSeed(seed, nil)
		require.Equal(t, expected, RunSeed(seed, &first))
		require.Equal(t, expected, RunSeed(seed, &second))
		require.Equal(t, first.String(), second.String())
		digests[expected.Digest] = true
	}
	require.Len(t, digests, 8)
}

// Restarted nodes catch up, and so prove two inherited writes, while the proposal that names them as dropped is in flight.
func TestSeedInWhichAProposalOfDroppedWritesIsOvertaken(t *testing.T) {
	t.Parallel()
	require.Nil(t, RunSeed(86038813, nil).Failure)
}
