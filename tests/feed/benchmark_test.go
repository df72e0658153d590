package feed_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

var (
	groups         = flag.String("groups", "a=3", "the data nodes of BenchmarkConsumers")
	routerCount    = flag.Int("routers", 4, "its routers, which share the writers and the consumers")
	writeRate      = flag.Int("rate", 40_000, "its writes per second")
	tableCount     = flag.Int("tables", 40, "its tables")
	partitionCount = flag.Int("partitions", 50, "its consumers of each table")
	behindCount    = flag.Int("behind", 0, "its further consumers, which read the log from its start again and again")
	valueBytes     = flag.Int("value-bytes", 200, "the size of its values")
	isNamed        = flag.Bool("named", false, "gives its consumers names")
	profilePath    = flag.String("profiles", "", "a directory for the CPU profile of each of its nodes and routers")
)

// BenchmarkConsumers reports the time from a write's scheduled start to its consumer, over 10 s after 5 s of warm-up.
// Run it with -benchtime 1x.
func BenchmarkConsumers(b *testing.B) {
	const warmUp, duration, writerCount = 5 * time.Second, 10 * time.Second, 2000
	cluster := clustertest.StartCluster(b, devcluster.Options{
		Groups: *groups, NoProxy: true, RouterCount: *routerCount,
		ServeArguments: []string{"--pprof"}, RouterArguments: []string{"--pprof"},
	})
	var databases []*client.Client
	for _, router := range cluster.GetManifest().Routers {
		databases = append(databases, clustertest.NewClient(b, client.Options{Addresses: []string{router.ClientAddress}}))
	}
	for index := range *tableCount {
		_, err := databases[0].CreateTable(b.Context(), client.TableSettings{Name: fmt.Sprint("t", index)})
		require.NoError(b, err)
	}
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	startTime := time.Now()
	isMeasured := func(offset time.Duration) bool { return offset >= warmUp && offset < warmUp+duration }
	var consumers, writers sync.WaitGroup
	var mutex sync.Mutex
	var changeDelays, writeDelays []time.Duration
	var pageCount atomic.Int64
	recordDelay := func(delays *[]time.Duration, offset time.Duration) {
		if isMeasured(offset) {
			mutex.Lock()
			defer mutex.Unlock()
			*delays = append(*delays, time.Since(startTime)-offset)
		}
	}
	for index := range *tableCount {
		query := client.ChangesQuery{StartsNow: true, Table: fmt.Sprint("t", index)}
		if *isNamed {
			query.Consumer = query.Table
		}
		consumers.Go(func() {
			err := databases[index%len(databases)].FollowPartitions(ctx, query, *partitionCount, func(_ context.Context, page client.ChangesPage) error {
				if isMeasured(time.Since(startTime)) {
					pageCount.Add(1)
				}
				for _, change := range page.Changes {
					offset, _ := strconv.Atoi(string(change.Value[:16]))
					recordDelay(&changeDelays, time.Duration(offset))
				}
				return nil
			})
			assert.ErrorIs(b, err, context.Canceled)
		})
	}
	var behindChangeCount atomic.Int64
	for index := range *behindCount {
		address := cluster.GetManifest().Routers[index%len(databases)].ClientAddress
		consumers.Go(func() {
			if err := rereadLog(ctx, address, fmt.Sprint("t", index%*tableCount), &behindChangeCount); ctx.Err() == nil {
				b.Error(err)
			}
		})
	}
	interval, padding := time.Second/time.Duration(*writeRate), strings.Repeat("x", *valueBytes-16)
	for writer := range writerCount {
		writers.Go(func() {
			for offset := time.Duration(writer) * interval; offset < warmUp+duration; offset += writerCount * interval {
				sleep.For(ctx, offset-time.Since(startTime))
				table, value := fmt.Sprint("t", rand.IntN(*tableCount)), fmt.Appendf(nil, "%016d%s", offset, padding)
				if _, err := databases[writer%len(databases)].Put(ctx, table, fmt.Sprint(rand.IntN(1_000_000)), value); assert.NoError(b, err) {
					recordDelay(&writeDelays, offset)
				}
			}
		})
	}
	sleep.For(ctx, warmUp-time.Since(startTime))
	reportCPUTimes(b, cluster.GetManifest(), duration)
	writers.Wait()
	assert.Eventually(b, func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		return len(changeDelays) == len(writeDelays)
	}, waitTimeout, pollInterval, "each write reaches one consumer")
	cancel()
	consumers.Wait()
	for name, delays := range map[string][]time.Duration{"change": changeDelays, "write": writeDelays} {
		slices.Sort(delays)
		b.ReportMetric(delays[len(delays)/2].Seconds()*1000, name+"-p50-ms")
		b.ReportMetric(delays[len(delays)*99/100].Seconds()*1000, name+"-p99-ms")
	}
	b.ReportMetric(float64(behindChangeCount.Load())/time.Since(startTime).Seconds(), "behind-changes/s")
	b.ReportMetric(float64(pageCount.Load())/duration.Seconds(), "pages/s")
}

// rereadLog reads the changes of table from the start of the log again and again. It only scans the replies' lines: if it
// decoded them, the measured clients would wait for this process's garbage collector.
func rereadLog(ctx context.Context, address, table string, changeCount *atomic.Int64) error {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	lines := bufio.NewScanner(socket)
	lines.Buffer(make([]byte, 64<<10), *valueBytes+64<<10)
	for after := "0:0"; lines.Err() == nil; {
		if _, err := socket.Write(resp.AppendCommand(nil, "CHANGES", after, "TABLE", table)); err != nil {
			return err
		}
		count := 0
		for lines.Scan() && string(lines.Bytes()) != "next" && !bytes.HasPrefix(lines.Bytes(), []byte("-")) {
			if string(lines.Bytes()) == "position" {
				count++
			}
		}
		changeCount.Add(int64(count))
		if after = "0:0"; lines.Text() == "next" && lines.Scan() && lines.Scan() && count >= api.DefaultPageLimit {
			after = lines.Text()
		}
	}
	return lines.Err()
}

// reportCPUTimes reports the cores that the nodes, the routers and the benchmark itself use during the next duration.
func reportCPUTimes(b *testing.B, manifest devcluster.Manifest, duration time.Duration) {
	processIDs, httpAddresses := map[string][]int{"generator": {os.Getpid()}}, map[string]string{}
	for _, node := range manifest.GetDataNodes() {
		processIDs["node"], httpAddresses[node.Name] = append(processIDs["node"], node.PID), node.HTTPAddress
	}
	for _, router := range manifest.Routers {
		processIDs["router"], httpAddresses[router.Name] = append(processIDs["router"], router.PID), router.HTTPAddress
	}
	var samplers sync.WaitGroup
	defer samplers.Wait()
	for name, address := range httpAddresses {
		if *profilePath != "" {
			url := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%.0f", address, duration.Seconds())
			samplers.Go(func() { assert.NoError(b, downloadFile(b.Context(), url, filepath.Join(*profilePath, name+".pprof"))) })
		}
	}
	startSeconds := map[string]float64{}
	for role, group := range processIDs {
		startSeconds[role] = sumCPUSeconds(b, group)
	}
	sleep.For(b.Context(), duration)
	for role, group := range processIDs {
		b.ReportMetric((sumCPUSeconds(b, group)-startSeconds[role])/duration.Seconds(), role+"-cores")
	}
}

func sumCPUSeconds(b *testing.B, processIDs []int) (seconds float64) {
	for _, processID := range processIDs {
		process, err := procfs.NewProc(processID)
		require.NoError(b, err)
		stat, err := process.Stat()
		require.NoError(b, err)
		seconds += stat.CPUTime()
	}
	return seconds
}

func downloadFile(ctx context.Context, url, path string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	data, err := io.ReadAll(response.Body)
	return errors.Join(err, os.WriteFile(path, data, 0o600))
}
