package node

import (
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestCPUTimesKeepGrowingWhenAThreadExits(t *testing.T) {
	var reader cpuReader
	reader.addReading(map[int]procfs.ProcSchedstat{
		1: {RunningNanoseconds: 10, WaitingNanoseconds: 20},
		2: {RunningNanoseconds: 1000, WaitingNanoseconds: 2000},
	})
	reader.addReading(map[int]procfs.ProcSchedstat{
		1: {RunningNanoseconds: 15, WaitingNanoseconds: 50},
		3: {RunningNanoseconds: 1, WaitingNanoseconds: 2},
	})
	require.EqualValues(t, 1016, reader.running)
	require.EqualValues(t, 2052, reader.waiting)
}

func TestMachineTimesCoverOnlyTheAllowedCPUs(t *testing.T) {
	var reader cpuReader
	isAllowed := func(cpuIndex int) bool { return cpuIndex == 1 }
	reader.addMachineReading(map[int64]procfs.CPUStat{0: {Idle: 100}, 1: {User: 100, Idle: 100}}, isAllowed)
	reader.addMachineReading(map[int64]procfs.CPUStat{0: {Idle: 110}, 1: {User: 104, Nice: 1, Idle: 102, Steal: 3}}, isAllowed)
	require.Equal(t, []time.Duration{5 * time.Second, 3 * time.Second, 3 * time.Second},
		[]time.Duration{reader.busy, reader.stolen, reader.idle})
}

func TestCPUQuotaIsTheLeastOfEitherVersion(t *testing.T) {
	writeGroup := func(files map[string]string) string {
		directory := t.TempDir()
		for name, text := range files {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(text+"\n"), 0o600))
		}
		return directory
	}
	unlimited := []string{
		writeGroup(nil), writeGroup(map[string]string{"cpu.max": "max 100000"}),
		writeGroup(map[string]string{"cpu.cfs_quota_us": "-1", "cpu.cfs_period_us": "100000"}),
	}
	version1 := writeGroup(map[string]string{"cpu.cfs_quota_us": "25000", "cpu.cfs_period_us": "100000"})
	version2 := writeGroup(map[string]string{"cpu.max": "150000 100000"})
	require.True(t, math.IsInf(findCPUQuota(unlimited), 1))
	require.InDelta(t, 1.5, findCPUQuota(append(unlimited, version2)), 0)
	require.InDelta(t, 0.25, findCPUQuota([]string{version1, version2}), 0)
}
