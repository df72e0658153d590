package backup

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

func TestRecoveryNamesTheWritesThatItCommitsWithoutADecision(t *testing.T) {
	t.Parallel()
	state, err := metadata.NewState("old", []metadata.Member{{Name: "b1", Group: "b"}}, []metadata.Table{{Name: "t"}}, nil)
	require.NoError(t, err)
	state.History = metadata.History{{Epoch: 1, FirstIndex: 1}}
	header := logentry.Header{
		Epoch: 1, FirstIndex: 6, CommitIndex: 1, Decided: []uint64{2}, Aborted: []uint64{3}, Suspended: []uint64{4},
	}
	recovery, err := OpenRecovery([]string{writeSurvivor(t, state, "b1", func(log storage.Log) error {
		return log.Append([]logentry.Frame{
			newFrame(1, 1, "committed"), newFrame(1, 2, "decided"), newFrame(1, 3, "aborted"), newFrame(1, 4, "suspended"),
			newFrame(1, 5, "open\n"), logentry.EncodeFrame(header, []*logentry.Entry{{}}, logentry.CompressionNone),
		})
	})})
	require.NoError(t, err)
	target := &Target{Members: state.Members, Name: "b1", Directory: t.TempDir()}
	require.NoError(t, errors.Join(recovery.CreateCluster(t.Context(), target), recovery.Close()))
	var names []string
	for _, write := range recovery.Undecided {
		names = append(names, fmt.Sprint(write.Position, " ", write.FormatRows()))
	}
	require.ElementsMatch(t, []string{`1:2 t "decided"`, `1:4 t "suspended"`, `1:5 t "open\n"`}, names)
}

// A later failover, which no survivor knows, may have discarded what the second leader inherited.
func TestRecoveryNamesAWriteThatALeaderInheritedButNeverCommitted(t *testing.T) {
	t.Parallel()
	state, err := metadata.NewState("old", []metadata.Member{{Name: "b1", Group: "b"}}, []metadata.Table{{Name: "t"}}, nil)
	require.NoError(t, err)
	state.Epoch = 2
	state.History = metadata.History{{Epoch: 1, FirstIndex: 1}, {Epoch: 2, FirstIndex: 2}}
	newFirstFrame := func(commitIndex uint64) logentry.Frame {
		header := logentry.Header{Epoch: 2, FirstIndex: 2, CommitIndex: commitIndex}
		return logentry.EncodeFrame(header, []*logentry.Entry{{Kind: logentry.KindNoop}}, logentry.CompressionNone)
	}
	inherited := newFrame(1, 1, "inherited")
	for name, test := range map[string]struct {
		frames        []logentry.Frame
		expectedCount int
	}{
		"elected":   {[]logentry.Frame{inherited}, 1},
		"started":   {[]logentry.Frame{inherited, newFirstFrame(0)}, 1},
		"committed": {[]logentry.Frame{inherited, newFirstFrame(1)}, 0},
	} {
		recovery, err := OpenRecovery([]string{writeSurvivor(t, state, "b1", appendFrames(test.frames...))})
		require.NoError(t, err)
		target := &Target{Members: state.Members, Name: "b1", Directory: t.TempDir()}
		require.NoError(t, errors.Join(recovery.CreateCluster(t.Context(), target), recovery.Close()))
		require.Len(t, recovery.Undecided, test.expectedCount, name)
	}
}

// The write's decision may be behind the fence, so the failover has not aborted it.
func TestRecoveryNamesAnUndecidedWriteBeforeAFence(t *testing.T) {
	t.Parallel()
	state, err := metadata.NewState("old", []metadata.Member{{Name: "b1", Group: "b"}}, []metadata.Table{{Name: "t"}}, nil)
	require.NoError(t, err)
	state.Epoch = 2
	state.History = metadata.History{{Epoch: 1, FirstIndex: 1}, {Epoch: 2, FirstIndex: 2}}
	grant := metadata.Grant{Epoch: 1, Rule: weakRule, Eligible: 1, Tables: []api.TableID{1}}
	state.Fences = []metadata.Fence{{Epoch: 1, AfterIndex: 1, Grants: []metadata.Grant{grant}}}
	frame := logentry.EncodeFrame(logentry.Header{Epoch: 1, FirstIndex: 1}, []*logentry.Entry{{
		Kind: logentry.KindWrite, NeedsDecision: true, WeakRules: []uint64{weakRule.Fingerprint()},
		Writes: []logentry.Write{{Table: 1, Key: []byte("open")}},
	}}, logentry.CompressionNone)
	recovery, err := OpenRecovery([]string{writeSurvivor(t, state, "b1", appendFrames(frame))})
	require.NoError(t, err)
	target := &Target{Members: state.Members, Name: "b1", Directory: t.TempDir()}
	require.NoError(t, errors.Join(recovery.CreateCluster(t.Context(), target), recovery.Close()))
	require.EqualValues(t, 1, recovery.RowCount)
	require.Len(t, recovery.Undecided, 1)
}

// A repair has kept the log up to a damaged frame, and the frames after it as orphans.
func TestRecoveryMergesTheLogBeforeAGapAlthoughOrphansFollowIt(t *testing.T) {
	t.Parallel()
	state, err := metadata.NewState("old", []metadata.Member{{Name: "b1", Group: "b"}}, []metadata.Table{{Name: "t"}}, nil)
	require.NoError(t, err)
	state.Epoch = 2
	state.History = metadata.History{{Epoch: 1, FirstIndex: 1}, {Epoch: 2, FirstIndex: 2}}
	grant := metadata.Grant{Epoch: 1, Rule: weakRule, Eligible: 1, Tables: []api.TableID{1}}
	state.Fences = []metadata.Fence{{Epoch: 1, AfterIndex: 1, Grants: []metadata.Grant{grant}}}
	rows, _ := recoverRows(t, writeSurvivor(t, state, "b1", func(log storage.Log) error {
		frames := []logentry.Frame{
			newFrame(1, 1, "common"), newFrame(1, 2, "before"), newFrame(1, 3, "gap"), newFrame(1, 4, "after"),
		}
		return errors.Join(log.Append(frames), log.Truncate(frames[2].Last(), []uint64{1}),
			log.Truncate(frames[1].Last(), nil))
	}))
	require.Equal(t, []string{"before@1:2", "common@1:1"}, rows)
}
