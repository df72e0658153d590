package txn

import (
	"math"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostwrite"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/metadata"
)

// This file holds the sequencer's part of the lists of lost writes: OUTCOME looks an ID up in them, and the condition
// api.IfTombstone lets a resubmission respect a later delete.

// unknownTombstone equals the version of no delete.
var unknownTombstone = api.Position{Epoch: math.MaxUint64}

// lostRow is the prefetched row of one request ID in one lost-write table.
type lostRow struct {
	table api.TableID
	kind  byte
	value storedvalue.Value
}

// addLosses completes the catalog after its tables.
func (c *catalog) addLosses() {
	for _, loss := range c.state.ListPossibleLosses() {
		if definition := c.state.FindLostWriteTable(loss.Epoch); definition != nil && len(loss.Gateways) > 0 {
			c.lostWriteTables = append(c.lostWriteTables, definition.ID)
		}
		if loss.AllowsResubmission() {
			c.logged.Resubmittable = append(c.logged.Resubmittable, loss.Tables...)
		}
	}
	// A fence may become a loss between the prefetch of a request and its turn.
	for i := range c.state.Fences {
		if definition := c.state.FindLostWriteTable(c.state.Fences[i].Epoch); definition != nil {
			c.lostWriteTables = append(c.lostWriteTables, definition.ID)
		}
	}
}

func (r *prefetchedRequest) planLostRows(c *catalog) {
	r.query = new(query)
	for _, table := range c.lostWriteTables {
		r.lostRows = append(r.lostRows,
			lostRow{table: table, kind: metadata.LostKindID}, lostRow{table: table, kind: metadata.LostKindResubmission})
	}
}

// readLossRows follows the reads of r's keys.
func (p *prefetcher) readLossRows(r *prefetchedRequest) (err error) {
	for i := 0; i < len(r.lostRows) && err == nil; i++ {
		row := &r.lostRows[i]
		key := metadata.EncodeLostIDKey(row.kind, r.ID, r.GetIDOwner())
		row.value, err = p.store.Get(row.table, key, storedvalue.ReadOptions{Spilled: p.isSpilled})
	}
	for i := 0; i < len(r.Operations) && err == nil; i++ {
		key := &r.keys[i]
		switch {
		case r.Operations[i].Condition != api.IfTombstone || key.value.Found:
		case p.isSpilled:
			key.value.Version = unknownTombstone // A spilled delete has none yet.
		default:
			key.value.Version, err = p.store.GetTombstone(key.table, r.Operations[i].Key)
		}
	}
	return err
}

// readTombstone follows readKey, and gives an absent key the version of a delete in the overlay.
func (s *Sequencer) readTombstone(key *prefetchedKey, name []byte) {
	if link := s.overlay.find(key.hash, key.table, name, &s.dependencies); link != nil {
		key.value.Version = link.owner.Version
	}
	if !s.catalog.logged.KeepsTombstones(key.table) && !key.value.Found {
		key.value.Version = unknownTombstone
	}
}

// readLostRow returns the row of r's ID. The overlay has every row of a table that the prefetch did not know.
func (s *Sequencer) readLostRow(r *prefetchedRequest, table api.TableID, kind byte) storedvalue.Value {
	name := metadata.EncodeLostIDKey(kind, r.ID, r.GetIDOwner())
	key := prefetchedKey{hash: s.seed.hashKey(table, name), table: table}
	for i := 0; r.query != nil && i < len(r.lostRows); i++ {
		if row := &r.lostRows[i]; row.table == table && row.kind == kind {
			key.value = row.value
		}
	}
	s.readKey(&key, name)
	return key.value
}

// refineOutcome returns response, unless that says that no attempt has taken effect and a list of lost writes has r's
// ID.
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
		index, err := lostwrite.DecodeIndex(s.readLostRow(r, table, metadata.LostKindID).Data)
		if err == nil && index > loss.AfterIndex {
			response = &api.Response{Outcome: api.OutcomeLost, Version: api.Position{Epoch: loss.Epoch, Index: index}}
		}
	}
	return response
}
