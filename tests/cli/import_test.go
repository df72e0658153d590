package cli_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/cli/jsonl"
)

func TestImportKeepsLiveRowsAndEachKeysOrder(t *testing.T) {
	const rowCount = 6000
	c := startCluster(t)
	getValue := func(key string) string {
		item, err := c.database.Get(t.Context(), "bookings", key, client.ReadOptions{})
		require.NoError(t, err)
		return fmt.Sprint(item.Found, " ", string(item.Value))
	}
	var backfill, changes strings.Builder
	for serial := range rowCount {
		fmt.Fprintf(&backfill, `{"key": "k%d", "value": "confirmed"}`+"\n", serial)
		fmt.Fprintf(&changes, `{"key": "k%d", "value": "v%d"}`+"\n", serial%2500, serial)
	}
	c.runCommand("put", "bookings", "k7", "cancelled")
	c.runCommand("put", "bookings", "k5000", "cancelled")
	output := c.withInput(backfill.String()).runCommand("import", "-", "--table", "bookings", "--if-absent")
	assert.Contains(t, output, "Rows: 5998.")
	assert.Contains(t, output, "Rows omitted because their keys exist: 2.")
	assert.Equal(t, []string{"true cancelled", "true cancelled", "true confirmed"}, []string{getValue("k7"), getValue("k5000"), getValue("k8")})
	result := runJSON[jsonl.ImportResult](c.withInput(backfill.String()), "import", "-", "--table", "bookings", "--if-absent")
	assert.Equal(t, []int{0, rowCount}, []int{result.RowCount, result.ExistingRowCount})

	changes.WriteString(`{"key": "k1", "delete": true}` + "\n" + `{"key": "absent", "delete": true}`)
	startTime := time.Now()
	c.withInput(changes.String()).runCommand("import", "-", "--table", "bookings", "--rate", "5000")
	assert.Greater(t, time.Since(startTime), time.Second)
	assert.Equal(t, []string{"true v5000", "false ", "true v4999"}, []string{getValue("k0"), getValue("k1"), getValue("k2499")})
}
