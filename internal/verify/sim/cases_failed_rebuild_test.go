package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// orphanMajorityWrites calls sendWrites while only a1 and b1 get the log. b1 then rolls those writes back, and a1 restarts
// without its disk, so events is fenced under a pending loss.
func (s *scenario) orphanMajorityWrites(sendWrites func()) {
	s.confineLog("a1,b1")
	s.commitWrite("async", newPut("events", "grant", "{}"))
	restored := s.findNode("b1")
	restored.setStalled(true, host.QueueControl)
	s.runFor(5 * time.Millisecond)
	image := s.takeImage(restored)
	s.startCall("a1", newWrite(longAllScope, newPut("bookings", "waiting", "1"))) // It keeps the commit index below the fork.
	s.runFor(5 * time.Millisecond)
	sendWrites()
	s.runFor(5 * time.Millisecond)
	s.killNodes("a1")
	restored.rollBackDisk(image)
	restored.setStalled(false, host.QueueControl)
	s.network.removeAllFaults()
	s.findNode("a1").unmountDisk()
	s.startNodes("a1,b1")
	s.waitForLeader(2)
}

// mergeDuplicateReference leaves the rows "first" and "second" of events with the reference 1, and "unscanned" with 2. The
// merge omits the write that has freed that value, and keeps the one that has taken it.
func (s *scenario) mergeDuplicateReference() {
	s.createIndex("events", "reference")
	s.queryKeys("events", "reference")
	s.commitWrite("all", newReferencePut("events", "first", 1), newReferencePut("events", "unscanned", 2))
	s.orphanMajorityWrites(func() {
		s.startCall("a1", newWrite("ALL CLUSTER DEGRADE ON (timeout=30s) TO MAJORITY CLUSTER", newReferencePut("events", "first", 3)))
		s.runFor(5 * time.Millisecond)
		s.commitWrite("async", newReferencePut("events", "second", 1))
	})
	s.findNode("a1").mountDisk()
	s.restartUntilLifted("a1")
}

// F935: the build stops at the duplicate, and the index constrains writes until an operator has corrected a row.
func TestUniqueIndexWhoseRebuildHasFailedAcceptsNoFurtherDuplicate(t *testing.T) {
	s := newScenario(t, threeNodesAndWitness)
	s.mergeDuplicateReference()
	s.runFor(time.Second)
	startPut := func(key string, reference int) *call {
		return s.startCall(s.findLeader().name, newWrite("majority", newReferencePut("events", key, reference)))
	}
	s.requireError(api.CodeRefused, startPut("third", 1))
	s.requireError(api.CodeRefused, startPut("third", 2))
	s.requireSuccess(startPut("new", 4))
	s.requireError(api.CodeConflict, startPut("third", 4))
	getIndex := func() *metadata.Index { return s.state.FindIndex(s.state.FindTable("events").ID, "reference").Index }
	require.Equal(t, metadata.DuplicateCause, getIndex().Failure)
	status := s.startCall(s.findLeader().name, api.Request{Kind: api.KindStatus, Table: []byte("events")})
	s.requireSuccess(status)
	require.Contains(t, string(status.Response.Value), `key \"second\": unique index \"reference\" has the same value for key \"first\"`)
	s.requireNotReady("events", "reference")
	require.Len(t, s.oracle.failedIndexes, 1, "checkFailedBuilds covers a rebuild")

	s.createIndex("sailings", "reference")
	require.Empty(t, s.queryKeys("sailings", "reference"))

	s.createIndex("events", "reference")
	s.requireCondition(func() bool { return getIndex().Failure != "" })
	s.requireSuccess(startPut("second", 5))
	s.runFor(time.Second)
	s.createIndex("events", "reference")
	require.Equal(t, []string{"grant", "first", "unscanned", "new", "second"}, s.queryKeys("events", "reference"))
	s.requireCondition(func() bool { return len(getIndex().Predecessors) == 0 })
	s.requireError(api.CodeConflict, startPut("third", 1))
}
