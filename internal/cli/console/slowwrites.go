package console

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tervola/quorate/client"
)

const printedStageCount = 3

// PrintSlowWrites prints one row for each write. The text has only its longest stages.
func (c *Console) PrintSlowWrites(slowWrites client.SlowWrites) error {
	return c.printResult(slowWrites, func(r report) {
		r.addLine("The slowest recent writes of the clients of %s", slowWrites.Node)
		r.addSlowRequests(slowWrites.Writes, "")
	})
}

// PrintSlowRequests is PrintSlowWrites for reads and writes.
func (c *Console) PrintSlowRequests(slowRequests client.SlowRequests) error {
	return c.printResult(slowRequests, func(r report) {
		r.addLine("The slowest recent requests of the clients of %s", slowRequests.Node)
		r.addSlowRequests(slowRequests.Requests, "ROWS")
	})
}

func (r report) addSlowRequests(requests []client.SlowRequest, rowHeading string) {
	r.addTable("TIME", "TOTAL MS", "KIND", "ADDRESS", "USER", "RESULT", "RULE", "OPERATIONS", "BYTES",
		"LONGEST STAGES, MS", rowHeading)
	for _, request := range requests {
		r.addRow(request.Time.UTC().Format(time.RFC3339), fmt.Sprintf("%.1f", request.TotalMillis), request.Kind,
			cmp.Or(request.Address, "-"), cmp.Or(request.User, "-"), request.Result, cmp.Or(request.Rule, "-"),
			request.OperationCount, request.RequestBytes, formatLongestStages(request.Stages), formatRows(request.Rows))
	}
}

func formatRows(rows []client.RowName) string {
	texts := make([]string, len(rows))
	for i, row := range rows {
		if texts[i] = row.Table; row.GetKey() != "" {
			texts[i] += " " + quoteKey(row)
		}
	}
	return strings.Join(texts, ", ")
}

func formatLongestStages(stages []client.StageTime) string {
	sorted := slices.SortedStableFunc(slices.Values(stages), func(a, b client.StageTime) int {
		return cmp.Compare(b.Millis, a.Millis)
	})
	var texts []string
	for _, stage := range sorted[:min(len(sorted), printedStageCount)] {
		texts = append(texts, fmt.Sprintf("%s %.1f", stage.Name, stage.Millis))
	}
	return strings.Join(texts, ", ")
}
