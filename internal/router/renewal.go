package router

import (
	"strconv"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/respserver"
	"github.com/tervola/quorate/internal/gateway"
)

// relayRenewal completes a SNAPSHOT RENEW through the node that serves the pool's reads. That node may hold a snapshot
// that the leader has lost in a restart.
func (p *pool) relayRenewal(call *gateway.Call) {
	snapshot := call.Request.Snapshot
	seconds := strconv.FormatInt(int64(snapshot.TTL/time.Second), 10)
	ctx := fairshare.WithOwner(p.ctx, fairshare.Owner{User: p.login.user, Address: call.Address})
	_, err := p.router.Relay(ctx, &respserver.RelayedCommand{
		Identity: p.getIdentity(), IsRepeatable: true,
		Text: resp.AppendCommand(nil, "SNAPSHOT", "TTL", seconds, "RENEW", snapshot.ID.String()),
	})
	response := api.Response{Kind: api.KindSnapshot, Version: snapshot.ID.Position, UnixMillis: snapshot.ID.UnixMillis}
	if err != nil {
		response = api.Response{Kind: api.KindSnapshot, Error: respserver.ConvertError(err)}
	}
	p.router.loop.Post(func() {
		call.Response = response
		call.Done(call)
	})
}
