package console

import (
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/schollz/progressbar/v3"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
)

const cursorNote = "More rows may follow: add --cursor %s."

// NewIndexProgress shows a build as a bar on a terminal, and otherwise as occasional lines. finish clears the bar.
func (c *Console) NewIndexProgress() (reportProgress func(client.IndexStatus), finish func()) {
	isVisible, notedAt := isTerminal(c.Diagnostics), time.Now()
	bar := progressbar.NewOptions(100, progressbar.OptionSetWriter(c.Diagnostics), progressbar.OptionSetVisibility(isVisible),
		progressbar.OptionClearOnFinish())
	reportProgress = func(status client.IndexStatus) {
		description := fmt.Sprintf("Indexing: %s rows", humanize.Comma(int64(status.ScannedRows)))
		bar.Describe(description)
		_ = bar.Set(min(status.ProgressPercent, 99)) // There is no other stream to report a failure on.
		if !isVisible && time.Since(notedAt) >= noteInterval {
			notedAt = time.Now()
			c.printNote("%s, about %d%%", description, status.ProgressPercent)
		}
	}
	return reportProgress, func() { _ = bar.Finish() }
}

// PrintBuiltIndex prints the result of a build.
func (c *Console) PrintBuiltIndex(status client.IndexStatus) error {
	return c.printResult(status, func(r report) {
		r.addLine("Index %s of table %s is ready, after a scan of %s rows.", status.Name, status.Table,
			humanize.Comma(int64(status.ScannedRows)))
	})
}

// PrintIndexes prints a list of indexes, and the causes of the failed builds.
func (c *Console) PrintIndexes(statuses []client.IndexStatus) error {
	return c.printResult(statuses, func(r report) {
		r.addRow("TABLE", "INDEX", "FIELDS", "UNIQUE", "STATE")
		for _, status := range statuses {
			state := status.State
			switch state {
			case api.IndexBuilding:
				state += fmt.Sprintf(" (%s rows, about %d%%)", humanize.Comma(int64(status.ScannedRows)), status.ProgressPercent)
			case api.IndexFailed:
				state += ": " + status.Error
			}
			r.addRow(status.Table, status.Name, strings.Join(status.Fields, " "), status.Unique, state)
		}
	})
}

// PrintQueryPage prints the rows of a query.
func (c *Console) PrintQueryPage(page client.Page) error { return c.printPage(page, cursorNote) }

// PrintAggregate prints a count and a sum. As JSON, an absent sum or next is null.
func (c *Console) PrintAggregate(total client.Aggregate) error {
	result := struct {
		Count   int64        `json:"count"`
		Sum     *json.Number `json:"sum"`
		Next    *string      `json:"next"`
		InDoubt bool         `json:"in_doubt"`
	}{Count: total.Count, InDoubt: total.InDoubt}
	if total.Sum != "" {
		result.Sum = &total.Sum
	}
	if total.Next != "" {
		result.Next = &total.Next
	}
	err := c.printResult(result, func(r report) {
		if r.addRow("count", total.Count); total.Sum != "" {
			r.addRow("sum", total.Sum)
		}
	})
	c.printPageNotes(total.InDoubt, total.Next, cursorNote)
	return err
}

// addIndexChecks prints each index of the first replica, and every result of another that is not equal or building.
func addIndexChecks(r report, nodes []api.ReplicaDigest) {
	hasHeading := false
	for _, node := range nodes {
		isFirst := !hasHeading
		for _, check := range node.Indexes {
			if !hasHeading {
				hasHeading = true
				r.addTable("NODE", "TABLE", "INDEX", "ENTRIES", "EXPECTED", "RESULT")
			}
			if isFirst || check.Result == api.IndexDifferent || check.Result == api.IndexUnchecked {
				r.addRow(node.Name, check.Table, check.Name, check.EntryCount, check.ExpectedCount,
					strings.TrimSuffix(check.Result+": "+check.Error, ": "))
			}
		}
	}
}
