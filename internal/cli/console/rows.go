package console

import (
	"fmt"
	"strconv"

	"github.com/tervola/quorate/client"
)

// PrintHotKeys prints the result of client.Client.ListHotKeys.
func (c *Console) PrintHotKeys(hotKeys client.HotKeys) error {
	return c.printResult(hotKeys, func(r report) {
		r.addLine("The leader %s had about %.0f operations per second in the last %.0f s", hotKeys.Leader,
			hotKeys.OperationRate, hotKeys.WindowMillis/1000)
		if len(hotKeys.Keys) == 0 {
			r.addLine("No row stands out.")
			return
		}
		r.addTable("CONFLICTS/S", "OPERATIONS/S", "SHARE", "TABLE", "KEY")
		for _, key := range hotKeys.Keys {
			share := key.OperationRate / max(hotKeys.OperationRate, key.OperationRate)
			r.addRow(fmt.Sprintf("%.1f", key.ConflictRate), fmt.Sprintf("%.1f", key.OperationRate),
				fmt.Sprintf("%.1f%%", 100*share), key.Table, quoteKey(key.RowName))
		}
	})
}

// quoteKey shows where a key ends, even if it has spaces.
func quoteKey(row client.RowName) string { return strconv.QuoteToGraphic(row.GetKey()) }
