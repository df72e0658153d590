package respserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
)

func TestRepliesBehindAnUnansweredCommandAreNoCongestion(t *testing.T) {
	c := &connection{server: new(Server), accepted: new(clientlistener.Conn)}
	c.outputHold.Pool = &fairshare.Pool{Limit: outputBudgetBytes}
	first, second := newCommand(c), newCommand(c)
	first.next = second
	c.pipeline.pushCommands(commandList{first: first, last: second})
	require.True(t, second.chargeOutput(2*maxBacklogBytes))
	second.ready.Store(true)
	require.False(t, c.IsCongested(), "holding back the first command would be a deadlock")
	first.ready.Store(true)
	require.True(t, c.IsCongested())
}
