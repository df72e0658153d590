package router

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/base/loopback/loopbacktest"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/metadata"
)

// The leader accepts no connection, so a replica relays the stream.
func TestRouterWithoutALinkToTheLeaderKnowsThatTheyShareAMachine(t *testing.T) {
	r, err := newRouter(t.Context(), Options{Logger: slog.New(slog.DiscardHandler)}, 100, nil)
	require.NoError(t, err)
	t.Cleanup(func() { r.loop.Close() })
	p := r.newPool()
	l := newForwarder(r)
	l.path = connectMockNode(t, p, "b1", true)
	leader := &metadata.Member{Name: "a1", ClientAddress: loopbacktest.ReserveAddress(t)}

	r.loop.Post(func() { l.dialLeader(leader, 0) })
	require.Eventually(t, func() bool {
		result := make(chan bool)
		r.loop.Post(func() {
			batch := &forward.RequestBatch{EnforcesRetention: true}
			l.sendBatch(batch)
			result <- batch.SharesLeaderMachine
		})
		return <-result
	}, 30*time.Second, time.Millisecond)
}
