package respserver_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
)

// A new connection reads into a buffer of 2 KiB. If a command fills that exactly, the reader must not wait for more.
func TestFirstCommandIsAnsweredWhereverItEndsInTheIdleBuffer(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, _ *respservertest.Node, dial func() *respservertest.Client) {
		const idleBufferBytes = 2 << 10
		framingBytes := len(resp.AppendCommand(nil, "ECHO", strings.Repeat("m", idleBufferBytes))) - idleBufferBytes
		for commandBytes := idleBufferBytes - 2; commandBytes <= idleBufferBytes+2; commandBytes++ {
			client, message := dial(), strings.Repeat("m", commandBytes-framingBytes)
			require.Equal(t, message, client.RunCommand("ECHO", message))
			require.Equal(t, "PONG", client.RunInline("PING"))
		}
	})
}
