package devcluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/node/config"
	"github.com/tervola/quorate/internal/node/memory"
)

func buildTuning(t *testing.T, settings ...string) *config.Tuning {
	options := Options{Settings: settings}
	built, err := options.buildConfig([]config.Node{{Name: "a1", Group: "a", PeerAddress: "127.0.0.1:1", ClientAddress: "127.0.0.1:2", HTTPAddress: "127.0.0.1:3"}})
	require.NoError(t, err)
	return &built.Tuning
}

func TestDefaultBlockCacheStaysWithinASmallMemoryBudget(t *testing.T) {
	require.Equal(t, memory.NewBudget(700<<20), buildTuning(t, "memory=700MiB").GetMemoryBudget())
	require.EqualValues(t, 64<<20, buildTuning(t, "memory=700MiB", "block_cache=64MiB").BlockCache)
}

func TestDefaultMaxLogRetentionYieldsToASetLogRetention(t *testing.T) {
	require.EqualValues(t, defaultMaxLogRetention, buildTuning(t).GetEngineOptions().Replication.MaxRetainBytes)
	require.EqualValues(t, 1<<20, buildTuning(t, "log_retention=1MiB").GetEngineOptions().Replication.MaxRetainBytes)
}
