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
		r.addTable("TIME", "TOTAL MS", "USER", "RESULT", "RULE", "OPERATIONS", "BYTES", "LONGEST STAGES, MS")
		for _, write := range slowWrites.Writes {
			r.addRow(write.Time.UTC().Format(time.RFC3339), fmt.Sprintf("%.1f", write.TotalMillis), cmp.Or(write.User, "-"),
				write.Result, cmp.Or(write.Rule, "-"), write.OperationCount, write.RequestBytes, formatLongestStages(write.Stages))
		}
	})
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
