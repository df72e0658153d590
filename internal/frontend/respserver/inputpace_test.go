package respserver_test

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
)

// A slow machine only makes the commands take longer.
func TestRefusedLargeCommandsArePaced(t *testing.T) {
	const commandCount, bytesPerSecond = 48, 32 << 20
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	client := respservertest.Dial(t, respservertest.Start(t, respservertest.Config{}))
	argument, start := strings.Repeat("x", 1<<20), time.Now()
	for range commandCount {
		require.Contains(t, client.RunCommand("UNKNOWN", argument), "unknown command")
	}
	require.Greater(t, time.Since(start), time.Duration(commandCount*len(argument))*time.Second/bytesPerSecond/2)
}
