package wal

import (
	"fmt"
	"math"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/logentry"
)

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkAppend appends 32 KiB frames to a log that recycles its segments and to one that only grows.
func BenchmarkAppend(b *testing.B) {
	entries := []*logentry.Entry{{Kind: logentry.KindWrite, Writes: []logentry.Write{{Value: make([]byte, 32<<10-200)}}}}
	for _, retainBytes := range []int64{0, math.MaxInt64} {
		for _, buffered := range []bool{false, true} {
			b.Run(fmt.Sprintf("recycled=%t/buffered=%t", retainBytes == 0, buffered), func(b *testing.B) {
				log := openLog(b, b.TempDir(), Options{Buffered: buffered, FirstSegmentBytes: 16 << 20, SegmentBytes: 16 << 20})
				var latencies []time.Duration
				startCPUTime := getProcessCPUTime(b)
				for b.Loop() {
					frame := logentry.EncodeFrame(logentry.Header{Epoch: 1, FirstIndex: uint64(len(latencies) + 1)}, entries,
						logentry.CompressionNone)
					start := time.Now()
					require.NoError(b, log.Append([]logentry.Frame{frame}))
					_, err := log.Trim(math.MaxUint64, retainBytes)
					require.NoError(b, err)
					latencies = append(latencies, time.Since(start))
				}
				b.ReportMetric(float64((getProcessCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-µs/op")
				slices.Sort(latencies)
				for name, permille := range map[string]int{"p50-µs": 500, "p99-µs": 990, "max-µs": 1000} {
					b.ReportMetric(float64(latencies[(b.N-1)*permille/1000].Microseconds()), name)
				}
			})
		}
	}
}
