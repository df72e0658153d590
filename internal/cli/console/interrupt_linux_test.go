package console

import (
	"context"
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func openPseudoTerminal(t *testing.T) *os.File {
	master, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = master.Close() })
	require.NoError(t, unix.IoctlSetPointerInt(int(master.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetUint32(int(master.Fd()), unix.TIOCGPTN)
	require.NoError(t, err)
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = terminal.Close() })
	return terminal
}

func TestInterruptedPasswordPromptRestoresTheEcho(t *testing.T) {
	terminal := openPseudoTerminal(t)
	descriptor := int(terminal.Fd())
	isEchoOff := func() bool {
		settings, err := unix.IoctlGetTermios(descriptor, unix.TCGETS)
		return err == nil && settings.Lflag&unix.ECHO == 0
	}
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() {
		_, err := (&Console{Diagnostics: io.Discard}).ReadPassword(ctx, terminal)
		result <- err
	}()
	require.Eventually(t, isEchoOff, time.Minute, time.Millisecond)
	cancel()
	require.ErrorIs(t, <-result, context.Canceled)
	require.False(t, isEchoOff())
}
