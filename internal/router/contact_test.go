package router

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/routerlink"
)

func TestDelayedStatusMovesNoClusterTime(t *testing.T) {
	r, err := newRouter(t.Context(), Options{Logger: slog.New(slog.DiscardHandler)}, 100, nil)
	require.NoError(t, err)
	t.Cleanup(func() { r.loop.Close() })
	// observeStatus returns by how much the router's cluster time is ahead of its own wall clock.
	observeStatus := func(clusterOffset, delay time.Duration) (offset time.Duration) {
		r.runOnLoop(func() {
			requestedAt := time.Now().Add(-delay)
			status := routerlink.Status{IsAuthorized: true, UnixMicros: requestedAt.Add(clusterOffset).UnixMicro()}
			r.observeStatus(&nodeConnection{pool: r.pool}, &nodeStatus{Status: status, requestedAt: requestedAt}, r.contact.Load())
			offset = time.Until(r.forwarder.clusterTime.GetUpperBound(r.loop.Now()))
		})
		return offset
	}
	require.InDelta(t, 24, observeStatus(24*time.Hour, 0).Hours(), 0.1)
	require.InDelta(t, 24, observeStatus(24*time.Hour, time.Hour).Hours(), 0.1)
	require.InDelta(t, -24, observeStatus(-24*time.Hour, 0).Hours(), 0.1)
}
