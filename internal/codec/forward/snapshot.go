package forward

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
)

// maxSnapshotBytes bounds an encoded api.SnapshotRequest.
const maxSnapshotBytes = 40

func appendSnapshot(buffer []byte, request *api.Request) []byte {
	if !request.UsesSnapshot() {
		return buffer
	}
	buffer = wire.AppendPosition(buffer, request.Snapshot.ID.Position)
	buffer = wire.AppendInt(buffer, request.Snapshot.ID.UnixMillis)
	return wire.AppendInt(buffer, int64(request.Snapshot.TTL))
}

func readSnapshot(reader *wire.Reader, request *api.Request) {
	if request.UsesSnapshot() {
		id := api.SnapshotID{Position: reader.Position(), UnixMillis: reader.Int()}
		request.Snapshot = &api.SnapshotRequest{ID: id, TTL: time.Duration(reader.Int())}
	}
}
