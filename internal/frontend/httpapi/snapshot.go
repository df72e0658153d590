package httpapi

import (
	"fmt"
	"time"

	"github.com/tervola/quorate/internal/api"
)

type snapshotRequest struct {
	TTLSeconds *uint32         `json:"ttl_seconds"`
	Renew      *api.SnapshotID `json:"renew"`
}

type snapshotReply struct {
	Snapshot string       `json:"snapshot"`
	Position api.Position `json:"position"`
}

func runSnapshot(e *exchange, message *snapshotRequest) (any, error) {
	seconds := getOrDefault(message.TTLSeconds, uint32(api.DefaultSnapshotTTL/time.Second))
	snapshot := &api.SnapshotRequest{
		ID: getOrDefault(message.Renew, api.SnapshotID{}), TTL: time.Duration(seconds) * time.Second,
	}
	if seconds == 0 || snapshot.TTL > api.MaxSnapshotTTL {
		return nil, fmt.Errorf("ttl_seconds is %d; expected 1 to %d", seconds, api.MaxSnapshotTTL/time.Second)
	}
	response, err := e.access.Execute(e.request.Context(), &api.Request{Kind: api.KindSnapshot, Snapshot: snapshot}, nil)
	id := response.GetSnapshotID()
	return snapshotReply{id.String(), id.Position}, err
}
