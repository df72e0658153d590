package respserver

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadersBeyondReadBufferBytesGetSmallBuffers(t *testing.T) {
	c := &connection{server: &Server{config: Config{ReadBufferBytes: 2 * pooledBufferBytes}}}
	buffers := make([]readBuffer, 3)
	for i, expectedBytes := range []int{pooledBufferBytes, pooledBufferBytes, routerBufferBytes} {
		buffers[i].connection = c
		buffers[i].usePooledBuffer(nil)
		require.Equal(t, expectedBytes, cap(buffers[i].data))
	}
	require.True(t, buffers[0].drop())
	buffers[2].usePooledBuffer(nil)
	require.Equal(t, pooledBufferBytes, cap(buffers[2].data))
}
