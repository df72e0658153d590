package feed_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
)

func TestCursorsOfTwoTablesOfOneNameDoNotMeet(t *testing.T) {
	f := newFixture(t)
	request := api.ChangesRequest{Table: "bookings", Limit: 1}
	catalog := &logentry.Catalog{NextTable: created, Live: []api.TableID{events}}
	f.applyFrame(&logentry.Entry{Kind: logentry.KindCatalog, Catalog: catalog})
	_, err := f.ReadChanges(t.Context(), request)
	require.ErrorContains(t, err, "REFUSED", "the log is ahead of the control state, which may lack a later table")

	f.changeState(func(state *metadata.State) {
		state.Tables = []metadata.Table{{ID: created, Name: "bookings", ReplacesAfter: api.Position{Epoch: 1, Index: 2}}}
		state.NextTable = created + 1
	})
	_, err = f.ReadChanges(t.Context(), request)
	require.ErrorContains(t, err, "REFUSED this node is behind position 1:2", "the control state is ahead of the log")
}
