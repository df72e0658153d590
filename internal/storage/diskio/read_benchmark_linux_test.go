package diskio

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var (
	readFilePath  = flag.String("read-file", "", "file of BenchmarkReads, which creates it if it is absent")
	readFileMiB   = flag.Int64("read-file-mib", 64, "size of a new -read-file")
	readerCount   = flag.Int("readers", 1, "goroutines of BenchmarkReads")
	readAlignment = flag.Int64("read-alignment", 1, "divisor of the offsets of BenchmarkReads")
)

// hotBytes is the prefix of the file that BenchmarkReads keeps in the page cache.
const hotBytes = 32 << 20

func createReadFile(b *testing.B) (path string, size int64) {
	if path = *readFilePath; path == "" {
		path = filepath.Join(b.TempDir(), "blocks")
	}
	if info, err := os.Stat(path); err == nil {
		return path, info.Size()
	}
	file, err := os.Create(path)
	require.NoError(b, err)
	chunk, source := make([]byte, 1<<20), rand.NewChaCha8([32]byte{})
	for range *readFileMiB {
		_, _ = source.Read(chunk)
		_, err = file.Write(chunk)
		require.NoError(b, err)
	}
	require.NoError(b, file.Sync())
	require.NoError(b, file.Close())
	return path, *readFileMiB << 20
}

func readUsage() (cpu time.Duration, usage unix.Rusage) {
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), usage
}

// BenchmarkReads reads unaligned blocks at random offsets. One operation is one read. For misses, run it in a memory
// control group of a tenth of -read-file. See journal/batched-reads.md.
func BenchmarkReads(b *testing.B) {
	path, size := createReadFile(b)
	file, err := vfs.Default.Open(path, vfs.RandomReadsOption)
	require.NoError(b, err)
	defer file.Close()
	for _, coldPercent := range []int{0, 25, 100} {
		for _, blockBytes := range []int{1024, 2048, 4096} {
			for _, batchSize := range []int{1, 4, 16, 64} {
				for _, mechanism := range readMechanisms {
					name := fmt.Sprintf("cold=%d/bytes=%d/batch=%d/%s", coldPercent, blockBytes, batchSize, mechanism.name)
					b.Run(name, func(b *testing.B) {
						measureReads(b, file, path, mechanism.open, batchSize, blockBytes, func() int64 {
							if rand.N(100) < coldPercent {
								return hotBytes + rand.N(size-hotBytes-16<<10)
							}
							return rand.N[int64](hotBytes - 16<<10)
						})
					})
				}
			}
		}
	}
}

func measureReads(
	b *testing.B, file vfs.File, path string, open func(*testing.B, string) func([]Read), batchSize, blockBytes int,
	drawOffset func() int64,
) {
	if b.N == 1 {
		return
	}
	_, err := file.ReadAt(hotBuffer(), 0)
	require.NoError(b, err)
	latencies, readers := make([][]time.Duration, *readerCount), make([]func([]Read), *readerCount)
	for i := range readers {
		readers[i] = open(b, path)
	}
	batchCount := max(b.N/batchSize / *readerCount, 1)
	var group sync.WaitGroup
	b.ResetTimer()
	startCPU, startUsage := readUsage()
	for reader, readBatch := range readers {
		group.Go(func() {
			reads := make([]Read, batchSize)
			for i := range reads {
				reads[i] = Read{File: file, Buffer: make([]byte, blockBytes)}
			}
			for range batchCount {
				for i := range reads {
					reads[i].Offset = drawOffset() / *readAlignment * *readAlignment
				}
				start := time.Now()
				readBatch(reads)
				latencies[reader] = append(latencies[reader], time.Since(start))
			}
			expected := make([]byte, blockBytes)
			for _, read := range reads {
				if _, err := file.ReadAt(expected, read.Offset); err != nil || read.Err != nil || !slices.Equal(expected, read.Buffer) {
					b.Errorf("the read at offset %d is wrong: %v, %v", read.Offset, read.Err, err)
				}
			}
		})
	}
	group.Wait()
	cpu, usage := readUsage()
	b.StopTimer()
	all := slices.Sorted(slices.Values(slices.Concat(latencies...)))
	readCount := float64(len(all) * batchSize)
	b.ReportMetric(float64(cpu-startCPU)/1000/readCount, "cpu-µs/read")
	b.ReportMetric(float64(usage.Inblock-startUsage.Inblock)/2/readCount, "disk-KiB/read")
	b.ReportMetric(float64(usage.Nvcsw-startUsage.Nvcsw)/readCount, "waits/read")
	b.ReportMetric(float64(all[len(all)/2].Microseconds()), "p50-µs/batch")
	b.ReportMetric(float64(all[len(all)*99/100].Microseconds()), "p99-µs/batch")
}

var hotBuffer = sync.OnceValue(func() []byte { return make([]byte, hotBytes) })
