package cli_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tervola/quorate/client"
)

func TestPasswordFilesAndRightsOfDroppedTables(t *testing.T) {
	c := startCluster(t)
	c.withInput("first\nsecond\n").requireFailure("2 lines", "user", "create", "root", "--right", "*=admin")
	utf16WithBlankLine := "\xff\xfe\r\x00\n\x00p\x00\xe4\x00\r\x00\n\x00"
	c.withInput(utf16WithBlankLine).runCommand("user", "create", "root", "--right", "*=admin")
	root := c.withEnvironment("QUORATE_USER=root", "QUORATE_PASSWORD=pä")
	root.withEnvironment("QUORATE_PASSWORD=pä\r").requireFailure("line ending", "table", "list")

	application := c.withEnvironment("QUORATE_USER=application", "QUORATE_PASSWORD=p")
	root.withInput("p").runCommand("user", "create", "application", "--right", "ports=write")
	root.runCommand("table", "create", "ports")
	assert.Equal(t, []int64{10}, runJSON[client.Receipt](application, "add", "ports", "k", "010").Results)
	root.runCommand("table", "drop", "ports", "--yes")
	root.runCommand("table", "create", "ports")
	application.requireFailure("NOPERM", "get", "ports", "k")
}
