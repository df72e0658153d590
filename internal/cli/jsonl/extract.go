package jsonl

import (
	"context"
	"io"
	"slices"

	"github.com/tervola/quorate/internal/node/backup"
)

// Extract is Export for the tables of a backup and an archive.
func Extract(ctx context.Context, output io.Writer, options backup.ExtractOptions) (ExportResult, error) {
	encoder := newRowEncoder(output)
	extracted, err := backup.ExtractRows(ctx, options, encoder.encodeRow)
	if err != nil {
		return ExportResult{}, err
	}
	result := ExportResult{RowCount: int(extracted.RowCount), Warnings: extracted.ListWarnings()}
	for _, table := range extracted.State.ListClientTables() {
		isSelected := len(options.Tables) == 0 || slices.Contains(options.Tables, table.Name)
		result.InDoubt = result.InDoubt || (isSelected && extracted.State.IsFenced(table.ID))
	}
	return result, encoder.Flush()
}
