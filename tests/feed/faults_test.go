package feed_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

var (
	faultCount = flag.Int("faults", 12, "the faults of BenchmarkFaults")
	faultSeed  = flag.Uint64("seed", 0, "the seed of its faults")
)

// recordedFollower resumes after each error, and records what it gets.
type recordedFollower struct {
	query   client.ChangesQuery
	mutex   sync.Mutex
	changes []client.Change
}

func (r *recordedFollower) followChanges(ctx context.Context, b *testing.B, database *client.Client, maxPause time.Duration) {
	for query := r.query; sleep.For(ctx, pollInterval); {
		err := database.FollowChanges(ctx, query, func(_ context.Context, page client.ChangesPage) error {
			r.mutex.Lock()
			r.changes, query.After = append(r.changes, page.Changes...), page.Next
			r.mutex.Unlock()
			sleep.For(ctx, rand.N(maxPause))
			return nil
		})
		if ctx.Err() == nil && !errors.Is(err, client.ErrRefused) {
			b.Errorf("%+v ended with %v", query, err)
			return
		}
	}
}

func (r *recordedFollower) listChanges() []client.Change {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.changes
}

// BenchmarkFaults is a check that takes too long for CI. Under random faults, it compares the changes of several hundred
// consumers with one another and with the writers' results. Run it with -benchtime 1x.
func BenchmarkFaults(b *testing.B) {
	const partitionCount = 70
	cluster := clustertest.StartCluster(b, devcluster.Options{Groups: "a=3", NoWitness: true, ReadReplicas: "dr=2", RouterCount: 2})
	manifest := cluster.GetManifest()
	var addresses []string
	for _, node := range manifest.GetDataNodes() {
		addresses = append(addresses, node.ClientAddress)
	}
	connect := func(addresses ...string) *client.Client {
		return clustertest.NewClient(b, client.Options{Addresses: addresses})
	}
	database := connect(addresses[:3]...)
	routed := []*client.Client{connect(manifest.Routers[0].ClientAddress), connect(manifest.Routers[1].ClientAddress)}
	start, err := database.Commit(b.Context(), client.WriteOptions{Scope: "majority"}, client.Put("bookings", "start", nil))
	require.NoError(b, err)

	var running, writers sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	var followers []*recordedFollower
	addFollower := func(database *client.Client, query client.ChangesQuery, maxPause time.Duration) {
		query.After = start.Position
		follower := &recordedFollower{query: query}
		followers = append(followers, follower)
		running.Go(func() { follower.followChanges(ctx, b, database, maxPause) })
	}
	addFollower(database, client.ChangesQuery{}, 1)
	addFollower(connect(addresses[3:]...), client.ChangesQuery{Table: "bookings"}, 1)
	for index := range partitionCount {
		partition := client.Partition{Index: index, Count: partitionCount}
		addFollower(routed[0], client.ChangesQuery{Table: "bookings", Partition: partition}, 1)
		addFollower(routed[0], client.ChangesQuery{Table: "bookings", Partition: partition, Limit: 2}, 50*time.Millisecond)
		addFollower(routed[index%2], client.ChangesQuery{Consumer: "mail", Partition: partition}, 20*time.Millisecond)
		addFollower(routed[1], client.ChangesQuery{Consumer: "slow", Table: "bookings", Partition: partition}, 3*time.Second)
	}

	writeContext, stopWriters := context.WithCancel(ctx)
	defer stopWriters()
	var expectedCounts sync.Map
	scopes := []string{"majority", "ALL CLUSTER ABORT ON (timeout=300ms)", "ALL CLUSTER ABORT ON (timeout=5s)", "async"}
	for writer := range 24 {
		writers.Go(func() {
			for serial := 0; sleep.For(writeContext, pollInterval); serial++ {
				key, scope := fmt.Sprint(writer, "/", serial), scopes[writer%len(scopes)]
				value := make([]byte, []int{20_000, 50: 0}[rand.IntN(51)]+10)
				_, err := routed[writer/len(scopes)%2].Commit(ctx, client.WriteOptions{Scope: scope},
					client.Put("bookings", key, value), client.Put("bookings", fmt.Sprint("hot", writer), []byte(key)))
				if err == nil && scope != "async" {
					expectedCounts.Store(key, 1)
				} else if errors.Is(err, client.ErrAborted) || errors.Is(err, client.ErrRefused) {
					expectedCounts.Store(key, 0)
				} else if err != nil {
					assert.ErrorIs(b, err, client.ErrUnknown)
				}
			}
		})
	}
	injectRandomFaults(b, cluster, database)
	stopWriters()
	writers.Wait()
	var end client.Receipt
	require.Eventually(b, func() bool {
		end, err = database.Commit(ctx, client.WriteOptions{Scope: "majority"}, client.Put("bookings", "end", nil))
		return err == nil
	}, waitTimeout, pollInterval)
	require.Eventually(b, func() bool {
		return slices.ContainsFunc(followers[0].listChanges(), func(c client.Change) bool { return c.Version == end.Position })
	}, waitTimeout, pollInterval)

	all, actualCounts, movedCount, omittedCount := followers[0].listChanges(), map[string]int{}, 0, 0
	for _, change := range all {
		actualCounts[change.Key]++
		if change.Version != change.Position {
			movedCount++
		}
	}
	for key, count := range expectedCounts.Range {
		assert.Equal(b, count, actualCounts[key.(string)], key)
		omittedCount += 1 - count.(int)
	}
	for _, follower := range followers {
		partition := follower.query.Partition
		expected := slices.DeleteFunc(slices.Clone(all), func(change client.Change) bool {
			return computePartitionIndex(change.Key, partition.Count) != partition.Index
		})
		require.Eventually(b, func() bool { return len(follower.listChanges()) >= len(expected) }, 3*waitTimeout, time.Millisecond, "%+v", follower.query)
		require.True(b, assert.ObjectsAreEqual(expected, follower.listChanges()[:len(expected)]), "%+v", follower.query)
	}
	b.ReportMetric(float64(len(all)), "changes")
	b.ReportMetric(float64(movedCount), "waited-or-merged")
	b.ReportMetric(float64(omittedCount), "aborted-or-refused")
}

func injectRandomFaults(b *testing.B, cluster *devcluster.Cluster, database *client.Client) {
	random := rand.New(rand.NewPCG(*faultSeed, 0))
	for range *faultCount {
		sleep.For(b.Context(), 1500*time.Millisecond)
		status, err := database.GetStatus(b.Context())
		if err != nil || status.Leader == "" {
			continue
		}
		name := []string{"a1", "a2", "a3", "dr1", "dr2", "r1", "r2"}[random.IntN(7)]
		faults := [][][]string{
			{{"pause", name}, {"resume", name}},
			{{"kill", name}, {"start", name}},
			{{"pause", status.Leader}, {"resume", status.Leader}},
			{{"kill", status.Leader}, {"start", status.Leader}},
			{{"partition", status.Leader}, {"heal"}},
			{{"kill", "dr1"}, {"wipe", "dr1"}, {"start", "dr1"}},
		}
		for _, arguments := range faults[random.IntN(len(faults))] {
			require.NoError(b, cluster.InjectFault(arguments...))
			sleep.For(b.Context(), time.Duration(200+random.IntN(1200))*time.Millisecond)
		}
	}
}
