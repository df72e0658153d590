package faultsuite

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"hash"
	"os"
	"path/filepath"
	"sync"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/node/backup"
	"github.com/tervola/quorate/internal/storage/archive"
	"github.com/tervola/quorate/internal/verify/historycheck"
)

// A run on a local cluster takes a full backup first and an incremental one last, and archives the log through all its
// faults. Each backup, with the archive, must reproduce the final rows, which the history check compares with receipts.
// They report api.TestRelease, whose formats every build can copy, so that a run can include an upgrade to it.

// getRecoveryPath returns a location that is deleted if the check passes.
func (r *Run) getRecoveryPath(name string) string {
	return filepath.Join(r.options.HistoryDirectory, "recovery-"+r.codec.runPrefix, name)
}

func (r *Run) createBackup(ctx context.Context, name, baseLocation string) error {
	return r.retryUntilSuccess(ctx, func() error {
		_, err := backup.Create(ctx, r.Admin.RunAdminOperation, r.getRecoveryPath(name),
			&backup.CreateOptions{Base: baseLocation, Release: api.TestRelease})
		return err
	})
}

func (r *Run) runArchiver(ctx context.Context) error {
	output, err := archive.Open(r.getRecoveryPath("archive"))
	if err != nil {
		return err
	}
	return backup.ArchiveLog(ctx, output, r.options.Client, api.TestRelease, r.options.Logger)
}

// startArchiver sets r.stopArchiver. It leaves out a cluster elsewhere, whose data may not fit on this machine.
func (r *Run) startArchiver(ctx context.Context) error {
	r.stopArchiver = func() error { return nil }
	if r.options.Cluster == nil {
		return nil
	}
	if err := r.createBackup(ctx, "full", ""); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan error, 1)
	go func() { result <- r.runArchiver(ctx) }()
	r.stopArchiver = sync.OnceValue(func() error {
		cancel()
		return <-result
	})
	return nil
}

func hashRow(digest hash.Hash, table string, key, value []byte, version api.Position) {
	_, _ = fmt.Fprintf(digest, "%s %q %v %d %s", table, key, version, len(value), value)
}

// hashSnapshot takes a snapshot, and returns its position and the hash of its tables.
func (r *Run) hashSnapshot(ctx context.Context, tables []string) (api.Position, hash.Hash, error) {
	digest := sha256.New()
	snapshot, err := r.Admin.TakeSnapshot(ctx, api.DefaultSnapshotTTL)
	if err != nil {
		return api.Position{}, nil, err
	}
	for _, table := range tables {
		query := client.RangeQuery{Table: table, Limit: scanPageSize, ReadOptions: client.ReadOptions{At: snapshot.ID}}
		for page, err := range r.Admin.ScanPages(ctx, query) {
			if err == nil {
				_, err = r.Admin.RenewSnapshot(ctx, snapshot.ID, api.DefaultSnapshotTTL)
			}
			if err != nil {
				return api.Position{}, nil, err
			}
			for _, row := range page.Rows {
				hashRow(digest, table, []byte(row.Key), row.Value, row.Version)
			}
		}
	}
	return snapshot.Position, digest, nil
}

func (r *Run) checkRecovery(ctx context.Context) error {
	if r.options.Cluster == nil {
		return nil
	}
	if err := r.createBackup(ctx, "incremental", r.getRecoveryPath("full")); err != nil {
		return err
	}
	source := backup.ExtractOptions{WorkDirectory: r.getRecoveryPath("")}
	source.Point = backup.Point{Archive: r.getRecoveryPath("archive"), Position: new(api.Position)}
	for _, table := range historycheck.Tables {
		source.Tables = append(source.Tables, table.Name)
	}
	var expected hash.Hash
	if err := r.retryUntilSuccess(ctx, func() (err error) {
		*source.Point.Position, expected, err = r.hashSnapshot(ctx, source.Tables)
		return err
	}); err != nil {
		return err
	}
	if err := r.stopArchiver(); err != nil {
		return fmt.Errorf("archive the log: %w", err)
	}
	for _, name := range []string{"full", "incremental"} {
		source.Backup = r.getRecoveryPath(name)
		restored := sha256.New()
		result, err := backup.ExtractRows(ctx, source, func(table string, key []byte, row storedvalue.Value) error {
			hashRow(restored, table, key, row.Data, row.Version)
			return nil
		})
		if err != nil {
			return fmt.Errorf("restore %s: %w", source.Backup, err)
		}
		if !bytes.Equal(restored.Sum(nil), expected.Sum(nil)) {
			return fmt.Errorf("a restore of %s to position %v differs from the final rows", source.Backup, result.Position)
		}
		r.options.Logger.Info("a restore equals the final rows", "backup", source.Backup, "row_count", result.RowCount)
	}
	return os.RemoveAll(r.getRecoveryPath(""))
}
