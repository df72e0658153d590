package console

import (
	"cmp"
	"time"

	"github.com/tervola/quorate/client"
)

// PrintClients prints one row for each group of like connections.
func (c *Console) PrintClients(list client.ClientList) error {
	return c.printResult(list, func(r report) {
		r.addLine("Connections of %s: %d", list.Node, list.ConnectionCount)
		r.addTable("ADDRESS", "USER", "NAME", "LIBRARY", "CONNECTIONS", "BUSY", "COMMANDS", "UNREAD BYTES", "OLDEST", "IDLE")
		omittedCount := list.ConnectionCount
		for _, group := range list.Clients {
			r.addRow(group.Address, cmp.Or(group.User, "-"), cmp.Or(group.Name, "-"), cmp.Or(group.Library, "-"),
				group.ConnectionCount, group.BusyCount, group.CommandCount, group.OutputBytes,
				time.Duration(group.MaxAgeSeconds)*time.Second, time.Duration(group.IdleSeconds)*time.Second)
			omittedCount -= group.ConnectionCount
		}
		if omittedCount > 0 {
			r.addLine("Connections of further clients: %d", omittedCount)
		}
	})
}
