package txn

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostwrite"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/engine/txn/evaluate"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

// This file holds the sequencer's lookups of a request ID in the lists of lost writes.

// lostRow is the prefetched row of one request ID in one lost-write table.
type lostRow struct {
	table api.TableID
	kind  byte
	value storedvalue.Value
}

// addLosses completes the catalog after its tables.
func (c *catalog) addLosses() {
	c.flaggedEpochs, c.lostWriteEpochs = map[api.TableID]uint64{}, map[api.TableID]uint64{}
	for _, loss := range c.state.ListPossibleLosses() {
		c.addLostWriteEpoch(loss.Epoch)
		if definition := c.state.FindLostWriteTable(loss.Epoch); definition != nil && len(loss.Gateways) > 0 {
			c.lostWriteTables = append(c.lostWriteTables, definition.ID)
		}
		if loss.AllowsResubmission() {
			c.addFlaggedTable(loss.Epoch)
			c.logged.Resubmittable = append(c.logged.Resubmittable, loss.Tables...)
		}
	}
	// A fence may become a loss between the prefetch of a request and its turn.
	for i := range c.state.Fences {
		if definition := c.state.FindLostWriteTable(c.state.Fences[i].Epoch); definition != nil {
			c.lostWriteTables = append(c.lostWriteTables, definition.ID)
			c.logged.Resubmittable = append(c.logged.Resubmittable, c.state.ListUnverifiedTables(&c.state.Fences[i])...)
		}
		c.addFlaggedTable(c.state.Fences[i].Epoch)
		c.addLostWriteEpoch(c.state.Fences[i].Epoch)
	}
}

func (c *catalog) addLostWriteEpoch(epoch uint64) {
	if definition := c.state.FindLostWriteTable(epoch); definition != nil {
		c.lostWriteEpochs[definition.ID] = epoch
	}
}

// planLostRows follows the planning of r's keys.
func (r *prefetchedRequest) planLostRows(c *catalog) {
	if r.Kind == api.KindOutcome {
		for _, table := range c.lostWriteTables {
			r.lostRows = append(r.lostRows,
				lostRow{table: table, kind: metadata.LostKindID}, lostRow{table: table, kind: metadata.LostKindResubmission})
		}
	} else if r.isReport(c) {
		r.query = &query{unrecordedIDs: map[api.RequestID]bool{}, reportCatalog: c}
	} else if r.mayUseLostID(c) {
		for _, table := range c.flaggedTables {
			r.lostRows = append(r.lostRows, lostRow{table: table, kind: metadata.LostKindID})
		}
	}
}

func readLostRows(store storage.Store, r *prefetchedRequest, source storedvalue.ReadOptions) (err error) {
	for i := 0; i < len(r.lostRows) && err == nil; i++ {
		row := &r.lostRows[i]
		row.value, err = store.Get(row.table, metadata.EncodeLostIDKey(row.kind, r.ID, r.GetIDOwner()), source)
	}
	return err
}

// readLostRow returns the row of r's ID. The overlay has every row of a table that the prefetch did not know.
func (s *Sequencer) readLostRow(r *prefetchedRequest, table api.TableID, kind byte) storedvalue.Value {
	name := metadata.EncodeLostIDKey(kind, r.ID, r.GetIDOwner())
	key := evaluate.Key{Hash: s.seed.hashKey(table, name), Table: table}
	for i := range r.lostRows {
		if row := &r.lostRows[i]; row.table == table && row.kind == kind {
			key.Value = row.value
		}
	}
	s.readKey(&key, name)
	if s.catalog.isOfFormerOwner(table, key.Value.Data, r.owner) {
		return storedvalue.Value{}
	}
	return key.Value
}

// refineOutcome returns response, unless that says that no attempt has taken effect and a list of lost writes has r's
// ID. A resend that may have committed and been forgotten rules that out.
func (s *Sequencer) refineOutcome(r *prefetchedRequest, response *api.Response) *api.Response {
	withoutEffect := []api.Outcome{api.OutcomeNotFound, api.OutcomeAborted, api.OutcomeConflict}
	if response.Error != nil || !slices.Contains(withoutEffect, response.Outcome) {
		return response
	}
	for i := range s.state.Losses {
		loss := &s.state.Losses[i]
		if len(loss.Gateways) == 0 {
			continue
		}
		table := s.catalog.findID([]byte(metadata.FormatLostWriteTableName(loss.Epoch)))
		if resubmission := s.readLostRow(r, table, metadata.LostKindResubmission); resubmission.Found {
			receipt := s.tracker.DescribeDurability(resubmission.Version.Index, nil)
			return &api.Response{Outcome: api.OutcomeCommitted, Version: resubmission.Version, Receipt: receipt}
		}
		index, _, err := lostwrite.DecodeID(s.readLostRow(r, table, metadata.LostKindID).Data)
		position := api.Position{Epoch: loss.Epoch, Index: index}
		if err == nil && index > loss.AfterIndex && (s.isUnusedID(r, table) || s.remembersIDsSince(position)) {
			response = &api.Response{Outcome: api.OutcomeLost, Version: position}
		}
	}
	return response
}
