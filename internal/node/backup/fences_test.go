package backup

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

func newEntryFrame(header logentry.Header, entry *logentry.Entry) logentry.Frame {
	return logentry.EncodeFrame(header, []*logentry.Entry{entry}, logentry.CompressionNone)
}

// cutState returns state as it was in the last of its first epochCount epochs.
func cutState(state *metadata.State, epochCount int) *metadata.State {
	earlier := new(*state)
	earlier.History, earlier.Epoch = state.History[:epochCount], state.History[epochCount-1].Epoch
	return earlier
}

func isLost(losses []metadata.Loss, epoch, index uint64) bool {
	return (&metadata.State{Losses: losses}).IsLost(api.Position{Epoch: epoch, Index: index})
}

// The write at 1:2 was declared lost in epoch 2, which then deleted its key. Epoch 3 fences the table again.
func TestRecoveryDoesNotMergeAFenceWhoseLiftIsInTheLog(t *testing.T) {
	t.Parallel()
	fenced, lifted := newFailoverStates(t)
	lifted.History = metadata.History{{Epoch: 1, FirstIndex: 1}, {Epoch: 2, FirstIndex: 2}, {Epoch: 3, FirstIndex: 5}}
	fenced = cutState(fenced, 2)
	deletion := &logentry.Entry{Kind: logentry.KindWrite, Writes: []logentry.Write{{Table: 1, Key: []byte("seat"), Delete: true}}}
	frames := []logentry.Frame{
		newFrame(1, 1, "seat"), newCatalogFrame(2, 2, onlyTable), newCatalogFrame(2, 3, nil),
		newEntryFrame(logentry.Header{Epoch: 2, FirstIndex: 4}, deletion), newCatalogFrame(3, 5, onlyTable),
	}
	granted := cutState(fenced, 1)
	granted.Fences, granted.Grants = nil, fenced.Fences[0].Grants
	for name, test := range map[string]struct {
		holderState, oldLeaderState *metadata.State
		frameCount                  int
		isReported                  bool
	}{
		"outdated survivor has the fence": {lifted, fenced, 5, false},
		"outdated survivor has the grant": {lifted, granted, 5, false},
		"every state lags the lift":       {fenced, fenced, 4, true},
		"every state lags the next epoch": {fenced, fenced, 5, true},
	} {
		rows, losses := recoverRows(t, writeSurvivor(t, test.holderState, "b1", appendFrames(frames[:test.frameCount]...)),
			writeSurvivor(t, test.oldLeaderState, "a1", appendFrames(frames[0], newFrame(1, 2, "seat"))))
		require.Empty(t, rows, name)
		require.Equal(t, test.isReported, isLost(losses, 1, 2), "%s: %+v", name, losses)
	}
}

// Only the log of epoch 2 tells whether the fence of epoch 1 still stands in epoch 3.
func TestRecoveryMergesAnEarlierFenceOnlyIfTheLogShowsThatItStands(t *testing.T) {
	t.Parallel()
	fenced, lifted := newFailoverStates(t)
	frames := []logentry.Frame{newFrame(1, 1, "common"), newCatalogFrame(2, 2, onlyTable), newCatalogFrame(3, 3, onlyTable)}
	oldLeader := writeSurvivor(t, cutState(fenced, 2), "a1", appendFrames(frames[0], newFrame(1, 2, "orphan")))
	rows, _ := recoverRows(t, writeSurvivor(t, lifted, "b1", appendFrames(frames...)), oldLeader)
	require.Equal(t, []string{"common@1:1", "orphan@1:2"}, rows)

	trimmed := writeSurvivor(t, lifted, "b1", func(log storage.Log) error {
		if err := log.Reset(frames[1].Last()); err != nil {
			return err
		}
		return log.Append(frames[2:])
	})
	applyFrames(t, trimmed, frames[:2]...)
	recovery, err := OpenRecovery([]string{trimmed, oldLeader})
	require.NoError(t, err)
	require.NoError(t, recovery.Close())
	require.Empty(t, recovery.State.Fences)
	require.True(t, isLost(recovery.Losses, 1, 2))
}

// a1 never learned of the failover. The other survivor has no log, and its state follows the lift of the fence.
func TestRecoveryKeepsTheWritesOfAFenceThatNoStateHas(t *testing.T) {
	t.Parallel()
	fenced, lifted := newFailoverStates(t)
	lifted = cutState(lifted, 2)
	lifted.History = metadata.History{{Epoch: 1, FirstIndex: 1}, {Epoch: 2, FirstIndex: 5}}
	newUndecided := func(index uint64, key string, proof *logentry.Proof, weakRules ...uint64) logentry.Frame {
		return newEntryFrame(logentry.Header{Epoch: 1, FirstIndex: index}, &logentry.Entry{
			Kind: logentry.KindWrite, NeedsDecision: true, WeakRules: weakRules, Proof: proof,
			Writes: []logentry.Write{{Table: 1, Key: []byte(key)}},
		})
	}
	frames := []logentry.Frame{
		newUndecided(1, "decided", nil, weakRule.Fingerprint()), newUndecided(2, "aborted", nil, weakRule.Fingerprint()),
		newUndecided(3, "proven", &logentry.Proof{Nodes: 0b11, Count: 2}), newUndecided(4, "strong", nil),
		newEntryFrame(logentry.Header{Epoch: 1, FirstIndex: 5, Decided: []uint64{1}, Aborted: []uint64{2}}, &logentry.Entry{}),
		newFrame(1, 6, "orphan"),
	}
	outdated := cutState(fenced, 1)
	outdated.Fences = nil
	for _, grants := range [][]metadata.Grant{nil, fenced.Fences[0].Grants} {
		outdated.Grants = grants
		rows, losses := recoverRows(t, writeSurvivor(t, outdated, "a1", appendFrames(frames...)),
			writeSurvivor(t, lifted, "b1", appendFrames()))
		expected := []string{"decided@1:1", "proven@1:3"}
		if grants != nil {
			expected = slices.Insert(expected, 1, "orphan@1:6")
		}
		require.Equal(t, expected, rows)
		require.True(t, isLost(losses, 1, 7))
	}

	// The open grant shows that the failover has needed no fence.
	lifted.Grants = outdated.Grants
	rows, _ := recoverRows(t, writeSurvivor(t, outdated, "a1", appendFrames(frames...)), writeSurvivor(t, lifted, "b1", appendFrames()))
	require.Empty(t, rows)
}

func TestRecoveryLeavesOutAFencedIntentThatAnOrphanAborts(t *testing.T) {
	t.Parallel()
	fenced, _ := newFailoverStates(t)
	fenced.Epoch, fenced.History = 2, metadata.History{{Epoch: 1, FirstIndex: 1}, {Epoch: 2, FirstIndex: 3}}
	fenced.Fences[0].AfterIndex = 2
	newUndecided := func(index uint64, key string) logentry.Frame {
		return newEntryFrame(logentry.Header{Epoch: 1, FirstIndex: index}, &logentry.Entry{
			Kind: logentry.KindWrite, NeedsDecision: true, WeakRules: []uint64{weakRule.Fingerprint()},
			Writes: []logentry.Write{{Table: 1, Key: []byte(key)}},
		})
	}
	common := []logentry.Frame{newUndecided(1, "aborted"), newUndecided(2, "open")}
	abort := newEntryFrame(logentry.Header{Epoch: 1, FirstIndex: 3, Aborted: []uint64{1}}, &logentry.Entry{})
	suspension := newEntryFrame(logentry.Header{Epoch: 2, FirstIndex: 3, Suspended: []uint64{1, 2}}, &logentry.Entry{
		Kind: logentry.KindCatalog, Catalog: &logentry.Catalog{NextTable: 2, Live: onlyTable, Fenced: onlyTable},
	})
	for _, frames := range [][]logentry.Frame{common, {common[0], common[1], suspension}} {
		rows, _ := recoverRows(t, writeSurvivor(t, fenced, "b1", appendFrames(frames...)),
			writeSurvivor(t, fenced, "a1", appendFrames(common[0], common[1], abort)))
		require.Equal(t, []string{"open@1:2"}, rows)
	}
}
