package clientlistener

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// recordingReader records the last byte of each buffer that it fills, which identifies that buffer.
type recordingReader struct {
	io.Reader
	buffers map[*byte]bool
}

func (r recordingReader) Read(buffer []byte) (int, error) {
	r.buffers[&buffer[len(buffer)-1]] = true
	return r.Reader.Read(buffer)
}

func TestOnlyIncompleteRequestsShareTheirBuffers(t *testing.T) {
	const requestCount, maxBytes = 300, 16 << 10
	header := "GET / HTTP/1.1\r\nHost: h\r\nX: " + strings.Repeat("x", 15_000) + "\r\n\r\n"
	complete, err := readRequest(strings.NewReader(header), maxBytes)
	require.NoError(t, err)
	buffers := map[*byte]bool{}
	for range requestCount {
		_, err := readRequest(recordingReader{strings.NewReader(strings.Repeat("y", 15_000)), buffers}, maxBytes)
		require.ErrorIs(t, err, io.EOF)
	}
	require.Equal(t, header, string(complete))
	// Each request uses three. With the race detector, a sync.Pool drops a quarter of its items.
	require.Less(t, len(buffers), 3*requestCount/2)
}
