package jsonl

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/codec/storedvalue"
)

// pageBytes takes a node about 6 ms. Smaller pages cost more CPU time; see journal/snapshots.md.
const pageBytes = 1 << 20

// maxSnapshotCount bounds the attempts to take a snapshot while the set of tables does not change.
const maxSnapshotCount = 20

// ExportOptions modifies Export.
type ExportOptions struct {
	// Tables defaults to every table.
	Tables []string
	Read   client.ReadOptions
	// Progress receives a copy of the output.
	Progress io.Writer
	// BytesPerSecond limits the output, unless it is 0.
	BytesPerSecond int64
}

// ExportResult describes a finished export.
type ExportResult struct {
	RowCount int `json:"row_count"`
	// InDoubt says that a table was fenced, so its newest writes may be missing.
	InDoubt bool `json:"in_doubt"`
	// Warnings says what a backup and an archive lack. It is empty in an export from a cluster.
	Warnings []string `json:"warnings,omitempty"`
}

// Export writes each table in key order. Unless options.Read names a snapshot, it takes one, which meets any other bound.
func Export(
	ctx context.Context, source *client.Client, output io.Writer, options ExportOptions,
) (result ExportResult, err error) {
	hasSnapshot, hasTables := options.Read.At != "", len(options.Tables) > 0
	if err := selectRows(ctx, source, &options); err != nil {
		return result, err
	}
	renewalCtx, stopRenewal := context.WithCancel(ctx)
	renewalResult := make(chan error, 1)
	go func(id string) { renewalResult <- renewSnapshot(renewalCtx, source, id, hasSnapshot) }(options.Read.At)
	defer func() {
		stopRenewal()
		if !errors.Is(err, client.ErrLost) {
			return
		}
		if renewalErr := <-renewalResult; renewalErr != nil {
			err = fmt.Errorf("%w; the snapshot's renewal had failed: %w", err, renewalErr)
		}
	}()
	if hasSnapshot && !hasTables {
		if options.Tables, err = omitNewerTables(ctx, source, options); err != nil {
			return result, err
		}
	}
	encoder := newRowEncoder(io.MultiWriter(output, options.Progress, newThrottle(ctx, options.BytesPerSecond)))
	for _, table := range options.Tables {
		query := client.RangeQuery{Table: table, Limit: 1, ReadOptions: options.Read}
		if err := exportTable(ctx, source, query, encoder, &result); err != nil {
			return result, fmt.Errorf("the export is incomplete: table %q: %w", table, err)
		}
	}
	return result, encoder.Flush()
}

// selectRows completes options.Tables and options.Read. The snapshot has exactly the listed tables if the list is the
// same before and after it.
func selectRows(ctx context.Context, source *client.Client, options *ExportOptions) (err error) {
	needsTables := len(options.Tables) == 0
	if needsTables {
		options.Tables, err = listTableNames(ctx, source)
	}
	if err != nil || options.Read.At != "" {
		return err
	}
	if options.Read.After != (client.Position{}) && len(options.Tables) > 0 {
		// This read fails if that write is lost. Otherwise every later snapshot has it.
		query := client.RangeQuery{Table: options.Tables[0], Limit: 1, ReadOptions: options.Read}
		if _, err := source.GetRange(ctx, query); err != nil {
			return err
		}
	}
	for range maxSnapshotCount {
		snapshot, err := source.TakeSnapshot(ctx, api.DefaultSnapshotTTL)
		if err != nil {
			return fmt.Errorf("take a snapshot: %w", err)
		}
		options.Read = client.ReadOptions{At: snapshot.ID}
		earlierTables := options.Tables
		if needsTables {
			options.Tables, err = listTableNames(ctx, source)
		}
		if err != nil || slices.Equal(earlierTables, options.Tables) {
			return err
		}
	}
	return fmt.Errorf("tables were created or dropped around each of %d snapshots: name the tables", maxSnapshotCount)
}

// omitNewerTables returns those of options.Tables that the snapshot has. It precedes the output, so that a table which
// is replaced during the export still fails it.
func omitNewerTables(ctx context.Context, source *client.Client, options ExportOptions) (names []string, err error) {
	for _, table := range options.Tables {
		_, err := readPage(ctx, source, client.RangeQuery{Table: table, Limit: 1, ReadOptions: options.Read})
		if err == nil {
			names = append(names, table)
		} else if !errors.Is(err, client.ErrInvalid) || !strings.HasSuffix(err.Error(), api.NewerTableSuffix) {
			return nil, fmt.Errorf("table %q: %w", table, err)
		}
	}
	return names, nil
}

func listTableNames(ctx context.Context, source *client.Client) (names []string, err error) {
	tables, err := source.ListTables(ctx)
	for _, table := range tables {
		names = append(names, table.Name)
	}
	return names, err
}

func exportTable(
	ctx context.Context, source *client.Client, query client.RangeQuery, encoder rowEncoder, result *ExportResult,
) error {
	for {
		page, err := readPage(ctx, source, query)
		for i := 0; err == nil && i < len(page.Rows); i++ {
			err = encoder.encodeRow(query.Table, []byte(page.Rows[i].Key), convertRow(&page.Rows[i], page.Time))
		}
		if err != nil {
			return err
		}
		result.RowCount += len(page.Rows)
		result.InDoubt = result.InDoubt || page.InDoubt
		if page.Next == "" {
			return nil
		}
		query.Start = page.Next
		query.Limit = chooseRowLimit(page.Rows, query.Limit)
	}
}

// snapshotSource is the part of client.Client that readPage uses.
type snapshotSource interface {
	GetRange(ctx context.Context, query client.RangeQuery) (client.Page, error)
	RenewSnapshot(ctx context.Context, id string, ttl time.Duration) (client.Snapshot, error)
}

// readPage reads at the snapshot query.At. A read waits for each pending write in its range, whose scope may allow more
// time than the client's timeouts. So it is repeated after a timeout, while a renewal shows that the cluster works.
func readPage(ctx context.Context, source snapshotSource, query client.RangeQuery) (client.Page, error) {
	for {
		page, err := source.GetRange(ctx, query)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return page, err
		}
		if _, renewalErr := source.RenewSnapshot(ctx, query.At, api.DefaultSnapshotTTL); renewalErr != nil {
			return page, errors.Join(err, renewalErr)
		}
	}
}

// chooseRowLimit returns the number of rows that fill pageBytes, if they are as large as rows.
func chooseRowLimit(rows []client.Row, previousLimit int) int {
	byteCount := 0
	for i := range rows {
		byteCount += len(rows[i].Key) + len(rows[i].Value)
	}
	if byteCount == 0 {
		return min(2*previousLimit, api.MaxRangeRows)
	}
	return min(max(len(rows)*pageBytes/byteCount, 1), api.MaxRangeRows)
}

// throttle discards its input at a limited rate.
type throttle struct {
	ctx     context.Context
	limiter *rate.Limiter
}

func newThrottle(ctx context.Context, bytesPerSecond int64) io.Writer {
	if bytesPerSecond == 0 {
		return io.Discard
	}
	return throttle{ctx, rate.NewLimiter(rate.Limit(bytesPerSecond), 2*pageBytes)}
}

func (t throttle) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, t.limiter.Burst()) {
		if err := t.limiter.WaitN(t.ctx, len(chunk)); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// renewSnapshot runs until ctx ends. It returns the last failure since the last success, which explains an expiry. A
// failure does not end the export, which may finish in time. isDue says that the snapshot's remaining time is unknown.
func renewSnapshot(ctx context.Context, source *client.Client, id string, isDue bool) (lastErr error) {
	const renewalInterval = 10 * time.Second
	for ; isDue || sleep.For(ctx, renewalInterval); isDue = false {
		_, err := source.RenewSnapshot(ctx, id, api.DefaultSnapshotTTL)
		if ctx.Err() == nil && !errors.Is(err, client.ErrLost) {
			lastErr = err
		}
	}
	return lastErr
}

func convertRow(exported *client.Row, readTime time.Time) storedvalue.Value {
	converted := storedvalue.Value{Data: exported.Value, Version: exported.Version}
	if exported.TTL != 0 {
		converted.ExpiresAt = readTime.Add(exported.TTL).UnixMilli()
	}
	return converted
}
