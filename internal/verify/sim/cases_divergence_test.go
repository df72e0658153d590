package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// Three faulty disks exceed what five data nodes tolerate. See journal/bugs/f283-divergence-names-merged-writes.md.
func TestLossRecordOfADivergedNodeOmitsAMergedWrite(t *testing.T) {
	s := newScenario(t, topology{5, 1, true})
	holder, restored, diverged := s.findNode("a1"), s.findNode("b1"), s.findNode("c1")
	s.commitWrite("all", newPut("bookings", "earlier", "1"))
	s.killNodes("d1,e1")
	s.runFor(2 * time.Second)
	restored.setStalled(true, host.QueueLog)
	s.commitWrite("async", newPut("bookings", "weak", "1"))
	restored.setStalled(false, host.QueueLog)
	s.runFor(20 * time.Millisecond)
	restored.setStalled(true, host.QueueControl)
	s.runFor(5 * time.Millisecond)
	image := s.takeImage(restored)
	// The oracle ends the run if two nodes apply different frames at one index.
	for _, n := range s.getNodes("a1,b1,c1") {
		n.setStalled(true, host.QueueApply)
	}
	writes := s.startPipeline("a1", newWrite("majority", newPut("bookings", "k", "1")),
		newWrite("async", newPut("bookings", "weak", "2")))
	lost, merged := s.requireSuccess(writes[0]).Receipt.Position, s.requireSuccess(writes[1]).Receipt.Position
	// Only c1 stores a frame whose CommitIndex includes both writes.
	holder.setStalled(true, host.QueueLog)
	s.startCall("a1", newWrite("majority", newPut("bookings", "later", "1")))
	s.runFor(10 * time.Millisecond)
	restored.rollBackDisk(image)
	holder.isDiskFull = true // The interrupted append stores nothing.
	for _, n := range []*node{holder, diverged} {
		n.kill()
		n.unmountDisk()
	}
	holder.isDiskFull = false
	for _, n := range s.getNodes("a1,b1,c1") {
		n.setStalled(false, host.QueueApply, host.QueueLog, host.QueueControl)
	}
	s.startNodes("a1,b1,c1,d1,e1")
	s.waitForLeader(2)
	holder.mountDisk()
	s.restartUntilLifted("a1")
	s.requireValue("bookings", "weak", "2")
	require.True(t, s.oracle.isNamedByLossRecord(s.oracle.writes[lost]))
	require.False(t, s.oracle.isNamedByLossRecord(s.oracle.writes[merged]))

	diverged.mountDisk()
	s.oracle.divergedNodes = newNodeSet(diverged)
	command := metadata.Command{RecordDivergence: []api.Position{diverged.disk.log.getLast()}}
	s.startNodes("c1")
	s.requireCondition(func() bool { return s.eventCounts["history_diverged"] > 0 })
	s.requireSuccess(s.startCall("b1", api.Request{Kind: api.KindAwait, Position: merged}))

	// Only the server proposes this command, so the test applies it to a copy of the state.
	proposal := &metadata.Proposal{Operator: &metadata.OperatorCommand{Command: command}}
	state := metadata.ReplicatedState{State: s.state}.ApplyProposal(proposal).State
	require.Len(t, state.Losses, len(s.state.Losses)+1)
	added, store := &state.Losses[len(state.Losses)-1], s.findLeader().process.store
	require.Contains(t, added.Tables, s.state.FindTable("bookings").ID)
	require.True(t, state.HasFinalMarkers(store.GetApplied()))
	page, err := state.ReadLossPage(store, added, 0)
	require.NoError(t, err)
	isListed := func(position api.Position) bool {
		return added.Epoch == position.Epoch && slices.ContainsFunc(page.Runs, func(run metadata.IndexRun) bool {
			return run.AfterIndex < position.Index && (run.LastIndex == 0 || position.Index <= run.LastIndex)
		})
	}
	require.True(t, isListed(lost))
	require.False(t, isListed(merged))
	s.expectedChecker = CheckerDurability
}
