package merge

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/host/hosttest"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/scope"
	"github.com/tervola/quorate/internal/storage"
)

// The nodes of a fixture. oldLeader led fencedEpoch, and newLeader leads the next.
const (
	newLeader api.NodeID = iota
	replica
	oldLeader
	nodeCount

	allNodes api.NodeSet = 1<<nodeCount - 1
)

const (
	fencedEpoch              = 1
	forkIndex                = 10
	fencedTable  api.TableID = 1
	stepInterval             = 10 * time.Millisecond
)

// weakRule is met by any one node, so only the reports of all three cover its grant.
var weakRule = scope.NewRule("ANY 1 CLUSTER", allNodes, 1)

// fixture connects a Merger to a Reporter for each node. The test stands for the control plane and the leader's log.
type fixture struct {
	metadata.Link
	t      *testing.T
	host   *hosttest.Host
	state  *metadata.State
	store  scriptedStore
	nodes  [nodeCount]scriptedNode
	merger *Merger
	// entries holds what the Merger has logged after the epoch's first entry, and commands what it has proposed.
	entries  []*logentry.Entry
	commands []metadata.LeaderCommand
	// isApplyStalled keeps entries from becoming visible, and isOnOneNode from becoming redundant.
	isApplyStalled, isOnOneNode bool
	// isControlStalled discards the commands that only add to the fence.
	isControlStalled bool
}

// scriptedNode is a node's orphan log, which it reads one frame at a time.
type scriptedNode struct {
	storage.Log
	reporter   *Reporter
	report     Message
	frames     []logentry.Frame
	isDown     bool
	fetchCount int
}

func (n *scriptedNode) ReadOrphans(_, index uint64, _ int) ([]logentry.Frame, error) {
	offset := slices.IndexFunc(n.frames, func(frame logentry.Frame) bool { return frame.LastIndex >= index })
	return n.frames[offset : offset+1], nil
}

// scriptedStore is the state that the leader has applied.
type scriptedStore struct {
	storage.Store
	lastMerged uint64
	// aborted holds the skipped indexes. copyIndex, unless 0, is the entry that has resumed them.
	aborted   []uint64
	copyIndex uint64
	intents   []storage.Intent
	// merged holds the orphans that an earlier leader has merged.
	merged []uint64
	// receiptIndex is the write that a gateway has reported.
	receiptIndex uint64
}

func (s *scriptedStore) GetLastMerged(uint64) (uint64, error)              { return s.lastMerged, nil }
func (s *scriptedStore) ListAborted(_, _ uint64) ([]uint64, error)         { return s.aborted, nil }
func (s *scriptedStore) ListEpochIntents(uint64) ([]storage.Intent, error) { return s.intents, nil }

func (s *scriptedStore) GetMergedIndex(position api.Position) (uint64, error) {
	if slices.Contains(s.merged, position.Index) {
		return forkIndex + 1, nil
	}
	return s.copyIndex, nil
}

func newFixture(t *testing.T) *fixture {
	grant := metadata.Grant{Epoch: fencedEpoch, Rule: weakRule, Eligible: allNodes, Tables: []api.TableID{fencedTable}}
	f := &fixture{t: t, host: hosttest.New(), state: &metadata.State{
		Epoch: fencedEpoch + 1, Leader: newLeader,
		History: metadata.History{{Epoch: fencedEpoch, FirstIndex: 1}, {Epoch: fencedEpoch + 1, FirstIndex: forkIndex + 1}},
		Fences:  []metadata.Fence{{Epoch: fencedEpoch, AfterIndex: forkIndex, Grants: []metadata.Grant{grant}}},
	}}
	for id := range nodeCount {
		f.state.Members = append(f.state.Members, metadata.Member{ID: id, Incarnation: 1, CaughtUp: true})
		node := &f.nodes[id]
		node.reporter = NewReporter(f.host, node, &metadata.View{State: f.state, Incarnation: 1}, nil)
		node.report = Message{DurableIndex: forkIndex, CompleteEpoch: fencedEpoch}
	}
	f.merger = NewMerger(f.host, f, &f.store, func(entry *logentry.Entry) uint64 {
		f.entries = append(f.entries, entry)
		return f.getLastIndex(false)
	})
	f.merger.GetRedundantIndex = func() uint64 { return f.getLastIndex(f.isOnOneNode) }
	f.merger.SetState(f.state)
	return f
}

// ProposeAsLeader applies the commands that only add to the fence, and records the others.
func (f *fixture) ProposeAsLeader(command metadata.LeaderCommand) {
	if command.SetOffers == nil && command.AddUndecided == nil {
		f.commands = append(f.commands, command)
		return
	}
	if !f.isControlStalled {
		*f.getFence() = f.applyCommand(&command).Fences[0]
	}
}

func (f *fixture) applyCommand(command *metadata.LeaderCommand) *metadata.State {
	return metadata.ReplicatedState{State: f.state}.ApplyProposal(&metadata.Proposal{Leader: command}).State
}

// applyLift returns the state after the command that requireLift has checked.
func (f *fixture) applyLift() *metadata.State { return f.applyCommand(&f.commands[0]) }

func (f *fixture) getFence() *metadata.Fence { return &f.state.Fences[0] }

func (f *fixture) getLastIndex(omitsEntries bool) uint64 {
	if omitsEntries {
		return forkIndex + 1
	}
	return forkIndex + 1 + uint64(len(f.entries))
}

// newWrite returns a write under weakRule whose key is its index.
func newWrite(index uint64, dependencies ...uint64) *logentry.Entry {
	return &logentry.Entry{
		Kind: logentry.KindWrite, ID: api.RequestID{byte(index)}, Dependencies: dependencies,
		Writes:    []logentry.Write{{Table: fencedTable, Key: strconv.AppendUint(nil, index, 10), Value: []byte("v")}},
		WeakRules: []uint64{weakRule.Fingerprint()},
	}
}

func newUndecidedWrite(index uint64, proof *logentry.Proof) *logentry.Entry {
	write := newWrite(index)
	write.NeedsDecision = true
	write.Proof = proof
	return write
}

// addOrphan appends a frame of one entry at header.FirstIndex to node's orphan log.
func (f *fixture) addOrphan(node api.NodeID, header logentry.Header, entry *logentry.Entry) {
	header.Epoch = fencedEpoch
	header.LastIndex = header.FirstIndex
	holder := &f.nodes[node]
	holder.frames = append(holder.frames, logentry.EncodeFrame(header, []*logentry.Entry{entry}, logentry.CompressionNone))
	holder.report.Orphans = []api.Position{header.Last()}
}

func (f *fixture) addOrphanedWrites(node api.NodeID, indexes ...uint64) {
	for _, index := range indexes {
		f.addOrphan(node, logentry.Header{FirstIndex: index}, newWrite(index))
	}
}

func (f *fixture) declareLost(node api.NodeID) {
	f.nodes[node].isDown = true
	f.state.Members[node].Incarnation++
	fence := f.getFence()
	fence.Replaced = fence.Replaced.With(node)
	fence.Lost = fence.Lost.With(node)
	f.merger.SetState(f.state)
}

// runStep delivers the reports that are due, advances the Merger, and answers its fetch.
func (f *fixture) runStep() {
	f.host.Time += stepInterval
	for id := range nodeCount {
		if node := &f.nodes[id]; !node.isDown {
			node.reporter.Report(f.host.Time, node.report)
			f.deliverMessages(id)
		}
	}
	f.merger.Advance(f.host.Time, f.getLastIndex(f.isApplyStalled))
	f.deliverMessages(newLeader)
}

func (f *fixture) deliverMessages(from api.NodeID) {
	f.host.RunPending()
	require.NoError(f.t, f.host.Failure)
	for _, sent := range f.host.TakeSent() {
		message, err := DecodeMessage(sent.Payload)
		require.NoError(f.t, err)
		switch receiver := &f.nodes[sent.To]; {
		case message.Kind == KindReport:
			f.merger.HandleReport(f.host.Time, from, &message)
		case message.Kind == KindFrames:
			require.NoError(f.t, f.merger.HandleFrames(f.host.Time, from, &message))
			require.NoError(f.t, f.merger.HandleFrames(f.host.Time, from, &message), "a repeated fetch is answered twice")
		case message.Kind == KindFetch && !receiver.isDown:
			receiver.fetchCount++
			receiver.reporter.HandleFetch(message.Start)
			f.deliverMessages(sent.To)
		}
	}
}

// runUntil reports whether condition holds within a time that exceeds every timeout of the Merger.
func (f *fixture) runUntil(condition func() bool) bool {
	for end := f.host.Time + 10*time.Second; f.host.Time < end && !condition(); {
		f.runStep()
	}
	return condition()
}

func (f *fixture) hasCommand() bool { return len(f.commands) > 0 }

func (f *fixture) requireCommand() metadata.LeaderCommand {
	f.t.Helper()
	f.commands = nil
	require.True(f.t, f.runUntil(f.hasCommand), "the Merger proposes nothing")
	return f.commands[0]
}

func (f *fixture) requireLift(survivingIndex uint64, lostTables ...api.TableID) {
	f.t.Helper()
	lift := f.requireCommand().LiftFence
	require.NotNil(f.t, lift)
	require.Equal(f.t, survivingIndex, lift.SurvivingIndex)
	require.Equal(f.t, lostTables, lift.LostTables)
	require.True(f.t, lift.Basis.HoldsFor(f.getFence()))
}

// requireWait checks that the fence stands, and that it names the nodes in awaited.
func (f *fixture) requireWait(awaited ...api.NodeID) {
	f.t.Helper()
	require.False(f.t, f.runUntil(f.hasCommand), "the Merger has proposed a command")
	require.Equal(f.t, awaited, slices.Collect(f.merger.GetAwaited(f.getFence()).All()))
}

// requireMerged checks the original indexes of the entries that the Merger has logged.
func (f *fixture) requireMerged(expected ...uint64) {
	f.t.Helper()
	var indexes []uint64
	for _, entry := range f.entries {
		indexes = append(indexes, entry.Version.Index)
	}
	require.Equal(f.t, expected, indexes)
}
