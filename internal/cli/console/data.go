package console

import (
	"fmt"
	"slices"
	"time"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/base/strictjson"
)

const inDoubtWarning = "warning: in doubt: the table is fenced, and an unreachable node may hold newer writes"

// rowJSON has a null value and version for an absent key, and a null value for a delete.
type rowJSON struct {
	// Key and Value are results of strictjson.ConvertBytes.
	Key     any              `json:"key"`
	Value   any              `json:"value"`
	Version *client.Position `json:"version"`
}

// storedRowJSON has a null TTL for a key that does not expire.
type storedRowJSON struct {
	rowJSON
	TTLMillis *int64 `json:"ttl_ms"`
}

func convertStoredRow(row client.Row) storedRowJSON {
	converted := storedRowJSON{rowJSON: convertRow(row)}
	if row.TTL != 0 {
		converted.TTLMillis = new(row.TTL.Milliseconds())
	}
	return converted
}

func convertRow(row client.Row) rowJSON {
	return rowJSON{strictjson.ConvertBytes([]byte(row.Key)), strictjson.ConvertBytes(row.Value), &row.Version}
}

// PrintReceipt prints the acknowledgement of a write.
func (c *Console) PrintReceipt(receipt client.Receipt) error {
	return c.printResult(receipt, func(r report) {
		r.addRow("position", receipt.Position)
		r.addRow("rule", receipt.Rule)
		r.addRow("degraded", receipt.Degraded)
		r.addRow("reason", receipt.Reason)
		r.addRow("confirmed_by", receipt.ConfirmedBy)
		r.addRow("at_risk", receipt.AtRisk)
		r.addRow("leader", receipt.Leader)
		r.addRow("replayed", receipt.Replayed)
		for _, result := range receipt.Results {
			r.addRow("result", result)
		}
	})
}

// PrintItem prints the value and a newline, and fails for an absent key. As JSON, that has a null value.
func (c *Console) PrintItem(item client.Item) error {
	if c.JSON {
		row := convertStoredRow(item.Row)
		if !item.Found {
			row.Value = nil
			row.Version = nil
		}
		return c.printResult(struct {
			storedRowJSON
			InDoubt bool `json:"in_doubt"`
		}{row, item.InDoubt}, nil)
	}
	if item.InDoubt {
		c.printNote(inDoubtWarning)
	}
	if !item.Found {
		return fmt.Errorf("key %q not found", item.Key)
	}
	text := string(item.Value)
	if isTerminal(c.Output) {
		text = quoteUnprintable(text)
	}
	_, err := fmt.Fprintln(c.Output, text)
	return err
}

// PrintPage prints the rows of a range.
func (c *Console) PrintPage(page client.Page) error {
	return c.printPage(page, "More rows may follow: pass %s as the start, or with --reverse as the end.")
}

// printPage takes the format of the note about page.Next.
func (c *Console) printPage(page client.Page, nextFormat string) error {
	result := struct {
		Rows    []storedRowJSON   `json:"rows"`
		Next    *strictjson.Bytes `json:"next"`
		InDoubt bool              `json:"in_doubt"`
	}{Rows: []storedRowJSON{}, InDoubt: page.InDoubt}
	for _, row := range page.Rows {
		result.Rows = append(result.Rows, convertStoredRow(row))
	}
	if page.Next != "" {
		result.Next = new(strictjson.Bytes(page.Next))
	}
	err := c.printResult(result, func(r report) {
		r.addRow("KEY", "VERSION", "VALUE")
		for _, row := range page.Rows {
			r.addRow(row.Key, row.Version, string(row.Value))
		}
	})
	c.printPageNotes(page.InDoubt, page.Next, nextFormat)
	return err
}

func (c *Console) printPageNotes(isInDoubt bool, next, nextFormat string) {
	if !c.JSON && isInDoubt {
		c.printNote(inDoubtWarning)
	}
	if !c.JSON && next != "" {
		c.printNote(nextFormat, quoteUnprintable(next))
	}
}

// PrintOutcome prints the state of a request ID.
func (c *Console) PrintOutcome(outcome client.Outcome) error {
	return c.printResult(outcome, func(r report) {
		r.addRow("state", outcome.State)
		if outcome.User != "" {
			r.addRow("user", outcome.User)
		}
		if outcome.Position != (client.Position{}) {
			r.addRow("position", outcome.Position)
		}
		if outcome.Rule != "" {
			r.addRow("rule", outcome.Rule)
			r.addRow("confirmed_by", outcome.ConfirmedBy)
			r.addRow("at_risk", outcome.AtRisk)
		}
	})
}

// PrintPosition prints a position alone, so that a script can pass it to --since.
func (c *Console) PrintPosition(position client.Position) error {
	return c.printResult(map[string]any{"position": position}, func(r report) { r.addRow(position) })
}

// PrintLosses prints the loss records and the standing fences.
func (c *Console) PrintLosses(losses []client.Loss) error {
	return c.printResult(losses, func(r report) {
		if len(losses) == 0 {
			r.addLine("No write is lost or in doubt.")
			return
		}
		r.addRow("EPOCH", "AFTER INDEX", "STATE", "TABLES", "FAILOVER")
		for _, loss := range losses {
			state := loss.State
			if loss.LastIndex != 0 {
				state += fmt.Sprintf(" up to index %d", loss.LastIndex)
			}
			if loss.LastEpoch != 0 {
				state += fmt.Sprintf(", with all epochs up to %d", loss.LastEpoch)
			}
			if loss.Possible {
				state = "possibly " + state
			}
			failoverTime := "-"
			if loss.Time != 0 {
				failoverTime = time.UnixMilli(loss.Time).UTC().Format(time.RFC3339)
			}
			r.addRow(loss.Epoch, loss.AfterIndex, state, loss.Tables, failoverTime)
		}
		addForeignEpochs(r, losses)
		addUndecided(r, losses)
	})
}

// addForeignEpochs prints those of the first restore, which include those of the later ones.
func addForeignEpochs(r report, losses []client.Loss) {
	offset := slices.IndexFunc(losses, func(loss client.Loss) bool { return len(loss.ForeignEpochs) > 0 })
	if offset < 0 {
		return
	}
	r.addRow()
	r.addLine("Any write of these epochs so far is lost too. It is of another cluster, such as another restore of the backup:")
	for _, epochs := range losses[offset].ForeignEpochs {
		r.addLine("  %d to %d", epochs[0], epochs[1])
	}
}

// undecidedHeading takes the number of writes.
const undecidedHeading = "Committed without a decision: %d writes, which may never have met their floor, " +
	"or may have been answered ABORTED."

func addUndecided(r report, losses []client.Loss) {
	for _, loss := range losses {
		if loss.UndecidedCount > 0 {
			r.addRow()
			r.addLine(undecidedHeading+" The versions of their rows:", loss.UndecidedCount)
		}
		for _, position := range loss.Undecided {
			r.addLine("  %s", position)
		}
		if omittedCount := loss.UndecidedCount - len(loss.Undecided); omittedCount > 0 {
			r.addLine("  and %d later ones, up to index %d", omittedCount, loss.AfterIndex)
		}
	}
}
