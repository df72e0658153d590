package router

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/routerlink"
	"github.com/tervola/quorate/internal/router/takeover"
)

func TestSuccessorDiscardsInputOnlyAfterAGapInThePredecessorsContact(t *testing.T) {
	inherited := api.Position{Epoch: 1, Index: 5}
	for _, hasGap := range []bool{false, true} {
		previous := &predecessor{offer: takeover.Offer{Contact: inherited}}
		previous.inputContext, previous.discardInput = context.WithCancel(t.Context())
		r, err := newRouter(t.Context(), Options{Logger: slog.New(slog.DiscardHandler)}, 100, previous)
		require.NoError(t, err)
		t.Cleanup(func() { r.loop.Close() })
		sent := r.contact.Load()
		require.Equal(t, inherited, sent.position)
		status := routerlink.Status{
			IsAuthorized: true, HasContact: true, Contact: api.Position{Epoch: 1, Index: 900}, HasGap: hasGap,
		}
		r.runOnLoop(func() { r.observeStatus(&nodeConnection{pool: r.pool}, &nodeStatus{Status: status}, sent) })
		require.Equal(t, hasGap, previous.inputContext.Err() != nil)
	}
}
