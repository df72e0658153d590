package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"runtime/debug"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/cli/console"
	"github.com/tervola/quorate/internal/cli/jsonl"
	"github.com/tervola/quorate/internal/node/backup"
	"github.com/tervola/quorate/internal/node/config"
	"github.com/tervola/quorate/internal/storage/encryption"
)

const (
	// transactionsPerConnection keep a connection busy.
	transactionsPerConnection = 4
	// importGCPercent avoids dozens of collections a second, since an import keeps only its window in memory.
	importGCPercent = 400
)

// ImportCommand is `quorate import`.
type ImportCommand struct {
	File      *os.File        `arg:"" help:"JSON Lines file with the fields table, key, value and optionally ttl_seconds or expires_at, or with table, key and delete; - is standard input."`
	Table     string          `placeholder:"TABLE" help:"Write every row to this table, whatever its line names."`
	Scope     string          `placeholder:"SCOPE" help:"Scope name or text (default: each table's default scope)."`
	StartLine positiveInteger `default:"1" help:"Skip the lines before this one."`
	IfAbsent  bool            `help:"Omit each row whose key exists, so that no live write is overwritten."`
	Rate      positiveInteger `placeholder:"ROWS_PER_SECOND" help:"Write at most this many rows a second (default: no limit)."`
	Parallel  positiveInteger `default:"16" placeholder:"N" help:"Transactions in progress at once. Each key keeps the file's order."`
	ClientFlags
}

// Run implements the command.
func (c *ImportCommand) Run(ctx context.Context, s *session) error {
	options, err := c.GetClientOptions()
	if err != nil {
		return err
	}
	upgrade, err := s.GetUpgradeStatus(ctx)
	if err != nil {
		return err
	}
	options.ClusterID = s.GetClusterID()
	destination := &jsonl.SpreadDestination{Client: s.Client, Writers: []*client.Client{s.Client}}
	for len(destination.Writers) < int(c.Parallel)/transactionsPerConnection {
		writer, err := client.New(options)
		if err != nil {
			return err
		}
		defer writer.Close()
		destination.Writers = append(destination.Writers, writer)
	}
	debug.SetGCPercent(importGCPercent)
	totalBytes := int64(-1)
	if info, err := c.File.Stat(); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
		totalBytes = info.Size()
	}
	bar := s.NewProgressBar("Importing", totalBytes)
	input := io.TeeReader(console.NewInterruptibleReader(ctx, c.File), bar)
	result, err := jsonl.Import(ctx, destination, input, jsonl.ImportOptions{
		Table: c.Table, Scope: c.Scope, StartLine: int(c.StartLine), IfAbsent: c.IfAbsent,
		RowsPerSecond: int(c.Rate), Concurrency: int(c.Parallel), ClusterVersion: upgrade.ClusterVersion,
	})
	return errors.Join(err, bar.Finish(), s.PrintImport(result))
}

// exportGCPercent avoids a collection for every page or two, which is all that an export keeps in memory.
const exportGCPercent = 800

// ExportCommand is `quorate export`.
type ExportCommand struct {
	Tables []string        `arg:"" optional:"" name:"table" help:"Table names (default: every table that the user may read)."`
	Output string          `default:"-" placeholder:"FILE" help:"New file to write (default: standard output)."`
	Rate   config.ByteSize `default:"50MB" help:"Bytes per second to export from a cluster; 0 for no limit."`
	ReadFlags
	Input        string `group:"From a backup" placeholder:"LOCATION" help:"Read this backup instead of a cluster."`
	PointFlags   `group:"From a backup"`
	IdentityFlag `group:"From a backup"`
	WorkDir      string `group:"From a backup" placeholder:"D" help:"A directory with room for the tables (default: the system's temporary one)."`
	ClientFlags
}

// Run implements the command.
func (c *ExportCommand) Run(ctx context.Context) (err error) {
	output := c.newConsole()
	progress := output.NewStepProgress()
	beginStep := progress.BeginStep
	if c.Output == "-" && output.IsOutputTerminal() {
		beginStep = func(string, int64) io.Writer { return io.Discard }
	}
	export := func(writer io.Writer) (jsonl.ExportResult, error) {
		defer progress.FinishStep()
		return c.exportRows(ctx, writer, beginStep)
	}
	if c.Output == "-" {
		return printWith(output.PrintExport)(export(output.Output))
	}
	return printWith(output.PrintExport)(jsonl.ExportFile(c.Output, export))
}

func (c *ExportCommand) exportRows(
	ctx context.Context, writer io.Writer, beginStep backup.ProgressFunc,
) (jsonl.ExportResult, error) {
	readOptions := c.getReadOptions()
	if c.Input != "" || c.PointFlags != (PointFlags{}) || len(c.Identity) > 0 {
		if readOptions != (client.ReadOptions{}) {
			return jsonl.ExportResult{}, errors.New("--at, --after and --stale cannot be combined with --input or --archive")
		}
		identities, err := encryption.ReadIdentities(c.Identity...)
		if err != nil {
			return jsonl.ExportResult{}, err
		}
		tuning := config.NewDefaultTuning()
		return jsonl.Extract(ctx, writer, backup.ExtractOptions{
			Backup: c.Input, Point: backup.Point(c.PointFlags), Tables: c.Tables, WorkDirectory: c.WorkDir, Progress: beginStep,
			Identities: identities, Store: tuning.GetStoreOptions(),
		})
	}
	connected, err := c.connectClient(ctx)
	if err != nil {
		return jsonl.ExportResult{}, err
	}
	debug.SetGCPercent(exportGCPercent)
	options := jsonl.ExportOptions{
		Tables: c.Tables, Read: readOptions, Progress: beginStep("Exporting", -1), BytesPerSecond: int64(c.Rate),
	}
	return jsonl.Export(ctx, connected, writer, options)
}
