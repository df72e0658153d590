package router

import (
	"io"
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/routerlink"
)

func newTestPool(t *testing.T) *pool {
	r, err := newRouter(t.Context(), Options{Logger: slog.New(slog.DiscardHandler)}, 100, nil)
	require.NoError(t, err)
	t.Cleanup(func() { r.loop.Close() })
	return r.newPool()
}

func TestStatusMayWaitBehindALargeMessage(t *testing.T) {
	const partCount, partInterval = 100, statusTimeout / 80
	page := routerlink.AppendMessage(nil, routerlink.KindLocalRead, 1, make([]byte, 100*partCount))
	report := routerlink.AppendMessage(nil, routerlink.KindProbe, routerlink.ProgressTag, nil)
	for name, test := range map[string]struct {
		parts    [][]byte
		expected error
	}{
		"from the node":   {slices.Collect(slices.Chunk(page, 100)), nil},
		"from the router": {slices.Repeat([][]byte{report}, partCount), nil},
		"stalled":         {slices.Collect(slices.Chunk(page, 100))[:10], errSilentNode},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := connectMockServer(t, newTestPool(t), "a1", func(listener net.Listener) {
				connection, err := listener.Accept()
				if !assert.NoError(t, err) {
					return
				}
				defer func() { _ = connection.Close() }()
				for _, part := range test.parts {
					_, _ = connection.Write(part)
					time.Sleep(partInterval)
				}
				_, _ = io.Copy(connection, connection) // The query decodes as a status.
			})
			require.ErrorIs(t, n.refreshStatus(t.Context()), test.expected)
		})
	}
}
