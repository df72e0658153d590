package respserver_test

import (
	"io"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
)

// A slow machine only makes the input take longer.
func TestDiscardedInputIsPaced(t *testing.T) {
	const bytesPerSecond, socketBufferBytes = 32 << 20, 16 << 20
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	client := respservertest.Dial(t, respservertest.Start(t, respservertest.Config{}))
	chunk, start, sentBytes := []byte(strings.Repeat("*", 1<<20)), time.Now(), 0
	for err := error(nil); err == nil && time.Since(start) < time.Second; sentBytes += len(chunk) {
		_, err = client.Write(chunk)
	}
	require.Less(t, float64(sentBytes), socketBufferBytes+2*bytesPerSecond*time.Since(start).Seconds())
}

// A slow machine only makes the commands take longer.
func TestLocalCommandsArePaced(t *testing.T) {
	const commandCount, commandsPerSecond = 200_000, 128 << 10
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	client, start := respservertest.Dial(t, respservertest.Start(t, respservertest.Config{})), time.Now()
	client.SendText(strings.Repeat("PING\r\n", commandCount))
	_, err := io.CopyN(io.Discard, client.Conn, int64(commandCount*len("+PONG\r\n")))
	require.NoError(t, err)
	require.Greater(t, time.Since(start), commandCount*time.Second/commandsPerSecond*3/4)
}
