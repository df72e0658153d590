package client

import (
	"context"
	"math"
	"time"

	"github.com/tervola/quorate/internal/codec/resp"
)

// Snapshot is one state of all tables, for ReadOptions.At.
type Snapshot struct {
	// ID is opaque, and valid through any node or router of the cluster.
	ID string `json:"snapshot"`
	// Position is above the version of every write in the snapshot, and so of every write that was acknowledged before
	// TakeSnapshot was called.
	Position Position `json:"position"`
}

// TakeSnapshot returns a snapshot that lasts for ttl: one minute if that is 0, and at most one hour. After that, its
// reads fail with ErrLost. Only snapshots that last longer than one minute are limited in number.
func (c *Client) TakeSnapshot(ctx context.Context, ttl time.Duration) (Snapshot, error) {
	return c.runSnapshot(ctx, newCommand("SNAPSHOT"), ttl)
}

// RenewSnapshot makes the snapshot with id last for at least ttl from now, up to an age of 24 hours.
func (c *Client) RenewSnapshot(ctx context.Context, id string, ttl time.Duration) (Snapshot, error) {
	return c.runSnapshot(ctx, newCommand("SNAPSHOT", "RENEW", id), ttl)
}

func (c *Client) runSnapshot(ctx context.Context, command *command, ttl time.Duration) (Snapshot, error) {
	if ttl < 0 {
		return Snapshot{}, newInvalidError("the snapshot's TTL is %v; expected 0 or more", ttl)
	}
	command.class = snapshotClass
	command.appendNumber("TTL", int64(math.Ceil(ttl.Seconds())), 0)
	return runAndDecode(ctx, c, command, func(d *decoder, reply resp.Value) Snapshot {
		return Snapshot{d.getField(reply, "snapshot").GetText(), d.decodePosition(d.getField(reply, "position"))}
	})
}
