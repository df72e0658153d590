package respserver_test

import (
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
)

// The commands fit the input budget only if each buffer is about as large as its command, or if some of them wait.
func TestLargeCommandsOfManyConnectionsDoNotReplaceEachOther(t *testing.T) {
	const connectionCount, commandBytes = 160, 1200 << 10
	for _, argumentCount := range []int{1, 1200} {
		arguments := slices.Repeat([]string{strings.Repeat("x", commandBytes/argumentCount)}, argumentCount)
		command := resp.AppendCommand(nil, append([]string{"UNKNOWN"}, arguments...)...)
		node := respservertest.Start(t, respservertest.Config{})
		var clients sync.WaitGroup
		for range connectionCount {
			client := dialNode(t, node)
			clients.Go(func() {
				_, writeErr := client.Write(command)
				reply, readErr := client.reader.ReadValue()
				if assert.NoError(t, writeErr) && assert.NoError(t, readErr) {
					assert.Contains(t, reply.GetText(), "unknown command")
				}
			})
		}
		clients.Wait()
	}
}

// A slow machine only makes the input take longer.
func TestDiscardedInputIsPaced(t *testing.T) {
	const bytesPerSecond, socketBufferBytes = 32 << 20, 16 << 20
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	client := dialNode(t, respservertest.Start(t, respservertest.Config{}))
	chunk, start, sentBytes := []byte(strings.Repeat("*", 1<<20)), time.Now(), 0
	for err := error(nil); err == nil && time.Since(start) < time.Second; sentBytes += len(chunk) {
		_, err = client.Write(chunk)
	}
	require.Less(t, float64(sentBytes), socketBufferBytes+2*bytesPerSecond*time.Since(start).Seconds())
}
