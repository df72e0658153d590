package respserver

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRepliesBehindAnUnansweredCommandAreNoCongestion(t *testing.T) {
	c := newServerModel(t).connect("first").connection
	first, second := newCommand(c), newCommand(c)
	first.next = second
	c.pipeline.pushCommands(commandList{first: first, last: second})
	require.True(t, second.chargeOutput(2*maxBacklogBytes))
	second.ready.Store(true)
	require.False(t, c.IsCongested(), "holding back the first command would be a deadlock")
	first.ready.Store(true)
	require.True(t, c.IsCongested())
}
