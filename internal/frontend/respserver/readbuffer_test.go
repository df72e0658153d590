package respserver

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBuffersOfWaitingReadersAreBounded(t *testing.T) {
	c, buffers, totalBytes := &connection{server: new(Server)}, make([]readBuffer, 2000), 0
	for i := range buffers {
		buffers[i].connection = c
		buffers[i].usePooledBuffer([]byte("PING"))
		require.Equal(t, "PING", string(buffers[i].data))
		totalBytes += cap(buffers[i].data)
	}
	require.LessOrEqual(t, totalBytes, 64<<20+len(buffers)*routerBufferBytes)
	for i := range buffers {
		buffers[i].drop()
	}
	buffers[0].usePooledBuffer(nil)
	require.Equal(t, pooledBufferBytes, cap(buffers[0].data))
}
