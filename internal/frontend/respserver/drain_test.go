package respserver_test

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
)

func TestBusyConnectionIsServedWhileIdleOnesClose(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, node *respservertest.Node, dial func() *testClient) {
		busy, idle := dial(), dial()
		require.Equal(t, "PONG", idle.runInline("PING"))
		busy.sendText("CHANGES 0:0 BLOCK 100000\r\nPUT t k v\r\n")
		waitUntil(t, func() bool { return node.Server.GetStats().SuccessCount == 1 })
		ctx, cancel := context.WithCancel(t.Context())
		var closing sync.WaitGroup
		closing.Go(func() { node.Server.CloseIdleConnections(ctx) })
		idle.requireEOF()

		busy.sendText("PUT t k v\r\n")
		waitUntil(t, func() bool { return node.Server.GetStats().SuccessCount == 2 })
		cancel()
		closing.Wait()
		node.Server.Shutdown(t.Context())
		busy.readReply()
		require.Equal(t, expectedReceipt, busy.readReply())
		require.Equal(t, expectedReceipt, busy.readReply())
		busy.requireEOF()
	})
}
