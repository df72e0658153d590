package respserver_test

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
)

func TestBusyConnectionIsServedWhileIdleOnesClose(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, node *respservertest.Node, dial func() *respservertest.Client) {
		busy, idle := dial(), dial()
		require.Equal(t, "PONG", idle.RunInline("PING"))
		busy.SendText("CHANGES 0:0 BLOCK 100000\r\nPUT t k v\r\n")
		respservertest.WaitUntil(t, func() bool { return node.Service.GetStats().SuccessCount == 1 })
		ctx, cancel := context.WithCancel(t.Context())
		var closing sync.WaitGroup
		closing.Go(func() { node.RESP.CloseIdleConnections(ctx) })
		idle.RequireEOF()

		busy.SendText("PUT t k v\r\n")
		respservertest.WaitUntil(t, func() bool { return node.Service.GetStats().SuccessCount == 2 })
		cancel()
		closing.Wait()
		node.RESP.Shutdown(t.Context())
		busy.ReadReply()
		require.Equal(t, expectedReceipt, busy.ReadReply())
		require.Equal(t, expectedReceipt, busy.ReadReply())
		busy.RequireEOF()
	})
}
