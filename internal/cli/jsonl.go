package cli

import (
	"context"
	"errors"
	"io"
	"os"

	"github.com/tervola/quorate/internal/cli/jsonl"
)

// ImportCommand is `quorate import`.
type ImportCommand struct {
	File      *os.File        `arg:"" help:"JSON Lines file with the fields table, key, value and optionally ttl_seconds or expires_at; - is standard input."`
	Table     string          `placeholder:"TABLE" help:"Write every row to this table, whatever its line names."`
	Scope     string          `placeholder:"SCOPE" help:"Scope name or text (default: each table's default scope)."`
	StartLine positiveInteger `default:"1" help:"Skip the lines before this one."`
	ClientFlags
}

// Run implements the command.
func (c *ImportCommand) Run(ctx context.Context, s *session) error {
	totalBytes := int64(-1)
	if info, err := c.File.Stat(); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
		totalBytes = info.Size()
	}
	bar := s.NewProgressBar("Importing", totalBytes)
	result, err := jsonl.Import(ctx, s.Client, io.TeeReader(c.File, bar), jsonl.ImportOptions{Table: c.Table, Scope: c.Scope, StartLine: int(c.StartLine)})
	return errors.Join(err, bar.Finish(), s.PrintImport(result))
}

// ExportCommand is `quorate export`.
type ExportCommand struct {
	Tables []string `arg:"" optional:"" name:"table" help:"Table names (default: every table)."`
	Output string   `default:"-" placeholder:"FILE" help:"New file to write (default: standard output)."`
	ReadFlags
	ClientFlags
}

// Run implements the command.
func (c *ExportCommand) Run(ctx context.Context, s *session) (err error) {
	bar := s.NewProgressBar("Exporting", -1)
	options := jsonl.ExportOptions{Tables: c.Tables, Read: c.getReadOptions(), Progress: bar}
	var result jsonl.ExportResult
	if c.Output != "-" {
		result, err = jsonl.ExportFile(ctx, s.Client, c.Output, options)
	} else {
		if s.IsOutputTerminal() {
			options.Progress = io.Discard
		}
		result, err = jsonl.Export(ctx, s.Client, s.Output, options)
	}
	return printWith(s.PrintExport)(result, errors.Join(err, bar.Finish()))
}
