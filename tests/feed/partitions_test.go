package feed_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
	"github.com/tervola/quorate/internal/frontend/feed/consumers"
)

// computePartitionIndex is the formula of docs/guide/feed.md.
func computePartitionIndex(key string, count int) int {
	return int(uint64(crc32.ChecksumIEEE([]byte(key))) * uint64(count) >> 32)
}

type pageJSON struct {
	Changes   []struct{ Key string }
	Partition client.Partition
}

func (p pageJSON) listKeys() (keys []string) {
	for _, change := range p.Changes {
		keys = append(keys, change.Key)
	}
	return keys
}

// putKeys commits one transaction, and returns its keys by partition.
func (f *fixture) putKeys(prefix string, partitionCount int) [][]string {
	keys := make([][]string, partitionCount)
	var operations []client.Operation
	for serial := range 10 * partitionCount {
		key := fmt.Sprint(prefix, serial)
		index := computePartitionIndex(key, partitionCount)
		keys[index] = append(keys[index], key)
		operations = append(operations, client.Put("bookings", key, nil))
	}
	f.commitOperations(operations...)
	return keys
}

func TestEveryInterfaceSelectsTheSamePartitions(t *testing.T) {
	const count = 3
	f := startFixture(t, devcluster.Options{RouterCount: 1})
	start := f.putKey("earlier")
	expected := f.putKeys("k", count)
	leader, _ := f.listNodes()
	httpAddresses := map[string]string{
		leader.ClientAddress: leader.HTTPAddress, f.getRouterAddress(): f.GetManifest().Routers[0].HTTPAddress,
	}
	for index, keys := range expected {
		for address, httpAddress := range httpAddresses {
			var actual []string
			line := fmt.Sprintf("CHANGES %v PARTITION %d %d BLOCK 60000", start, index, count)
			for _, change := range f.sendRESP(address, line).GetField("changes").Elements {
				actual = append(actual, change.GetField("key").GetText())
			}
			assert.Equal(t, keys, actual)
			_, reply := f.sendHTTP(http.MethodPost, httpAddress+"/v1/changes", fmt.Sprintf(
				`{"position": "%v", "partition": {"index": %d, "count": %d}, "block_ms": 60000}`, start, index, count))
			assert.Equal(t, keys, decodeJSON[pageJSON](t, reply).listKeys())
		}
		partition := client.Partition{Index: index, Count: count}
		f.requireKeys(f.database, client.ChangesQuery{After: start, Table: "bookings", Partition: partition}, keys...)
		output := f.runCommand("changes", start.String(), "--partition", partition.String(), "--json")
		assert.Equal(t, keys, decodeJSON[pageJSON](t, output).listKeys())
	}

	actual := make([][]string, count)
	addPage := func(line string) {
		page := decodeJSON[pageJSON](t, line)
		actual[page.Partition.Index] = append(actual[page.Partition.Index], page.listKeys()...)
	}
	for line := range strings.Lines(f.runCommand("changes", start.String(), "--partitions=3", "--consumer=cli", "--json")) {
		addPage(line)
	}
	assert.Equal(t, expected, actual)
	follower := f.newCommand("changes", "--partitions=3", "--consumer=cli", "--follow", "--json")
	output, err := follower.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, follower.Start())
	defer func() { _, _ = follower.Process.Kill(), follower.Wait() }()
	expected, actual = f.putKeys("later", count), make([][]string, count)
	for lines := bufio.NewScanner(output); len(slices.Concat(actual...)) < 10*count && lines.Scan(); {
		addPage(lines.Text())
	}
	assert.Equal(t, expected, actual)

	for _, arguments := range []string{"3 3", "-1 3", "0 0", "0 513", "0", "a b", "0 2 PARTITION 1 2"} {
		for _, address := range []string{leader.ClientAddress, f.getRouterAddress()} {
			assert.Regexp(t, "(?i)^ERR .*partition", f.sendRESP(address, "CHANGES 0:0 PARTITION "+arguments).GetText())
		}
	}
	for _, flags := range []string{"--partition=3/3", "--partition=3", "--partitions=513", "--partition=0/2 --partitions=2"} {
		output, err := f.newCommand(strings.Fields("changes " + flags)...).CombinedOutput()
		require.Error(t, err, flags)
		assert.Contains(t, string(output), "partition")
	}
}

func TestEachPartitionHasItsOwnCursorAndLag(t *testing.T) {
	f := startFixture(t, devcluster.Options{RouterCount: 1})
	newQuery := func(index int) client.ChangesQuery {
		return client.ChangesQuery{Consumer: "mail", Table: "bookings", StartsNow: true, Partition: client.Partition{Index: index, Count: 3}}
	}
	start := f.putKey("earlier")
	earlierKeys := f.putKeys("a", 3)
	f.requireKeys(f.database, newQuery(0))
	keys := f.putKeys("b", 3)

	first := newQuery(0)
	first.After = f.requireKeys(f.database, first, keys[0]...)
	f.requireKeys(f.database, first)
	f.requireKeys(f.database, newQuery(0))
	// A worker that starts late has missed nothing, and one that brings its own cursor starts there.
	f.requireKeys(f.database, newQuery(1), keys[1]...)
	migrated := newQuery(2)
	migrated.After = start
	f.requireKeys(f.database, migrated, slices.Concat(earlierKeys[2], keys[2])...)

	leader, _ := f.listNodes()
	f.waitUntil("only the partitions without an acknowledgement lag", func() bool {
		_, metrics := f.sendHTTP(http.MethodGet, leader.HTTPAddress+"/metrics", "")
		return regexp.MustCompile(`lag_seconds\{consumer="mail",partition="0"\} 0\n` +
			`.*partition="1"\} [0-9.]*[1-9].*\n.*partition="2"\} [0-9.]*[1-9]`).MatchString(metrics)
	})
	assert.Regexp(t, `mail 0/3 .* 0s\n.*mail 1/3 .*\n.*mail 2/3 .*`+start.String(), f.runCommand("consumer", "list"))

	f.requireKeys(f.database, client.ChangesQuery{Consumer: "whole", StartsNow: true})
	for line, expected := range map[string]string{
		"CONSUMER mail TABLE bookings PARTITION 0 4": `ERR consumer "mail" has a partition count of 3, but the request has a partition count of 4`,
		"CONSUMER mail TABLE bookings":               `ERR consumer "mail" has a partition count of 3, but the request has no partitions`,
		"CONSUMER whole PARTITION 0 2":               `ERR consumer "whole" has no partitions`,
		"CONSUMER mail PARTITION 0 3":                `ERR consumer "mail" follows table "bookings"`,
	} {
		assert.Contains(t, f.sendRESP(f.getRouterAddress(), "CHANGES $ "+line).GetText(), expected)
	}

	f.runCommand("consumer", "drop", "whole")
	f.runCommand("consumer", "drop", "mail")
	f.requireKeys(f.database, newQuery(0))
	f.requireKeys(f.database, newQuery(2))
	f.runCommand("consumer", "drop", "mail")

	const maxCount = consumers.MaxUserCursorCount / 512
	for serial := range maxCount + 1 {
		query := client.ChangesQuery{Consumer: fmt.Sprint("wide", serial), Partition: client.Partition{Index: 511, Count: 512}}
		if _, err := f.database.GetChanges(t.Context(), query); serial < maxCount {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "the limit is 4096 cursors for each user")
		}
	}
	f.runCommand("consumer", "drop", "wide0")
	listed, err := f.database.ListConsumers(t.Context())
	require.NoError(t, err)
	assert.Len(t, listed, (maxCount-1)*512)
}

func TestBlockedPartitionOfABusyTableSavesItsCursor(t *testing.T) {
	f := startFixture(t, devcluster.Options{RouterCount: 1})
	require.Equal(t, []int{1, 0}, []int{computePartitionIndex("booking-1", 2), computePartitionIndex("booking-2", 2)})
	f.sendRESP(f.getRouterAddress(), "CHANGES $ CONSUMER mail PARTITION 0 2")
	var blocked sync.WaitGroup
	defer blocked.Wait()
	defer f.putKey("booking-2")
	blocked.Go(func() {
		reply := f.sendRESP(f.getRouterAddress(), "CHANGES $ CONSUMER mail PARTITION 0 2 BLOCK 300000")
		assert.Len(t, reply.GetField("changes").Elements, 1)
	})
	for range 2 {
		position := f.putKey("booking-1")
		f.waitUntil("the cursor has passed the other partition's write", func() bool {
			listed, err := f.database.ListConsumers(t.Context())
			return err == nil && !listed[0].Position.Less(position)
		})
	}
}

// Each key's counter rises by one with each write, so a gap, a repetition or a change of order shows.
func TestPartitionsKeepEachKeysOrderAcrossAFailoverAndARestart(t *testing.T) {
	const partitionCount, keyCount, writesPerPhase = 8, 24, 300
	f := startFixture(t, devcluster.Options{RouterCount: 1})
	start := f.putKey("earlier")
	writeContext, stopWriters := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stopWriters()
	var writeCount atomic.Int64
	for serial := range keyCount {
		writers.Go(func() {
			for sleep.For(writeContext, pollInterval) {
				_, err := f.database.Commit(t.Context(), client.WriteOptions{Scope: "majority"}, client.Add("bookings", fmt.Sprint(serial), 1))
				if err == nil {
					writeCount.Add(1)
				} else {
					assert.NotErrorIs(t, err, client.ErrUnknown)
				}
			}
		})
	}

	type follower struct {
		database    *client.Client
		query       client.ChangesQuery
		counters    [keyCount]int
		changeCount atomic.Int64
	}
	routed := clustertest.NewClient(t, client.Options{Addresses: []string{f.getRouterAddress()}})
	followers := []*follower{
		{database: f.database, query: client.ChangesQuery{After: start, Consumer: "direct", Table: "bookings"}},
		{database: routed, query: client.ChangesQuery{After: start, Consumer: "routed"}},
		{database: routed, query: client.ChangesQuery{After: start, Table: "bookings", Limit: 2}},
	}
	errStopped := errors.New("stopped")
	startFollower := func(w *follower) (stop func()) {
		ctx, cancel := context.WithCancelCause(t.Context())
		var running sync.WaitGroup
		var pageCounts [partitionCount]int
		running.Go(func() {
			err := w.database.FollowPartitions(ctx, w.query, partitionCount, func(_ context.Context, page client.ChangesPage) error {
				pageCounts[page.Partition.Index]++
				for _, change := range page.Changes {
					serial, _ := strconv.Atoi(change.Key)
					counter, _ := strconv.Atoi(string(change.Value))
					assert.Equal(t, computePartitionIndex(change.Key, partitionCount), page.Partition.Index)
					if counter <= w.counters[serial] && pageCounts[page.Partition.Index] == 1 {
						continue // The last page before the restart may lack its acknowledgement.
					}
					assert.Equal(t, w.counters[serial]+1, counter, "key %s of %+v", change.Key, w.query)
					w.counters[serial] = counter
					w.changeCount.Add(1)
				}
				return nil
			})
			assert.ErrorIs(t, err, errStopped)
		})
		return func() {
			cancel(errStopped)
			running.Wait()
		}
	}
	runPhase := func() {
		target := writeCount.Load() + writesPerPhase
		f.waitUntil("the followers have the phase's writes", func() bool {
			return t.Failed() || !slices.ContainsFunc(followers, func(w *follower) bool { return w.changeCount.Load() < target })
		})
	}
	stopFirst := startFollower(followers[0])
	defer stopFirst()
	defer startFollower(followers[1])()
	defer startFollower(followers[2])()
	runPhase()
	leader, _ := f.listNodes()
	require.NoError(t, f.InjectFault("kill", leader.Name))
	runPhase()
	stopFirst()
	defer startFollower(followers[0])()
	runPhase()
	stopWriters()
	writers.Wait()
	for _, w := range followers {
		f.waitUntil("the follower has every write", func() bool { return t.Failed() || w.changeCount.Load() == writeCount.Load() })
	}
}

func TestRouterSpreadsPartitionsAndLeavesEachFrozenReplica(t *testing.T) {
	const partitionCount, keyCount = api.MaxPartitionCount, 320 // Each group of partitions has one node.
	f := startFixture(t, devcluster.Options{RouterCount: 1})
	leader, replicas := f.listNodes()
	f.database = clustertest.NewClient(t, client.Options{Addresses: []string{leader.ClientAddress}})
	routed := clustertest.NewClient(t, client.Options{Addresses: []string{f.getRouterAddress()}})
	query := client.ChangesQuery{After: f.putKey("earlier"), Table: "bookings", Block: time.Minute}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	var changeCount atomic.Int64
	running.Go(func() {
		assert.ErrorIs(t, routed.FollowPartitions(ctx, query, partitionCount, func(_ context.Context, page client.ChangesPage) error {
			changeCount.Add(int64(len(page.Changes)))
			return nil
		}), context.Canceled)
	})
	for round, replica := range replicas {
		f.waitUntil("both replicas serve pages", func() bool {
			before := []int{f.getPageCount(replicas[0]), f.getPageCount(replicas[1])}
			time.Sleep(2 * time.Second)
			return f.getPageCount(replicas[0]) > before[0] && f.getPageCount(replicas[1]) > before[1]
		})
		require.NoError(t, f.InjectFault("pause", replica.Name))
		f.putKeys(replica.Name, keyCount/10)
		f.waitUntil("every change has arrived", func() bool { return changeCount.Load() == int64((round+1)*keyCount) })
		require.NoError(t, f.InjectFault("resume", replica.Name))
	}
}

func (f *fixture) getPageCount(node devcluster.Node) int {
	_, metrics := f.sendHTTP(http.MethodGet, node.HTTPAddress+"/metrics", "")
	count, err := strconv.Atoi(regexp.MustCompile(`(?m)^quorate_feed_pages_total (\d+)`).FindStringSubmatch(metrics)[1])
	require.NoError(f.t, err)
	return count
}
