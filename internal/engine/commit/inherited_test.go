package commit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/scope"
)

// Node 1 has decided and acknowledged both writes under a table grant. Node 0 has their entries but no decision, and
// its copy alone proves that the second has met a step.
func TestProvenWriteIsSuspendedWithTheWriteThatItRead(t *testing.T) {
	rule := scope.NewRule("MAJORITY (b)", 0b10, 1)
	fence := &metadata.Fence{Epoch: 1, AfterIndex: 2}
	fence.Grants = []metadata.Grant{{Epoch: 1, Rule: rule, Eligible: 0b10, Tables: []api.TableID{1}}}
	newWrite := func(provingNodes api.NodeSet, dependencies ...uint64) *logentry.Entry {
		return &logentry.Entry{
			Kind: logentry.KindWrite, Writes: []logentry.Write{{Table: 1, Key: []byte("k")}}, Dependencies: dependencies,
			WeakRules: []uint64{rule.Fingerprint()}, NeedsDecision: true, Proof: &logentry.Proof{Nodes: provingNodes, Count: 1},
		}
	}
	entries := []*logentry.Entry{newWrite(0b10), newWrite(0b11, 1)}
	frame := logentry.EncodeFrame(logentry.Header{Epoch: 1, FirstIndex: 1}, entries, logentry.CompressionNone)
	state := &metadata.State{Fences: []metadata.Fence{*fence}, SealedLogs: []metadata.SealedLog{{Node: 0, LastIndex: 2}}}
	inheritance := NewInheritance(state, 1)
	require.NoError(t, inheritance.AddFrame(&frame))
	aborted, suspended := inheritance.ListRevoked()
	require.Empty(t, aborted)
	require.Equal(t, []uint64{1, 2}, suspended)
}

// The leader of epoch 2 has committed the write without a decision, on a proof that its successor may lack.
func TestFirstFrameOfAnEpochResolvesTheEarlierWrites(t *testing.T) {
	inheritance := NewInheritance(&metadata.State{Epoch: 3}, 2)
	for index := uint64(1); index <= 2; index++ {
		header := logentry.Header{Epoch: index, FirstIndex: index, LastIndex: index}
		write := &logentry.Entry{Kind: logentry.KindWrite, NeedsDecision: true}
		frame := logentry.EncodeFrame(header, []*logentry.Entry{write}, logentry.CompressionNone)
		require.NoError(t, inheritance.AddFrame(&frame))
	}
	aborted, suspended := inheritance.ListRevoked()
	require.Equal(t, []uint64{2}, aborted)
	require.Empty(t, suspended)
}
