package router

import (
	"strconv"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/gateway"
)

// relayIfLost repeats a SNAPSHOT RENEW through the node that serves the pool's reads, if the leader lacks the snapshot.
// That node may hold one that the leader has lost in a restart.
func (l *login) relayIfLost(call *gateway.Call) {
	done := call.Done
	call.Done = func(call *gateway.Call) {
		call.Done = done
		if call.Response.HasError(api.CodeLost) {
			go l.relayRenewal(call)
		} else {
			done(call)
		}
	}
}

func (l *login) relayRenewal(call *gateway.Call) {
	snapshot := call.Request.Snapshot
	seconds := strconv.FormatInt(int64(snapshot.TTL/time.Second), 10)
	ctx := fairshare.WithOwner(l.ctx, fairshare.Owner{User: l.credentials.user, Address: call.Address})
	_, err := l.router.relayCommand(ctx, &relayedCommand{
		identity: l.getIdentity(), isRepeatable: true,
		text: resp.AppendCommand(nil, "SNAPSHOT", "TTL", seconds, "RENEW", snapshot.ID.String()),
	})
	response := api.Response{Kind: api.KindSnapshot, Version: snapshot.ID.Position, UnixMillis: snapshot.ID.UnixMillis}
	if err != nil {
		response = api.Response{Kind: api.KindSnapshot, Error: service.ConvertError(err)}
	}
	l.router.loop.Post(func() {
		call.Response = response
		call.Done(call)
	})
}
