package console

import (
	"maps"
	"slices"

	"github.com/tervola/quorate/internal/cli/jsonl"
)

// PrintImport prints what an import has written, also one that failed.
func (c *Console) PrintImport(result jsonl.ImportResult) error {
	return c.printResult(result, func(r report) {
		if result.RowCount == 0 {
			r.addLine("Imported no rows.")
		} else {
			r.addLine("Imported lines %d to %d. Rows: %d.", result.FirstLine, result.NextLine-1, result.RowCount)
		}
		for _, rule := range slices.Sorted(maps.Keys(result.RowCountByRule)) {
			r.addLine("  %d under %s", result.RowCountByRule[rule], rule)
		}
		if result.ExpiredRowCount > 0 {
			r.addLine("Rows omitted because they have expired: %d.", result.ExpiredRowCount)
		}
		if result.ExistingRowCount > 0 {
			r.addLine("Rows omitted because their keys exist: %d.", result.ExistingRowCount)
		}
		if result.LastUnknownLine != 0 {
			r.addLine("Lines %d to %d are one transaction whose outcome is unknown.", result.NextLine, result.LastUnknownLine)
			r.addLine("Before you resume, make it final: quorate cancel %s --since %v", result.UnknownID, result.UnknownSince)
			r.addLine("If it is committed, resume with --start-line %d instead.", result.LastUnknownLine+1)
		}
		for _, unknown := range result.LaterUnknown {
			r.addLine("The outcome of lines %d to %d is unknown. Before you resume, make it final: quorate cancel %s --since %v",
				unknown.FirstLine, unknown.LastLine, unknown.ID, unknown.Since)
		}
		switch {
		case result.LaterRowCount > 0 || len(result.LaterUnknown) > 0:
			r.addLine("Rows of later lines that were imported too: %d. Resume with --start-line %d, which repeats them.",
				result.LaterRowCount, result.NextLine)
		case !result.Complete:
			r.addLine("Nothing after that was imported. Resume with --start-line %d.", result.NextLine)
		}
	})
}

// PrintExport reports a finished export on Diagnostics, because Output may hold the rows.
func (c *Console) PrintExport(result jsonl.ExportResult) error {
	summary := Console{Output: c.Diagnostics, JSON: c.JSON}
	return summary.printResult(result, func(r report) {
		r.addLine("Exported rows: %d.", result.RowCount)
		if result.InDoubt {
			r.addLine(inDoubtWarning)
		}
		for _, warning := range result.Warnings {
			r.addLine("Warning: %s.", warning)
		}
	})
}
