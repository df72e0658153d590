package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

// This expected failure asserts the wrong behaviour in journal/bugs/f92-undecided-writes-unnamed.md.
// Correct: the aborted write is absent, also if the survivor lacks the frame that aborts it.
func TestKnownBugF92RecoveryCommitsAnAbortedWrite(t *testing.T) {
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
