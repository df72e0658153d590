package respserver

import (
	"testing"
	"time"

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

// F790: a router wrote the refusals of each 8 KiB of late input separately.
func TestRouterReadsOnlyLateInputIntoLargeBuffers(t *testing.T) {
	server := &Server{config: Config{HasLittleMemory: true, ReadBufferBytes: pooledBufferBytes}}
	getBufferSize := func(inputDelay time.Duration) int {
		buffer := readBuffer{connection: &connection{server: server, inputDelay: inputDelay}}
		buffer.usePooledBuffer(nil)
		return cap(buffer.data)
	}
	require.Equal(t, routerBufferBytes, getBufferSize(time.Millisecond))
	require.Equal(t, pooledBufferBytes, getBufferSize(time.Second))
	require.Equal(t, routerBufferBytes, getBufferSize(time.Second), "ReadBufferBytes allows one large buffer")
}
