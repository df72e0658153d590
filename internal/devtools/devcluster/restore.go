package devcluster

import (
	"context"

	"github.com/tervola/quorate/internal/node/backup"
)

func (o *Options) isRestore() bool {
	return o.BackupDirectory != "" || o.RestorePoint != backup.Point{} || len(o.RestoreIdentities) > 0
}

// restoreFirstNode does nothing unless the options ask for a restore.
func (c *Cluster) restoreFirstNode(ctx context.Context) error {
	options, first := &c.options, c.nodes[0]
	if !options.isRestore() {
		return nil
	}
	result, err := backup.Restore(ctx, options.BackupDirectory, &backup.Target{
		Members: c.config.GetMembers(), Name: first.Name, Directory: first.DataDirectory,
		Store: c.config.Tuning.GetStoreOptions(), Point: options.RestorePoint, Identities: options.RestoreIdentities,
	})
	if err == nil {
		options.Logger.Info("restored the data", "position", result.Position, "row_count", result.RowCount)
		for _, warning := range result.ListWarnings() {
			options.Logger.Warn("the restore is incomplete", "cause", warning)
		}
	}
	return err
}
