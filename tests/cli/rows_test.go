package cli_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
)

func TestReportsNameAContendedRow(t *testing.T) {
	const key = "\x1b[2J<b>\xff"
	c := startCluster(t)
	replica := c.withEnvironment("QUORATE_ADDR=" + c.addresses[1])
	database := newClient(t, client.Options{Addresses: c.addresses[1:2]})
	expectedRow := api.NewRowName([]byte("sailings"), []byte(key))
	// commitWrites has four operations on a busy counter for each conflict.
	commitWrites := func() {
		increment := client.Add("sailings", "counter", 1)
		for range 3 {
			_, err := database.Commit(t.Context(), client.WriteOptions{Scope: "majority"}, increment, increment, increment,
				increment, client.Delete("sailings", key).IfExists())
			require.ErrorIs(t, err, client.ErrConflict)
		}
	}
	var keys []client.HotKey
	waitUntil(t, func() bool {
		commitWrites()
		hotKeys, _ := database.ListHotKeys(t.Context()) // A new leader has no samples yet.
		keys = hotKeys.Keys
		return len(keys) == 2
	})
	assert.Equal(t, expectedRow, keys[0].RowName)
	assert.Positive(t, keys[0].ConflictRate)
	assert.Equal(t, "counter", keys[1].Key)
	assert.Zero(t, keys[1].ConflictRate)
	const quotedRow = `sailings +"\\x1b\[2J<b>\\xff"`
	waitUntil(t, func() bool {
		commitWrites()
		return strings.Contains(replica.runCommand("hot-keys"), `"\x1b[2J<b>\xff"`)
	})

	assert.True(t, slices.ContainsFunc(runJSON[client.SlowRequests](replica, "slow-requests").Requests,
		func(request client.SlowRequest) bool {
			return assert.ObjectsAreEqual([]client.RowName{expectedRow}, request.Rows)
		}))
	assert.Regexp(t, "CONFLICT.*"+quotedRow, replica.runCommand("slow-requests"))
	assert.NotContains(t, replica.runCommand("slow-writes", "--json"), "sailings")
}

func TestTableListEstimatesRowsAndBytes(t *testing.T) {
	c := startCluster(t)
	var lines strings.Builder
	for i := range 2000 {
		fmt.Fprintf(&lines, `{"table": "bookings", "key": "%010d", "value": "%040d"}`+"\n", i%1000, i)
	}
	c.withInput(lines.String()).runCommand("import", "-")
	var tables []client.TableSize
	waitUntil(t, func() bool {
		tables = runJSON[[]client.TableSize](c.shell, "table", "list")
		tables = slices.DeleteFunc(tables, func(table client.TableSize) bool { return table.RowCount == 0 })
		return len(tables) == 1 && tables[0].RowCount == 1000
	})
	assert.Equal(t, "bookings", tables[0].Name)
	assert.InEpsilon(t, 1000*(10+40), tables[0].ByteCount, 0.2)
	assert.Regexp(t, `(?m)^bookings .* [\d,]+ +\d+ KiB$`, c.runCommand("table", "list"))
}
