package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommitNoticeWaitsForTheFramesBeforeIt(t *testing.T) {
	f := newAppendFixture()
	f.appendFrame()
	f.appendFrame() // It may abort the first.
	f.HandleCommitNotice(&CommitNotice{CommitIndex: 1, LastIndex: 2})
	for _, expectedIndex := range []uint64{0, 1} {
		f.host.runNextWork()
		f.host.runNextCompletion()
		f.advanceCommitIndex()
		require.Equal(t, expectedIndex, f.CommitIndex)
	}
	require.Len(t, f.disk.appends, 2)
}
