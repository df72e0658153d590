package commit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/scope"
)

// listRevoked examines entries from index 10 on, and then a frame with the lists of last.
func listRevoked(
	t *testing.T, fence *metadata.Fence, last logentry.Header, entries ...*logentry.Entry,
) (aborted, suspended []uint64) {
	inheritance := NewInheritance(fence, nil)
	frame := logentry.EncodeFrame(logentry.Header{Epoch: 1, FirstIndex: 10}, entries, logentry.CompressionNone)
	last.Epoch, last.FirstIndex = 1, frame.LastIndex+1
	require.NoError(t, inheritance.AddFrame(&frame))
	require.NoError(t, inheritance.AddFrame(new(logentry.EncodeFrame(last, []*logentry.Entry{{}}, logentry.CompressionNone))))
	return inheritance.ListRevoked()
}

func newInheritedWrite(needsDecision bool, dependencies ...uint64) *logentry.Entry {
	return &logentry.Entry{Kind: logentry.KindWrite, NeedsDecision: needsDecision, Dependencies: dependencies}
}

func TestSuccessorAbortsUndecidedWritesAndTheirDependents(t *testing.T) {
	aborted, suspended := listRevoked(t, nil, logentry.Header{Aborted: []uint64{14}, Decided: []uint64{15, 16}},
		newInheritedWrite(true),
		newInheritedWrite(false, 10),
		newInheritedWrite(false, 9),
		&logentry.Entry{Kind: logentry.KindCancel, Dependencies: []uint64{12, 11}},
		newInheritedWrite(true), // 14
		newInheritedWrite(true),
		newInheritedWrite(true, 10),
		newInheritedWrite(false, 15))
	require.Equal(t, []uint64{10, 11, 13, 16}, aborted)
	require.Empty(t, suspended)
}

func TestSuccessorSuspendsUndecidedWritesBehindAFence(t *testing.T) {
	rule := scope.NewRule("ALL (a)", 0b11, 2)
	fence := &metadata.Fence{Grants: []metadata.Grant{{Rule: rule, Tables: []api.TableID{1}}}}
	newWeakWrite := func(table api.TableID, dependencies ...uint64) *logentry.Entry {
		write := newInheritedWrite(true, dependencies...)
		write.WeakRules, write.Writes = []uint64{rule.Fingerprint()}, []logentry.Write{{Table: table}}
		return write
	}
	aborted, suspended := listRevoked(t, fence, logentry.Header{Decided: []uint64{15}},
		newWeakWrite(1), newWeakWrite(1, 10), newWeakWrite(2), newWeakWrite(1, 12), newInheritedWrite(false, 11),
		newWeakWrite(1))
	require.Equal(t, []uint64{12, 13, 14}, aborted)
	require.Equal(t, []uint64{10, 11}, suspended)
}
