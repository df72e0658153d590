package cli

import (
	"context"
	"errors"
	"time"

	"github.com/tervola/quorate/internal/api"
)

// SnapshotCommand is `quorate snapshot`.
type SnapshotCommand struct {
	TTL   time.Duration  `default:"1m" placeholder:"DURATION" help:"How long the snapshot lasts (default: 1m; at most 1h)."`
	Renew api.SnapshotID `placeholder:"SNAPSHOT" help:"Extend this snapshot instead of taking one."`
	ClientFlags
}

// Run implements the command.
func (c *SnapshotCommand) Run(ctx context.Context, s *session) error {
	if c.TTL <= 0 {
		return errors.New("--ttl must be positive")
	}
	if c.Renew != (api.SnapshotID{}) {
		return printWith(s.PrintSnapshot)(s.RenewSnapshot(ctx, c.Renew.String(), c.TTL))
	}
	return printWith(s.PrintSnapshot)(s.TakeSnapshot(ctx, c.TTL))
}
