package respserver

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/gateway"
)

const snapshotSyntax = "SNAPSHOT [TTL seconds] [RENEW snapshot]"

func parseSnapshot(p *argumentParser, call *gateway.Call) {
	snapshot := &api.SnapshotRequest{TTL: api.DefaultSnapshotTTL}
	call.Request.Kind = api.KindSnapshot
	call.Request.Snapshot = snapshot
	for {
		switch {
		case p.acceptOption("TTL"):
			snapshot.TTL = time.Duration(p.readInteger("TTL", 1, int64(api.MaxSnapshotTTL/time.Second))) * time.Second
		case p.acceptOption("RENEW"):
			snapshot.ID = p.readSnapshotID("RENEW")
		default:
			return
		}
	}
}

func (p *argumentParser) readSnapshotID(name string) api.SnapshotID {
	id, err := api.ParseSnapshotID(string(p.readBytes(name)))
	if err != nil {
		p.fail("%s: %w", name, err)
	}
	return id
}

func appendSnapshotReply(buffer []byte, protocol resp.Protocol, id api.SnapshotID) []byte {
	buffer = resp.AppendMapHeader(buffer, protocol, 2)
	buffer = appendTextField(buffer, "snapshot", id.String())
	return appendPositionField(buffer, "position", id.Position)
}
