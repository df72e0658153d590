package merge

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/scope"
)

func TestSelectorTakesOnlyEntriesThatMayHaveCommitted(t *testing.T) {
	rule := scope.NewRule("ANY 2 CLUSTER", 0b11111, 2)
	fence := &metadata.Fence{Epoch: 1, AfterIndex: 10, Grants: []metadata.Grant{{Rule: rule, Tables: []api.TableID{1}}}}
	newOrphan := func(table api.TableID, fingerprint uint64, dependencies ...uint64) *logentry.Entry {
		return &logentry.Entry{
			Kind: logentry.KindWrite, Writes: []logentry.Write{{Table: table}}, WeakRules: []uint64{fingerprint},
			Dependencies: dependencies,
		}
	}
	s := newSelector(fence)
	s.aborted[14] = true
	for offset, orphan := range []*logentry.Entry{
		newOrphan(1, rule.Fingerprint(), 9),  // 11: depends on the history.
		newOrphan(2, rule.Fingerprint()),     // 12: table without a grant.
		newOrphan(1, rule.Fingerprint()+1),   // 13: rule without a grant.
		newOrphan(1, rule.Fingerprint()),     // 14: aborted.
		{Kind: logentry.KindNoop},            // 15: the abort record.
		newOrphan(1, rule.Fingerprint(), 15), // 16: depends on the abort record.
		newOrphan(1, rule.Fingerprint(), 12), // 17: depends on a skipped entry.
		newOrphan(1, rule.Fingerprint(), 11), // 18: depends on a merged entry.
	} {
		s.convert(uint64(11+offset), orphan)
	}
	require.Equal(t, []uint64{11, 18}, s.merged)
}

func FuzzDecodeMessage(f *testing.F) {
	frame := logentry.EncodeFrame(logentry.Header{Epoch: 1, FirstIndex: 5}, []*logentry.Entry{{}},
		logentry.CompressionNone)
	seed := Message{
		Kind: KindFrames, Epoch: 2, Orphans: []api.Position{{Epoch: 1, Index: 5}}, Frames: []logentry.Frame{frame},
	}
	seed.InheritedStamps = []metadata.Stamp{{Run: 3, Counter: 4}}
	f.Add(slices.Concat(seed.encode()...))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if message, err := DecodeMessage(payload); err == nil {
			decoded, err := DecodeMessage(slices.Concat(message.encode()...))
			require.NoError(t, err)
			require.Equal(t, message, decoded)
		}
	})
}
