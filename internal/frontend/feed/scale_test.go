package feed_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/feed"
)

func isInPartition(key []byte, partition api.Partition) bool {
	return api.ComputePartitionIndex(api.ComputeKeyHash(key), partition.Count) == partition.Index
}

// findKey returns a key of partition.
func isSelected(key []byte, request *api.ChangesRequest) bool {
	for offset := range request.GetPartitions().ListOffsets {
		if isInPartition(key, api.Partition{Index: request.Partition.Index + offset, Count: request.Partition.Count}) {
			return true
		}
	}
	return false
}

func findKey(partition api.Partition) string {
	for serial := 0; ; serial++ {
		if key := fmt.Sprint("k", serial); isInPartition([]byte(key), partition) {
			return key
		}
	}
}

// Consumers of every selection, LIMIT and BLOCK race with the writes, through caches of every size, and get what a plain
// filter of the committed writes gives.
func TestEveryConsumerGetsExactlyItsChanges(t *testing.T) {
	type loggedWrite struct {
		table string
		key   []byte
		text  string
	}
	tableNames := map[api.TableID]string{bookings: "bookings", events: "events"}
	for seed, cacheBytes := range []int{1, 32 << 10, feed.DefaultCacheBytes} {
		t.Run(fmt.Sprint(cacheBytes), func(t *testing.T) {
			f := newFixture(t)
			f.SetCacheBytes(cacheBytes)
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			var steps []func()
			var committed []loggedWrite
			for frameNumber, last := 0, f.last; frameNumber < 150; frameNumber++ {
				if random.IntN(30) == 0 {
					last.Epoch++
					steps = append(steps, f.startEpoch)
				}
				var entries []*logentry.Entry
				var aborted []uint64
				for range 1 + random.IntN(8) {
					last.Index++
					entry, isAborted := &logentry.Entry{Kind: logentry.KindWrite}, random.IntN(6) == 0
					for range 1 + random.IntN(3) {
						write := newPut(bookings+api.TableID(random.IntN(3)), fmt.Sprint("k", random.IntN(50))).Writes[0]
						entry.Writes = append(entry.Writes, write)
						if name := tableNames[write.Table]; name != "" && !isAborted {
							committed = append(committed, loggedWrite{name, write.Key, fmt.Sprintf("%v %s %s", last, name, write.Key)})
						}
					}
					if entries = append(entries, entry); isAborted {
						aborted = append(aborted, last.Index)
					}
				}
				pause := time.Duration(random.IntN(4)) * time.Millisecond
				steps = append(steps, func() {
					require.NoError(t, f.store.Apply(f.appendFrame(entries...), aborted))
					time.Sleep(pause)
				})
			}
			var consumers sync.WaitGroup
			defer consumers.Wait()
			for range 60 {
				request := api.ChangesRequest{
					Table: []string{"", "bookings", "events"}[random.IntN(3)], Limit: []int{1, 7, 1000}[random.IntN(3)],
					Block: []time.Duration{5 * time.Millisecond, time.Minute}[random.IntN(2)],
				}
				if count := []int{0, 1, 3, 16}[random.IntN(4)]; count > 0 {
					request.Partition = api.Partition{Index: random.IntN(count), Count: count}
					request.PartitionMask = random.Uint64N(1<<(count-request.Partition.Index)) * random.Uint64N(2)
				}
				var expected, actual []string
				for _, write := range committed {
					if (request.Table == "" || request.Table == write.table) && isSelected(write.key, &request) {
						expected = append(expected, write.text)
					}
				}
				consumers.Go(func() {
					// The timeout is per change, because a small cache makes the total depend on the CPU. It is below
					// the longer Block, so a missed wakeup fails.
					const changeTimeout = 45 * time.Second
					ctx, cancel := context.WithCancel(t.Context())
					defer cancel()
					timer := time.AfterFunc(changeTimeout, cancel)
					defer timer.Stop()
					for len(actual) < len(expected) && ctx.Err() == nil {
						page, err := f.ReadChanges(ctx, request)
						if !assert.NoError(t, err) {
							return
						}
						for _, change := range page.Changes {
							actual = append(actual, fmt.Sprintf("%v %s %s", change.Position, change.Table, change.Key))
							timer.Reset(changeTimeout)
						}
						request.After = page.Next
					}
					assert.Equal(t, expected, actual, "%+v", request)
				})
			}
			for _, step := range steps {
				step()
			}
		})
	}
}

func TestIndexEntriesAreOmitted(t *testing.T) {
	f := newFixture(t)
	entry := newPut(bookings, "row", "entry")
	entry.Writes[1].Table, entry.Writes[1].IsIndexEntry = created, true
	f.applyFrame(entry)
	f.requirePage(api.ChangesRequest{}, "1:1 1:1 put bookings row=vrow")
}

type countingStore struct {
	feed.Store
	abortedCallCount atomic.Int64
}

func (s *countingStore) ListAborted(firstIndex, lastIndex uint64) ([]uint64, error) {
	s.abortedCallCount.Add(1)
	return s.Store.ListAborted(firstIndex, lastIndex)
}

func TestPartitionsShareOneDecodeAndWakeOnlyForTheirOwnKeys(t *testing.T) {
	const partitionCount, frameCount = api.MaxPartitionCount, 100
	f := newFixture(t)
	f.applyFrame(newPut(bookings, "old"))
	cursor, busyKey := f.last, findKey(api.Partition{Index: 0, Count: partitionCount})
	synctest.Test(t, func(t *testing.T) {
		cluster, store := &countingCluster{Cluster: f}, &countingStore{Store: f.store}
		changes := feed.New(countingLog{f.log, &f.readCount}, store, cluster)
		var consumers sync.WaitGroup
		var keys []string
		for index := 1; index < partitionCount; index++ {
			partition := api.Partition{Index: index, Count: partitionCount}
			key := findKey(partition)
			keys = append(keys, key)
			consumers.Go(func() {
				request := api.ChangesRequest{After: cursor, Table: "bookings", Partition: partition, Limit: 1, Block: time.Minute}
				page, err := changes.ReadChanges(t.Context(), request)
				if assert.NoError(t, err) && assert.Len(t, page.Changes, 1) {
					assert.Equal(t, key, string(page.Changes[0].Key))
				}
			})
		}
		synctest.Wait()
		cluster.callCount.Store(0)
		for range frameCount {
			f.applyFrame(newPut(bookings, busyKey))
			time.Sleep(40 * time.Millisecond)
		}
		assert.Less(t, cluster.callCount.Load(), int64(partitionCount+frameCount), "no consumer has woken")
		f.applyFrame(newPut(bookings, keys...))
		consumers.Wait()
		assert.EqualValues(t, frameCount+1, f.readCount.Load())
		assert.EqualValues(t, frameCount+1, store.abortedCallCount.Load())
	})
}

// stalledLog blocks the reads up to lastStalledIndex until resumed is closed.
type stalledLog struct {
	feed.Log
	lastStalledIndex uint64
	resumed          chan struct{}
}

func (l stalledLog) Read(index uint64, maxBytes int) ([]logentry.Frame, error) {
	if index <= l.lastStalledIndex {
		<-l.resumed
	}
	return l.Log.Read(index, maxBytes)
}

func TestConsumersThatAreBehindTakeNoReaderOrTurnFromTheLiveOnes(t *testing.T) {
	f := newFixture(t)
	large := newPut(bookings, "large")
	large.Writes[0].Value = make([]byte, api.SmallPageBytes)
	f.applyFrame(newPut(events, "stalled"))
	stalledPosition := f.last
	f.applyFrame(slices.Repeat([]*logentry.Entry{large}, 2)...)
	synctest.Test(t, func(t *testing.T) {
		log := stalledLog{f.log, stalledPosition.Index, make(chan struct{})}
		changes, queue, backlogQueue := feed.New(log, f.store, f), fairshare.NewUserQueue(1, 1), fairshare.NewUserQueue(1, 1)
		readPage := func(after api.Position) {
			ctx, turn := fairshare.WithTurn(t.Context(), queue)
			turn.BacklogQueue = backlogQueue
			page, err := changes.ReadChanges(ctx, api.ChangesRequest{After: after, Limit: 1, Block: time.Minute})
			assert.NoError(t, err)
			assert.Len(t, page.Changes, 1)
		}
		readPage(stalledPosition) // It keeps the backlog's only turn.
		var behind, live sync.WaitGroup
		for range 10 {
			behind.Go(func() { readPage(api.Position{}) })
		}
		cursor := f.last
		live.Go(func() { readPage(cursor) })
		time.Sleep(10 * time.Second)
		f.applyFrame(large)
		live.Wait()
		close(log.resumed)
		behind.Wait()
	})
}

func TestCacheStaysWithinItsBoundAndIsEmptyWhenIdle(t *testing.T) {
	const cacheBytes = 1 << 20
	f := newFixture(t)
	f.applyFrame(newPut(bookings, "old"))
	synctest.Test(t, func(t *testing.T) {
		changes, entry := feed.New(f.log, f.store, f), newPut(bookings, "a")
		changes.SetCacheBytes(cacheBytes)
		entry.Writes[0].Value = make([]byte, 50_000)
		for range 100 {
			cursor := f.last
			f.applyFrame(entry)
			for _, after := range []api.Position{cursor, {}} {
				_, err := changes.ReadChanges(t.Context(), api.ChangesRequest{After: after, Limit: 1})
				require.NoError(t, err)
				require.LessOrEqual(t, changes.GetStats().CachedBytes, cacheBytes)
			}
		}
		require.Greater(t, changes.GetStats().CachedBytes, cacheBytes/2)
		time.Sleep(10 * time.Second)
		require.Zero(t, changes.GetStats().CachedBytes)
	})
}
