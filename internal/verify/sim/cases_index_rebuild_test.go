package sim

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// drawReferenceWrite returns a put or a delete for the table events, and the put's reference, or -1.
func (s *scenario) drawReferenceWrite() (operation api.Operation, reference int) {
	key, reference := fmt.Sprint("k", s.random.IntN(8)), s.random.IntN(12)
	if s.random.drawBool(0.2) {
		return api.Operation{Kind: api.OpDelete, Table: []byte("events"), Key: []byte(key)}, -1
	}
	return newPut("events", key, fmt.Sprintf(`{"reference":%d,"serial":%d}`, reference, len(s.oracle.calls))), reference
}

func (s *scenario) startReferenceWrites(count int, scope string) {
	for range count {
		operation, _ := s.drawReferenceWrite()
		s.startCall(s.findLeader().name, newWrite(scope, operation))
		s.runFor(s.random.drawDuration(0, 3*time.Millisecond))
	}
}

// startDoubtfulWrites mixes writes that a merge keeps with writes that commit, are never acknowledged, and that it omits. No write
// conflicts with an earlier one or waits for it, because the oracle lets no reply rest on a lost write of a majority.
func (s *scenario) startDoubtfulWrites() {
	references := map[string]int{}
	read := s.startCall(s.findLeader().name, api.Request{Kind: api.KindRange, Table: []byte("events"), Key: []byte("k"), Limit: 100})
	for _, current := range s.requireSuccess(read).Rows {
		var document struct{ Reference int }
		require.NoError(s.t, json.Unmarshal([]byte(decodeValue(current.Value)), &document))
		references[string(current.Key)] = document.Reference
	}
	for range 12 {
		operation, reference := s.drawReferenceWrite()
		for reference >= 0 && slices.Contains(slices.Collect(maps.Values(references)), reference) {
			reference++
			operation.Value = fmt.Appendf(nil, `{"reference":%d,"serial":%d}`, reference, len(s.oracle.calls))
		}
		scope := drawElement(s.random, "async", "async", "ALL CLUSTER DEGRADE ON (timeout=30s) TO MAJORITY CLUSTER")
		write := s.startCall(s.findLeader().name, newWrite(scope, operation))
		if s.runFor(4 * time.Millisecond); !write.hasError(api.CodeRefused) {
			references[string(operation.Key)] = reference
		}
	}
}

// mergeAfterMajorityLoss rolls back one replica, while the leader's disk is absent. The merge of that disk then keeps the
// asynchronous writes, and omits the others. It returns once the fence is lifted.
func (s *scenario) mergeAfterMajorityLoss() {
	leader := s.findLeader()
	restored := s.findNode("b1")
	if restored == leader {
		restored = s.findNode("c1")
	}
	names := leader.name + "," + restored.name
	s.confineLog(names)
	s.commitWrite("async", newPut("events", "grant", fmt.Sprintf(`{"serial":%d}`, len(s.oracle.calls))))
	restored.setStalled(true, host.QueueControl)
	s.runFor(5 * time.Millisecond)
	image := s.takeImage(restored)
	s.startCall(leader.name, newWrite(longAllScope, newPut("bookings", "waiting", "1"))) // It keeps the commit index below the fork.
	s.runFor(5 * time.Millisecond)
	s.startDoubtfulWrites()
	epoch := s.state.Epoch
	leader.kill()
	leader.setStalled(false, host.QueueBulk)
	restored.rollBackDisk(image)
	restored.setStalled(false, host.QueueControl)
	s.network.removeAllFaults()
	leader.unmountDisk()
	s.startNodes(names)
	s.waitForLeader(epoch + 1)
	leader.mountDisk()
	mergedCount := s.eventCounts["orphan_merged"] + s.random.IntN(8)
	leader.start()
	s.requireCondition(func() bool { return len(s.state.Fences) == 0 || s.eventCounts["orphan_merged"] > mergedCount })
	if s.runFor(s.random.drawDuration(0, time.Millisecond)); len(s.state.Fences) > 0 { // A successor repeats the merge.
		s.findLeader().process.control.Resign(metadata.Resignation{Epoch: s.state.Epoch, Successor: api.NoNode})
		s.waitForLeader(epoch + 2)
	}
	s.requireCondition(func() bool { return len(s.state.Fences) == 0 })
}

// Random seeds seldom combine a unique index, a fence and a pending loss. The second loss may interrupt the first rebuild.
func TestRandomWritesKeepARebuiltIndexUnique(t *testing.T) {
	forEachSeed(t, func(t *testing.T) {
		s := newScenario(t, threeNodesAndWitness, func(options *engine.Options) { options.IndexBuildRows = 1 })
		s.createIndex("events", "reference")
		s.queryKeys("events", "reference")
		s.startReferenceWrites(12, "all")
		s.runFor(20 * time.Millisecond)
		for range 2 {
			s.mergeAfterMajorityLoss()
			leader := s.findLeader()
			s.runFor(s.random.drawDuration(0, 5*time.Millisecond))
			leader.setStalled(true, host.QueueBulk)
			s.startReferenceWrites(20, "majority")
			s.runFor(time.Second)
		}
		for _, n := range s.nodes {
			n.setStalled(false, host.QueueBulk)
		}
		s.startReferenceWrites(20, "majority")
		require.Positive(t, s.eventCounts["index_predecessors_checked"])
	})
}
