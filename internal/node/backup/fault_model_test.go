package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

// This is a limit of the fault model in docs/guide/guarantees.md. A survivor without the frame of the abort has the
// same files as after an acknowledged write. See journal/bugs/f92-undecided-writes-unnamed.md.
func TestFaultModelRecoveryCommitsAWriteWhoseAbortIsLost(t *testing.T) {
	t.Parallel()
	state, err := metadata.NewState("old", []metadata.Member{{Name: "b1", Group: "b"}}, []metadata.Table{{Name: "t"}}, nil)
	require.NoError(t, err)
	state.History = metadata.History{{Epoch: 1, FirstIndex: 1}}
	header := logentry.Header{Epoch: 1, FirstIndex: 2, Aborted: []uint64{1}}
	frames := []logentry.Frame{
		newFrame(1, 1, "aborted"), logentry.EncodeFrame(header, []*logentry.Entry{{}}, logentry.CompressionNone),
	}
	recoverFrames := func(frames []logentry.Frame) []string {
		rows, _ := recoverRows(t, writeSurvivor(t, state, "b1", func(log storage.Log) error { return log.Append(frames) }))
		return rows
	}
	require.Empty(t, recoverFrames(frames))
	require.Equal(t, []string{"aborted@1:1"}, recoverFrames(frames[:1]))
}
