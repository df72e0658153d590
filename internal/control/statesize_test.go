package control

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/metadata"
)

func TestCatalogCannotOutgrowOneMessage(t *testing.T) {
	text := "ALL CLUSTER ABORT ON (timeout='" + strings.Repeat("\v", 2000) + "3s')"
	state := newTestState(t, "a1")
	table := metadata.Table{Name: "t000", DefaultScope: text}
	tableBytes := len(metadata.EncodeJSON(table))
	for i := range maxStateBytes/tableBytes - 2 {
		table.ID, table.Name = state.NextTable, fmt.Sprintf("t%03d", i)
		state.Tables = append(state.Tables, table)
		state.NextTable++
	}
	c := &testCluster{
		t: t, random: rand.New(rand.NewPCG(1, 0)), now: time.Second, state: state, eventCounts: map[string]int{},
	}
	require.NoError(t, Bootstrap(c.addNode("a1").disk, state, "a1"))
	c.startNodes("a1")
	c.waitForLease(1)
	createTable := func(name string) error {
		return c.proposeCommand("a1", metadata.Command{CreateTable: &metadata.Table{Name: name, DefaultScope: text}})
	}
	require.NoError(t, createTable("first"))
	err := createTable("second")
	if err == nil {
		err = createTable("third")
	}
	require.ErrorContains(t, err, "the limit is 8388608")
	require.LessOrEqual(t, len(metadata.EncodeJSON(c.state)), maxStateBytes)
	shortened := &metadata.AlterTable{Name: "first", DefaultScope: new("all")}
	require.NoError(t, c.proposeCommand("a1", metadata.Command{AlterTable: shortened}))
	require.NoError(t, c.proposeCommand("a1", metadata.Command{DropTable: "t000"}))
	require.NoError(t, createTable("fourth"))
}
