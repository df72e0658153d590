package console

import "github.com/tervola/quorate/client"

// PrintSnapshot prints the ID alone, so that a script can pass it to --at.
func (c *Console) PrintSnapshot(snapshot client.Snapshot) error {
	return c.printResult(snapshot, func(r report) { r.addRow(snapshot.ID) })
}
