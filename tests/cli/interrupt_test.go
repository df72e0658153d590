package cli_test

import (
	"context"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

// interruptCommand writes input to a command, sends one SIGINT while standard input is still open, and returns the
// command's output. input must exceed a pipe's capacity, so that the command is reading it when the write returns.
func (s shell) interruptCommand(commandLine, input string, isReady func() bool) string {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), testTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, clustertest.GetExecutable(), strings.Fields(commandLine)...)
	var output strings.Builder
	command.Env = s.environment
	command.Stdout = &output
	command.Stderr = &output
	pipe, err := command.StdinPipe()
	require.NoError(s.t, err)
	require.NoError(s.t, command.Start())
	_, err = io.WriteString(pipe, input)
	require.NoError(s.t, err)
	waitUntil(s.t, isReady)
	require.NoError(s.t, command.Process.Signal(os.Interrupt))
	require.EqualError(s.t, command.Wait(), "exit status 1", commandLine)
	require.Contains(s.t, output.String(), "interrupt", commandLine)
	return output.String()
}

func TestInterruptEndsACommandThatWaitsForStandardInput(t *testing.T) {
	c := startCluster(t)
	padding := strings.Repeat(" ", 1<<20)
	rows := strings.Repeat(`{"table": "bookings", "key": "imported", "value": "v"}`+"\n", 1001)
	// The import reads ahead of its transactions, and an interrupt cancels those in flight.
	output := c.interruptCommand("import -", rows+`{"table":`+padding, func() bool {
		item, err := c.database.Get(t.Context(), "bookings", "imported", client.ReadOptions{})
		return err == nil && item.Found
	})
	assert.Contains(t, output, "line 1002: interrupt")
	assert.Contains(t, output, "Resume with --start-line 1001.")

	for _, commandLine := range []string{"put bookings k -", "user create u", "user alter u --set-password"} {
		c.interruptCommand(commandLine, padding, func() bool { return true })
	}
	item, err := c.database.Get(t.Context(), "bookings", "k", client.ReadOptions{})
	require.NoError(t, err)
	assert.False(t, item.Found)
}
