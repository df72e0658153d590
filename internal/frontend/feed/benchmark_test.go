package feed_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
)

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkLiveConsumers is one node's feed without sockets, at 40,000 writes/s for 5 s. The CPU time includes the log and
// the store, which the case without consumers measures. Run it with -benchtime 1x.
func BenchmarkLiveConsumers(b *testing.B) {
	const frameCount, frameInterval, writesPerFrame = 2500, 2 * time.Millisecond, 80
	for _, test := range []struct{ tableCount, partitionCount, behindCount int }{
		{4, 0, 0}, {4, 500, 0}, {1000, 2, 0}, {4, 500, 100},
	} {
		b.Run(fmt.Sprintf("%+v", test), func(b *testing.B) {
			f := openFixture(b, 64<<20)
			f.changeState(func(state *metadata.State) {
				state.Tables, state.NextTable = nil, api.TableID(test.tableCount+1)
				for id := range api.TableID(test.tableCount) {
					state.Tables = append(state.Tables, metadata.Table{ID: id + 1, Name: fmt.Sprint(id)})
				}
			})
			startTime := time.Now()
			applyFrame := func() {
				entries := make([]*logentry.Entry, writesPerFrame)
				for i := range entries {
					entries[i] = newPut(1+rand.N(api.TableID(test.tableCount)), strconv.Itoa(rand.IntN(100_000)))
					entries[i].Writes[0].Value = fmt.Appendf(nil, "%0200d", time.Since(startTime))
				}
				f.applyFrame(entries...)
			}
			for range frameCount {
				applyFrame()
			}
			ctx, cancel := context.WithCancel(b.Context())
			var consumers sync.WaitGroup
			followFeed := func(request api.ChangesRequest, process func(*api.ChangesPage)) {
				for request.Limit, request.Block = api.DefaultPageLimit, time.Second; ctx.Err() == nil; {
					page, _ := f.ReadChanges(ctx, request) // The count of the delays shows an error.
					request.After = page.Next
					process(&page)
				}
			}
			delays := make([][]time.Duration, test.tableCount*test.partitionCount)
			for serial := range delays {
				partition := api.Partition{Index: serial / test.tableCount, Count: test.partitionCount}
				request := api.ChangesRequest{After: f.last, Table: fmt.Sprint(serial % test.tableCount), Partition: partition}
				consumers.Go(func() {
					followFeed(request, func(page *api.ChangesPage) {
						for _, change := range page.Changes {
							offset, _ := strconv.Atoi(string(change.Value[180:]))
							delays[serial] = append(delays[serial], time.Since(startTime)-time.Duration(offset))
						}
					})
				})
			}
			for serial := range test.behindCount {
				request := api.ChangesRequest{After: api.Position{Epoch: 1, Index: uint64(1 + 2000*serial)}, Table: "0"}
				consumers.Go(func() { followFeed(request, func(*api.ChangesPage) {}) })
			}
			startCPUTime := getProcessCPUTime(b)
			for number, dueAt := 0, time.Now(); number < frameCount; number, dueAt = number+1, dueAt.Add(frameInterval) {
				time.Sleep(time.Until(dueAt))
				applyFrame()
			}
			b.ReportMetric(float64((getProcessCPUTime(b)-startCPUTime).Microseconds())/frameCount/writesPerFrame, "cpu-µs/write")
			time.Sleep(time.Second)
			cancel()
			consumers.Wait()
			if all := slices.Sorted(slices.Values(slices.Concat(delays...))); len(delays) > 0 {
				require.Len(b, all, frameCount*writesPerFrame)
				b.ReportMetric(all[len(all)/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(all[len(all)*99/100].Seconds()*1000, "p99-ms")
			}
		})
	}
}
