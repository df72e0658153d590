package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// createIndex returns once the leader knows the index of indexDefinitions called name.
func (s *scenario) createIndex(table, name string) {
	s.t.Helper()
	command := metadata.Command{CreateIndex: &metadata.IndexCommand{Table: table, Index: *findIndexDefinition(name)}}
	s.proposeOn(s.findLeader(), command, nil)
	s.requireCondition(func() bool { return s.state.FindIndex(s.state.FindTable(table).ID, name) != nil })
	s.runFor(20 * time.Millisecond)
}

// queryKeys returns the keys of an index's rows, once it is ready.
func (s *scenario) queryKeys(table, name string) (keys []string) {
	s.t.Helper()
	id := s.state.FindIndex(s.state.FindTable(table).ID, name).ID
	s.requireCondition(func() bool { return s.readIndexProgress(s.findLeader().process.store, id).IsReady })
	for _, returned := range s.requireSuccess(s.startCall(s.findLeader().name, newFullQuery(table, name))).Rows {
		keys = append(keys, string(returned.Key))
	}
	return keys
}

func (s *scenario) requireNotReady(table, name string) {
	s.t.Helper()
	query := s.startCall(s.findLeader().name, newFullQuery(table, name))
	s.requireError(api.CodeRefused, query)
	require.Equal(s.t, api.ErrorIndexNotReady, query.Response.Error.Reason)
}

func newReferencePut(table, key string, reference int) api.Operation {
	return newPut(table, key, fmt.Sprintf(`{"reference":%d}`, reference))
}

func TestBuildAwaitsAWriteThatWasSuspendedBeforeTheIndex(t *testing.T) {
	s := newScenario(t, threeByThree)
	waiting := s.startSuspendedWrite(longAllScope, newReferencePut("bookings", "held", 1))
	s.createIndex("bookings", "reference")
	s.runFor(time.Second)
	s.requireNotReady("bookings", "reference")
	s.startNodes("c3")
	s.requireSuccess(waiting)
	require.Equal(t, []string{"held"}, s.queryKeys("bookings", "reference"))
}

func TestBuildAwaitsAnUnappliedWrite(t *testing.T) {
	s := newScenario(t, threeByThree)
	leader := s.findLeader()
	leader.setStalled(true, host.QueueApply)
	s.commitWrite("majority", newReferencePut("bookings", "unapplied", 1))
	s.createIndex("bookings", "reference")
	leader.setStalled(false, host.QueueApply)
	require.Equal(t, []string{"unapplied"}, s.queryKeys("bookings", "reference"))
}

func TestBuildAwaitsTheMerge(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.createOrphan(newReferencePut("events", "orphan", 1))
	s.createIndex("events", "reference")
	s.runFor(time.Second)
	s.requireNotReady("events", "reference")
	s.restartUntilLifted("a1")
	require.Equal(t, []string{"orphan"}, s.queryKeys("events", "reference"))
}

func TestFencedTableWithAnIndexRefusesEveryWriteAndMergesItsEntries(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.createIndex("events", "reference")
	s.commitWrite("majority", newReferencePut("events", "moved", 1), newReferencePut("events", "other", 2))
	s.queryKeys("events", "reference")
	_, leader := s.createOrphan(newReferencePut("events", "moved", 3))
	s.requireError(api.CodeRefused, s.startCall(leader, newWrite("majority", newReferencePut("events", "duplicate", 3))))
	require.True(t, s.requireSuccess(s.startCall(leader, newFullQuery("events", "reference"))).InDoubt)
	s.restartUntilLifted("a1")
	require.Equal(t, []string{"other", "moved"}, s.queryKeys("events", "reference"))
}

// Two rows have one value, and the build has passed only the first when the second gives it up.
func TestRemovalDuringABuildKeepsTheEntryOfAnotherRow(t *testing.T) {
	s := newScenario(t, threeByThree, func(options *engine.Options) { options.IndexBuildRows = 1 })
	for i := range 200 {
		s.commitWrite("majority", newReferencePut("bookings", fmt.Sprintf("k%03d", i), i%199))
	}
	s.createIndex("bookings", "reference")
	require.Less(t, s.eventCounts["index_batch_logged"], 100)
	s.commitWrite("majority", newReferencePut("bookings", "k199", 199))
	require.Len(t, s.queryKeys("bookings", "reference"), 200)
}

// The build reads a row of a write that then aborts. For a unique index, it also reads that write's entry.
func TestBuildRestartsWhenAWriteThatItHasReadAborts(t *testing.T) {
	for _, name := range []string{"status", "reference"} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, threeByThree)
			s.commitWrite("majority", newPut("bookings", "k", `{"group":1,"reference":1}`))
			leader := s.findLeader()
			leader.setStalled(true, host.QueueBulk)
			s.createIndex("bookings", name)
			s.killNodes("c3")
			put := newPut("bookings", "k", `{"group":2,"reference":2}`)
			aborted := s.startCall("a1", newWrite("ALL CLUSTER ABORT ON (timeout=150ms)", put))
			s.runFor(10 * time.Millisecond)
			leader.setStalled(false, host.QueueBulk)
			s.requireError(api.CodeAborted, aborted)
			require.Positive(t, s.eventCounts["index_build_row_changed"])
			require.Equal(t, []string{"k"}, s.queryKeys("bookings", name))
		})
	}
}

func TestDuplicateOfAWriteThatAbortsIsNoConflict(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.createIndex("bookings", "reference")
	s.queryKeys("bookings", "reference")
	s.killNodes("c3")
	aborted := s.startCall("a1", newWrite("ALL CLUSTER ABORT ON (timeout=150ms)", newReferencePut("bookings", "first", 1)))
	s.runFor(10 * time.Millisecond)
	second := s.startCall("a1", newWrite("majority", newReferencePut("bookings", "second", 1)))
	s.runFor(50 * time.Millisecond)
	require.False(t, second.isCompleted())
	s.requireError(api.CodeAborted, aborted)
	s.requireSuccess(second)
	require.Equal(t, []string{"second"}, s.queryKeys("bookings", "reference"))
}

func TestIndexesUnderRandomFaults(t *testing.T) {
	t.Parallel()
	eventCounts := map[string]int{}
	for _, first := range []uint64{firstIndexedSeed, firstDocumentSeed} {
		for seed := first; seed < first+50; seed++ {
			if seed%indexedSeedInterval >= indexedSeedCount {
				continue
			}
			result := RunSeed(seed, nil)
			assert.Nil(t, result.Failure, "seed %d: %v", seed, result.Failure)
			for name, count := range result.EventCounts {
				eventCounts[name] += count
			}
		}
	}
	for _, name := range []string{
		"ready_index_checked", "query_checked", "index_conflict_checked", "failed_build_checked", "index_build_row_changed",
		"orphan_merged", "write_resumed", "keys_expired",
	} {
		assert.Positive(t, eventCounts[name], name)
	}
}

// The seed ends in need of `quorate recover`, before any store has applied the committed row that has failed a build.
func TestSeedInWhichAnUnappliedWriteFailsABuild(t *testing.T) {
	t.Parallel()
	require.Nil(t, RunSeed(930000625, nil).Failure)
}

// The merge of such a fence may omit a write whose successor it keeps.
func TestIndexBehindAFenceWithAPendingLossIsBuiltAgain(t *testing.T) {
	s := newScenario(t, threeNodesAndWitness)
	s.createIndex("events", "reference")
	s.queryKeys("events", "reference")
	parent := s.state.FindTable("events").ID
	earlier := s.state.FindIndex(parent, "reference").ID
	s.confineLog("a1")
	s.commitWrite("async", newReferencePut("events", "k", 1))
	s.killNodes("a1,b1")
	s.network.removeAllFaults()
	s.findNode("a1").unmountDisk()
	s.startNodes("a1,b1")
	s.waitForLeader(2)
	require.True(t, s.state.Fences[0].HasPendingLoss)
	require.NotEqual(t, earlier, s.state.FindIndex(parent, "reference").ID)
	require.True(t, s.state.FindIndex(parent, "reference").Index.IsRebuilt)
	s.findNode("a1").mountDisk()
	s.restartUntilLifted("a1")
	require.Equal(t, []string{"k"}, s.queryKeys("events", "reference"))
}

// The merge omits a write that has given "changed" its value, and has freed that of "kept". It keeps
// the later writes, whose changes of the index name neither value, or remove it.
func TestRebuiltUniqueIndexAcceptsOnlyValuesThatNoRowHas(t *testing.T) {
	s := newScenario(t, threeNodesAndWitness)
	s.createIndex("events", "reference")
	s.queryKeys("events", "reference")
	s.commitWrite("all", newReferencePut("events", "changed", 1), newReferencePut("events", "kept", 2))
	s.orphanMajorityWrites(func() {
		s.startCall("a1", newWrite("ALL CLUSTER DEGRADE ON (timeout=30s) TO MAJORITY CLUSTER", // It commits, but is never acknowledged.
			newReferencePut("events", "changed", 3), newReferencePut("events", "kept", 4)))
		s.runFor(5 * time.Millisecond)
		s.commitWrite("async", newPut("events", "changed", `{"reference":3,"serial":1}`), newReferencePut("events", "deleted", 2))
		s.commitWrite("async", api.Operation{Kind: api.OpDelete, Table: []byte("events"), Key: []byte("deleted")})
	})
	getIndex := func() *metadata.Index { return s.state.FindIndex(s.state.FindTable("events").ID, "reference").Index }
	predecessors := getIndex().Predecessors
	require.Len(t, predecessors, 1)

	leader := s.findLeader().name
	s.killNodes(leader)
	s.startNodes(leader)
	s.waitForLeader(3)
	require.Equal(t, predecessors, getIndex().Predecessors, "expected no predecessor for an index that is still empty")
	s.findNode("a1").mountDisk()
	s.startNodes("a1")
	s.requireCondition(func() bool { return len(s.state.Fences) == 0 })
	s.findLeader().setStalled(true, host.QueueBulk)
	s.runFor(20 * time.Millisecond)
	s.requireNotReady("events", "reference")
	s.requireValue("events", "changed", `{"reference":3,"serial":1}`)
	s.requireValue("events", "kept", `{"reference":2}`)

	startPut := func(key string, reference int) *call {
		return s.startCall(s.findLeader().name, newWrite("majority", newReferencePut("events", key, reference)))
	}
	s.requireError(api.CodeRefused, startPut("duplicate", 2))
	s.requireError(api.CodeRefused, startPut("duplicate", 3))
	s.requireSuccess(startPut("new", 5))
	s.requireError(api.CodeConflict, startPut("duplicate", 5))

	s.findLeader().setStalled(false, host.QueueBulk)
	require.Equal(t, []string{"grant", "kept", "changed", "new"}, s.queryKeys("events", "reference"))
	s.requireCondition(func() bool { return len(getIndex().Predecessors) == 0 })
	require.Nil(t, s.state.GetTable(predecessors[0]))
	s.requireSuccess(startPut("successor", 1))
}
