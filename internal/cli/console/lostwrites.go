package console

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/codec/lostlist"
)

// PrintLostWrites prints each epoch's writes. The text abbreviates values; the JSON has them in full.
func (c *Console) PrintLostWrites(lists []client.LostWrites) error {
	return c.printResult(lists, func(r report) {
		if len(lists) == 0 {
			r.addLine("No write is lost or in doubt.")
		}
		for i, list := range lists {
			if i > 0 {
				r.addRow()
			}
			r.addLostWrites(&list)
		}
	})
}

func (r report) addLostWrites(list *client.LostWrites) {
	completeness := "complete."
	if !list.Complete {
		completeness = "incomplete:"
	}
	r.addLine("Epoch %d, after index %d: %d listed as %s. The list is %s",
		list.Epoch, list.AfterIndex, len(list.Writes), strings.ReplaceAll(list.State, "_", " "), completeness)
	for _, gap := range list.Gaps {
		r.addLine("  %s", gap)
	}
	if len(list.Writes) > 0 {
		r.addTable("POSITION", "TIME", "USER", "ID", "RESUBMITTED AT", "OPERATIONS")
	}
	for _, write := range list.Writes {
		var operations []string
		for i := range write.Operations {
			operations = append(operations, formatLostOperation(&write.Operations[i]))
		}
		if write.Abridged {
			operations = append(operations, "(abridged)")
		}
		receiptTime := "-"
		if write.Time != 0 {
			receiptTime = time.UnixMilli(write.Time).UTC().Format("2006-01-02T15:04:05.000Z")
		}
		r.addRow(write.Position, receiptTime, cmp.Or(write.User, "-"), cmp.Or(string(write.ID), "-"),
			formatOptionalPosition(write.ResubmittedAt), strings.Join(operations, "; "))
	}
}

func formatOptionalPosition(position client.Position) string {
	if position == (client.Position{}) {
		return "-"
	}
	return position.String()
}

func formatLostOperation(operation *client.LostOperation) string {
	const maxValueLength = 40
	text := fmt.Sprintf("%s %s %q", strings.ToUpper(operation.Kind), operation.Table, []byte(operation.Key))
	switch {
	case operation.Delta != nil:
		return fmt.Sprintf("%s %d", text, *operation.Delta)
	case len(operation.Patch) > maxValueLength:
		return fmt.Sprintf("%s (%d bytes)", text, len(operation.Patch))
	case operation.Patch != nil:
		return fmt.Sprintf("%s %q", text, []byte(operation.Patch))
	case operation.Value == nil:
		return text
	case len(*operation.Value) > maxValueLength:
		return fmt.Sprintf("%s (%d bytes)", text, len(*operation.Value))
	default:
		return fmt.Sprintf("%s %q", text, []byte(*operation.Value))
	}
}

// PrintResubmission prints what became of each lost write.
func (c *Console) PrintResubmission(results []client.ResubmissionResult) error {
	return c.printResult(results, func(r report) {
		counts := map[string]int{}
		for _, result := range results {
			counts[result.State]++
		}
		r.addLine("%d resubmitted, %d already committed, %d skipped.",
			counts[lostlist.ResultResubmitted], counts[lostlist.ResultCommitted], counts[lostlist.ResultSkipped])
		if len(results) > 0 {
			r.addTable("POSITION", "USER", "ID", "STATE", "NEW POSITION", "REASON")
		}
		for _, result := range results {
			r.addRow(result.Position, cmp.Or(result.User, "-"), string(result.ID), result.State,
				formatOptionalPosition(result.NewPosition), cmp.Or(result.Reason, "-"))
		}
	})
}
