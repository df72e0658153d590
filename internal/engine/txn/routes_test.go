package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func TestRouteEndsWithItsRetirementOrItsEpoch(t *testing.T) {
	f := newFixture(t)
	write := api.Request{Operations: []api.Operation{newOperation(api.OpPut, "k", "v")}}
	read := api.Request{Kind: api.KindGet, Table: []byte("t"), Key: []byte("k")}
	send := func(request api.Request, user string, route api.Route) *api.Error {
		request.User, request.Route = user, route
		return f.commitBatch(f.prefetch(request)).Error
	}
	route := api.Route{ID: 7, Epoch: 1}
	require.Nil(t, send(api.Request{Kind: api.KindRetire}, "other", route))
	require.Nil(t, send(write, "app", route))
	for range 2 {
		require.Nil(t, send(api.Request{Kind: api.KindRetire}, "app", route))
	}
	for _, request := range []api.Request{write, read} {
		require.Same(t, errRetiredRoute, send(request, "app", route))
		require.Same(t, errRetiredRoute, send(request, "app", api.Route{ID: 8, Epoch: 2}))
		require.Nil(t, send(request, "app", api.Route{ID: 8, Epoch: 1}))
	}
}

func TestFloodOfRetirementsEndsOnlyTheEarlierRoutesOfItsUser(t *testing.T) {
	f := newFixture(t)
	send := func(kind api.RequestKind, user string, route api.Route) *api.Response {
		return f.commitBatch(f.prefetch(api.Request{Kind: kind, User: user, Route: route}))
	}
	early := api.Route{ID: 1, Epoch: 1, Index: f.GetLastIndex()}
	var last *api.Response
	for id := range uint64(maxRetiredRouteCount) {
		last = send(api.KindRetire, "flood", api.Route{ID: 1 + id, Epoch: 1, Index: early.Index})
		require.Nil(t, last.Error)
	}
	require.Empty(t, f.sequencer.retiredRoutes["flood"].ids)
	require.Same(t, errRetiredRoute, send(api.KindPosition, "flood", early).Error)
	require.Nil(t, send(api.KindPosition, "app", early).Error)
	require.Nil(t, send(api.KindPosition, "flood", api.Route{ID: 1, Epoch: 1, Index: last.Version.Index}).Error)
}
