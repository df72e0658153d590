package respserver

import (
	"math"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// TLS reads into a buffer of its own, so only the socket can tell whether the kernel holds more.
func TestReadThatLeavesInputInTheKernelDoesNotDrainTheSocket(t *testing.T) {
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	require.NoError(t, err)
	defer func() { _, _ = syscall.Close(pair[0]), syscall.Close(pair[1]) }()
	_, err = syscall.Write(pair[1], make([]byte, 100))
	require.NoError(t, err)
	c := newServerModel(t).connect("first").connection
	s := &socket{connection: c, descriptor: pair[0], polled: true, remainingReadCount: math.MaxInt}
	s.prefix = []byte("from a predecessor")
	for _, expected := range []bool{false, false, true} {
		_, err = s.Read(make([]byte, 60))
		require.NoError(t, err)
		require.Equal(t, expected, s.isDrained)
	}
}
