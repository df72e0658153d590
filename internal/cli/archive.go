package cli

import (
	"context"
	"log/slog"
	"os/signal"
	"syscall"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/node/backup"
	"github.com/tervola/quorate/internal/storage/archive"
	"github.com/tervola/quorate/internal/storage/encryption"
	"github.com/tervola/quorate/internal/storage/objectstore"
)

// ArchiveCommand is `quorate archive`.
type ArchiveCommand struct {
	Output string `required:"" placeholder:"LOCATION" help:"A directory or s3://BUCKET/PREFIX that is empty, or holds this cluster's archive."`
	RecipientFlag
	ConnectionFlags `group:"Connection flags"`
}

// Run implements the command.
func (c *ArchiveCommand) Run(ctx context.Context) error {
	signal.Ignore(syscall.SIGHUP) // Each connection reads the authorities again, so a reload has nothing to do.
	output, err := archive.Open(c.Output)
	if err != nil {
		return err
	}
	if output.Recipients, err = encryption.ParseRecipients(c.EncryptTo); err != nil {
		return err
	}
	output.Mounts = objectstore.NewMountRecords(slog.Default())
	options, err := c.GetClientOptions()
	if err != nil {
		return err
	}
	return backup.ArchiveLog(ctx, output, options, api.GetRelease(), slog.Default())
}
