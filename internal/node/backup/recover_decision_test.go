package backup

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/scope"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

func TestRecoveryAbortsUndecidedWriteOnlyAfterAKnownFailover(t *testing.T) {
	t.Parallel()
	newWrite := func(key string) *logentry.Entry {
		return &logentry.Entry{
			Kind: logentry.KindWrite, NeedsDecision: true, WeakRules: []uint64{weakRule.Fingerprint()},
			Writes: []logentry.Write{{Table: 1, Key: []byte(key)}}, Proof: &logentry.Proof{Nodes: 0b10, Count: 1},
		}
	}
	tables := []api.TableID{1}
	catalog := &logentry.Entry{
		Kind: logentry.KindCatalog, Catalog: &logentry.Catalog{NextTable: 2, Live: tables, Fenced: tables},
	}
	frames := []logentry.Frame{
		logentry.EncodeFrame(logentry.Header{Epoch: 1, FirstIndex: 1}, []*logentry.Entry{newWrite("met"), newWrite("open")},
			0),
		logentry.EncodeFrame(logentry.Header{Epoch: 1, FirstIndex: 3, Decided: []uint64{1}}, []*logentry.Entry{{}}, 0),
		logentry.EncodeFrame(logentry.Header{Epoch: 2, FirstIndex: 4, Suspended: []uint64{2}}, []*logentry.Entry{catalog}, 0),
	}
	history := metadata.History{{Epoch: 1, FirstIndex: 1}, {Epoch: 2, FirstIndex: 4}, {Epoch: 3, FirstIndex: 5}}
	grant := metadata.Grant{Epoch: 1, Rule: weakRule, Eligible: 1, Tables: tables}
	fences := []metadata.Fence{{Epoch: 1, AfterIndex: 3, Grants: []metadata.Grant{grant}}}
	for name, test := range map[string]struct {
		epochCount, frameCount int
		fences                 []metadata.Fence
		logs                   []metadata.SealedLog
		expected               []string
	}{
		"no failover":            {1, 2, nil, nil, []string{"met@1:1", "open@1:2"}},
		"failover":               {2, 2, nil, nil, []string{"met@1:1"}},
		"failover with a proof":  {2, 2, nil, []metadata.SealedLog{{Node: 1, LastIndex: 2}}, []string{"met@1:1", "open@1:2"}},
		"failover with a fence":  {2, 2, fences, nil, []string{"met@1:1", "open@1:2"}},
		"intent of a past epoch": {3, 3, fences, nil, []string{"met@1:1", "open@1:2"}},
	} {
		members := []metadata.Member{{Name: "b1", Group: "b"}}
		state, err := metadata.NewState("old", members, []metadata.Table{{Name: "t"}}, nil)
		require.NoError(t, err)
		state.Epoch = uint64(test.epochCount)
		state.History = history[:test.epochCount]
		state.Fences = test.fences
		state.SealedLogs = test.logs
		state.Grants = []metadata.Grant{{Epoch: 1, Rule: scope.NewBaseRule(0b111), Eligible: 0b111}} // No fence has lifted.
		rows, _ := recoverRows(t, writeSurvivor(t, state, "b1", func(log storage.Log) error {
			return log.Append(frames[:test.frameCount])
		}))
		require.Equal(t, test.expected, rows, name)
	}

	// With the epoch's grants closed, a fence that no survivor has may have committed the write. It is kept, and named.
	state, err := metadata.NewState("old", []metadata.Member{{Name: "b1", Group: "b"}}, []metadata.Table{{Name: "t"}}, nil)
	require.NoError(t, err)
	state.Epoch, state.History = 2, history[:2]
	recovery, err := OpenRecovery([]string{writeSurvivor(t, state, "b1", func(log storage.Log) error { return log.Append(frames[:2]) })})
	require.NoError(t, err)
	target := &Target{Members: state.Members, Name: "b1", Directory: t.TempDir()}
	require.NoError(t, errors.Join(recovery.CreateCluster(t.Context(), target), recovery.Close()))
	require.True(t, slices.ContainsFunc(recovery.Undecided, func(write UndecidedWrite) bool { return write.Position.Index == 2 }))
}

func TestBackupSpansTheIntentsOfEachEpoch(t *testing.T) {
	t.Parallel()
	data, err := kvstore.NewMemoryDisk().Open()
	require.NoError(t, err)
	tables := []api.TableID{1}
	catalog := &logentry.Entry{
		Kind: logentry.KindCatalog, Catalog: &logentry.Catalog{NextTable: 2, Live: tables, Fenced: tables},
	}
	start := logentry.EncodeFrame(logentry.Header{Epoch: 2, FirstIndex: 2, Suspended: []uint64{1}},
		[]*logentry.Entry{catalog}, 0)
	require.NoError(t, data.Apply([]logentry.Frame{newFrame(1, 1, "fenced"), start, newFrame(2, 3, "new")},
		[]uint64{1, 3}))
	snapshot, err := data.OpenSnapshot()
	require.NoError(t, err)
	suspended, err := describeSuspended(snapshot)
	require.NoError(t, errors.Join(err, snapshot.Close()))
	require.Equal(t, 2, suspended.Count)

	result := &Result{Position: api.Position{Epoch: 2, Index: 3}}
	description := Description{State: &metadata.State{}, Suspended: suspended}
	require.NoError(t, result.addSuspendedLosses(data, &Manifest{FormatVersion: formatVersion, Description: description}))
	expected := []metadata.Loss{
		{Epoch: 1, LastIndex: 1, Tables: tables}, {Epoch: 2, AfterIndex: 2, LastIndex: 3, Tables: tables},
	}
	require.ElementsMatch(t, expected, result.Losses)
}
