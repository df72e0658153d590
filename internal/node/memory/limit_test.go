package memory

import (
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBudgetIsTheLeastLimit(t *testing.T) {
	require.EqualValues(t, 100, findLeastLimit(100, 400, 0), "a control group's limit exceeds the machine's memory")
	require.EqualValues(t, 50, findLeastLimit(100, 0, 50))

	parent, child := t.TempDir(), t.TempDir()
	require.Zero(t, findGroupLimit([]string{child, parent}))
	for path, text := range map[string]string{
		filepath.Join(child, "memory.max"): "3000\n", filepath.Join(child, "memory.high"): "max\n",
		filepath.Join(parent, "memory.max"): "max\n", filepath.Join(parent, "memory.high"): "2000\n",
	} {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	}
	require.Equal(t, groupLimit{parent, 2000}, findGroupLimit([]string{child, parent}))
}

func TestUsedBytesIncludeSwapAndSockets(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fields")
	require.NoError(t, os.WriteFile(path, []byte("RssAnon:\t  12 kB\nRssFile:\t 500 kB\nVmSwap:\t30 kB\nsock 4096\nsock_throttled 7\n"), 0o600))
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	require.EqualValues(t, 42, sumFields(file, "RssAnon:", "VmSwap:"))
	require.EqualValues(t, 4096, sumFields(file, "sock "))
	require.Zero(t, sumFields(nil, "sock "))
}

func TestGaugeNeedsNoFreeDescriptor(t *testing.T) {
	MeasureUsedBytes()
	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}))
	usedBytes := MeasureUsedBytes()
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))
	require.Equal(t, runtime.GOOS == "linux", usedBytes > 0)
}
