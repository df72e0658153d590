package console

import (
	"cmp"
	"time"

	"github.com/tervola/quorate/client"
)

// PrintChanges prints one line per change or, as JSON, one line for the page.
func (c *Console) PrintChanges(page client.ChangesPage) error {
	type changeJSON struct {
		Position  client.Position `json:"position"`
		Table     string          `json:"table"`
		Operation string          `json:"operation"`
		rowJSON
		UnixMillis int64   `json:"time"`
		User       *string `json:"user"`
		ExpiresAt  *int64  `json:"expires_at"`
		Expired    bool    `json:"expired"`
		Error      string  `json:"error,omitempty"`
	}
	changes := make([]changeJSON, len(page.Changes))
	for i, change := range page.Changes {
		changes[i] = changeJSON{
			Position: change.Position, Table: change.Table, Operation: "put", rowJSON: convertRow(change.Row),
			UnixMillis: change.Time.UnixMilli(), Expired: change.Expired, Error: change.Error,
		}
		if change.Deleted {
			changes[i].Operation = "delete"
		}
		if (change.Deleted && !change.Expired) || change.Error != "" {
			changes[i].Value = nil
		}
		if change.User != "" {
			changes[i].User = &change.User
		}
		if !change.ExpiresAt.IsZero() {
			changes[i].ExpiresAt = new(change.ExpiresAt.UnixMilli())
		}
	}
	result := map[string]any{"changes": changes, "next": page.Next}
	if page.Partition.Count > 0 {
		result["partition"] = page.Partition
	}
	return c.printResult(result, func(r report) {
		for i, change := range page.Changes {
			r.addRow(change.Position, changes[i].Operation, change.Table, change.Key, string(change.Value))
			if change.Error != "" {
				c.printNote("The change at %v has no value: %s.", change.Position, change.Error)
			}
		}
	})
}

// PrintChangesCursor says on Diagnostics that the printed changes end with page, before the end of the feed.
func (c *Console) PrintChangesCursor(page client.ChangesPage) {
	c.printNote("More changes may follow%s: continue from position %v.", formatPartition(" in partition ", page.Partition), page.Next)
}

// formatPartition returns the empty string for the zero partition.
func formatPartition(prefix string, partition client.Partition) string {
	if partition.Count == 0 {
		return ""
	}
	return prefix + partition.String()
}

// PrintConsumers prints the named consumers of the change feed.
func (c *Console) PrintConsumers(consumers []client.Consumer) error {
	return c.printResult(consumers, func(r report) {
		r.addRow("CONSUMER", "USER", "TABLE", "POSITION", "LAG")
		for _, consumer := range consumers {
			lag := time.Duration(consumer.LagMillis) * time.Millisecond
			name := consumer.Name + formatPartition(" ", consumer.Partition)
			r.addRow(name, cmp.Or(consumer.User, "-"), cmp.Or(consumer.Table, "*"), consumer.Position, lag)
		}
	})
}
