package kvstore

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tervola/quorate/internal/codec/logentry"
)

var (
	filterRowCount  = flag.Int("filter-rows", 1_000_000, "rows of BenchmarkFilterAfterRestart")
	filterDirectory = flag.String("filter-directory", "", "keep the store of BenchmarkFilterAfterRestart for later runs")
)

func evictFromPageCache(b *testing.B, pattern string) {
	paths, err := filepath.Glob(pattern)
	require.NoError(b, err)
	for _, path := range paths {
		file, err := os.Open(path)
		require.NoError(b, err)
		require.NoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		require.NoError(b, file.Close())
	}
}

// BenchmarkFilterAfterRestart measures the time from Open until the row filter is complete, with an empty page cache.
func BenchmarkFilterAfterRestart(b *testing.B) {
	const rowsPerEntry = 1000
	directory := *filterDirectory
	if directory == "" {
		directory = b.TempDir()
	}
	s, err := Open(directory, Options{})
	require.NoError(b, err)
	for int(s.GetApplied().Index)*rowsPerEntry < *filterRowCount {
		var writes []logentry.Write
		for range rowsPerEntry {
			writes = append(writes, newPut(1, fmt.Sprintf("%016x%016x", rand.Uint64(), rand.Uint64()), "v"))
		}
		require.NoError(b, applyEntries(s, 0, newWriteEntry(writes...)))
	}
	for b.Loop() {
		b.StopTimer()
		require.NoError(b, s.Close())
		evictFromPageCache(b, filepath.Join(directory, dataName, "*"))
		b.StartTimer()
		s, err = Open(directory, Options{})
		require.NoError(b, err)
		filter := s.database.(*writeBuffer).filter
		require.Eventually(b, func() bool { return filter.complete.Load() != nil }, time.Hour, pollInterval)
	}
	b.ReportMetric(float64(b.N)*float64(s.GetApplied().Index*rowsPerEntry)/b.Elapsed().Seconds(), "rows/s")
	require.NoError(b, s.Close())
}
