package router

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/gateway"
)

func TestOnlyALostRenewalIsRelayed(t *testing.T) {
	r, err := newRouter(t.Context(), Options{Logger: slog.New(slog.DiscardHandler)}, 100, nil)
	require.NoError(t, err)
	t.Cleanup(func() { r.loop.Close() })
	revoked := r.newLogin(credentials{user: "app"}) // Its relayed commands get errRevoked.
	for leaderErr, expected := range map[*api.Error]*api.Error{nil: nil, {Code: api.CodeLost}: errRevoked} {
		result := make(chan *api.Error, 1)
		call := &gateway.Call{Done: func(call *gateway.Call) { result <- call.Response.Error }}
		call.Request = api.Request{Kind: api.KindSnapshot, Snapshot: &api.SnapshotRequest{}}
		revoked.relayIfLost(call)
		call.Response.Error = leaderErr
		call.Done(call)
		require.Equal(t, expected, <-result)
	}
}
