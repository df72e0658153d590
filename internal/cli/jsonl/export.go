package jsonl

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/base/strictjson"
)

// ExportOptions modifies Export.
type ExportOptions struct {
	// Tables defaults to every table.
	Tables []string
	Read   client.ReadOptions
	// Progress receives a copy of the output.
	Progress io.Writer
}

// ExportResult describes a finished export.
type ExportResult struct {
	RowCount int `json:"row_count"`
	// InDoubt says that a table was fenced, so its newest writes may be missing.
	InDoubt bool `json:"in_doubt"`
}

// Export writes each table in key order. Unless options.Read is set, it takes a snapshot and reads that.
func Export(
	ctx context.Context, source *client.Client, output io.Writer, options ExportOptions,
) (result ExportResult, err error) {
	if len(options.Tables) == 0 {
		tables, err := source.ListTables(ctx)
		if err != nil {
			return result, err
		}
		for _, table := range tables {
			options.Tables = append(options.Tables, table.Name)
		}
	}
	if options.Read == (client.ReadOptions{}) {
		snapshot, err := source.TakeSnapshot(ctx, api.DefaultSnapshotTTL)
		if err != nil {
			return result, fmt.Errorf("take a snapshot: %w", err)
		}
		options.Read.At = snapshot.ID
	}
	if options.Read.At != "" {
		renewalCtx, stopRenewal := context.WithCancel(ctx)
		defer stopRenewal()
		go renewSnapshot(renewalCtx, source, options.Read.At)
	}
	encoder, flush := newRowEncoder(io.MultiWriter(output, options.Progress))
	for _, table := range options.Tables {
		for page, err := range source.ScanPages(ctx, client.RangeQuery{
			Table: table, Limit: api.MaxRangeRows, ReadOptions: options.Read,
		}) {
			for i := 0; err == nil && i < len(page.Rows); i++ {
				err = encoder.Encode(convertRow(table, &page.Rows[i], page.Time))
			}
			if err != nil {
				return result, fmt.Errorf("the export is incomplete: table %q: %w", table, err)
			}
			result.RowCount += len(page.Rows)
			result.InDoubt = result.InDoubt || page.InDoubt
		}
	}
	return result, flush()
}

// renewSnapshot runs until ctx ends. If the renewals fail, the next page after the expiry reports that.
func renewSnapshot(ctx context.Context, source *client.Client, id string) {
	const renewalInterval = 10 * time.Second
	for sleep.For(ctx, renewalInterval) {
		_, _ = source.RenewSnapshot(ctx, id, api.DefaultSnapshotTTL)
	}
}

func newRowEncoder(output io.Writer) (encoder *json.Encoder, flush func() error) {
	writer := bufio.NewWriterSize(output, 256<<10)
	encoder = json.NewEncoder(writer)
	encoder.SetEscapeHTML(false)
	return encoder, writer.Flush
}

func newRecord(table string, key, value []byte, version api.Position) record[any] {
	return record[any]{
		Table: table, Version: version, Key: strictjson.ConvertBytes(key), Value: strictjson.ConvertBytes(value),
	}
}

func convertRow(table string, exported *client.Row, readTime time.Time) record[any] {
	converted := newRecord(table, []byte(exported.Key), exported.Value, exported.Version)
	if exported.TTL != 0 {
		converted.ExpiresAt = new(readTime.Add(exported.TTL).UnixMilli())
	}
	return converted
}

// ExportFile runs export on a new file, which it removes after a failure.
func ExportFile(path string, export func(io.Writer) (ExportResult, error)) (ExportResult, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return ExportResult{}, err
	}
	result, err := export(file)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return result, errors.Join(err, os.Remove(path))
	}
	return result, nil
}
