package txn

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostwrite"
	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/engine/txn/evaluate"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

// An operator may resubmit a lost write long after the store has forgotten what its client did with the ID: a resend
// that committed or conflicted, or a cancellation. So the list of lost writes says which IDs are unused. The leader
// sets that flag on each ID that is reported while the fence stands, since the fence has let no attempt have an outcome,
// and later if the remembered IDs show the same. It clears the flag before it logs an attempt. Without the flag, only the
// remembered IDs count.
// See journal/bugs/f21-resubmit-after-final-outcome.md.

// discardedResponses is a commit.Client.
type discardedResponses struct{}

// AddResponse implements commit.Client.
func (discardedResponses) AddResponse() *api.Response { return new(api.Response) }

func (c *catalog) addFlaggedTable(epoch uint64) {
	definition := c.state.FindLostWriteTable(epoch)
	if definition == nil {
		return
	}
	c.flaggedTables = append(c.flaggedTables, definition.ID)
	c.flaggedEpochs[definition.ID] = epoch
}

// findResubmittedTable returns the lost-write table of which r resubmits a write, or 0.
func (r *prefetchedRequest) findResubmittedTable(c *catalog) api.TableID {
	last := len(r.Operations) - 1
	if last < 1 || r.Operations[last].Condition != api.IfAbsent || !slices.Contains(c.flaggedTables, r.keys[last].Table) {
		return 0
	}
	return r.keys[last].Table
}

// mayUseLostID reports whether r is a write or a CANCEL whose ID may be flagged.
func (r *prefetchedRequest) mayUseLostID(c *catalog) bool {
	return len(c.flaggedTables) > 0 && (r.Kind == api.KindCancel || r.Origin != 0 || r.findResubmittedTable(c) != 0)
}

// isUnusedID reports whether table, which may be 0, flags r's ID.
func (s *Sequencer) isUnusedID(r *prefetchedRequest, table api.TableID) bool {
	if !slices.Contains(s.catalog.flaggedTables, table) {
		return false
	}
	_, isUnused, _ := lostwrite.DecodeID(s.readLostRow(r, table, metadata.LostKindID).Data)
	return isUnused
}

// isReport reports whether r, a write, stores rows of a list whose IDs are flagged.
func (r *prefetchedRequest) isReport(c *catalog) bool {
	return len(c.flaggedTables) > 0 && len(r.Operations) > 0 && slices.Contains(c.flaggedTables, r.keys[0].Table)
}

// deriveReportedKey returns the api.Request.DeriveKey of the ID that rowKey lists, or zero for another kind of row.
func deriveReportedKey(rowKey []byte) api.RequestID {
	key, isValid := metadata.DecodeLostKey(rowKey)
	if !isValid || key.Kind != metadata.LostKindID {
		return api.RequestID{}
	}
	request := api.Request{ID: api.RequestID(rowKey[1:]), User: key.User}
	return request.DeriveKey()
}

// readReportedIDs sets r.unrecordedIDs.
func (p *prefetcher) readReportedIDs(r *prefetchedRequest) error {
	for i := 0; r.unrecordedIDs != nil && i < len(r.Operations); i++ {
		key := deriveReportedKey(r.Operations[i].Key)
		if key == (api.RequestID{}) {
			continue
		}
		record, err := p.store.GetRequest(storage.RequestQuery{Key: key, LegacyKey: key})
		if err != nil {
			return err
		}
		r.unrecordedIDs[key] = !record.Found || record.Aborted
	}
	return nil
}

// flagReportedIDs precedes the logging of r.
func (s *Sequencer) flagReportedIDs(r *prefetchedRequest) {
	if !r.isReport(s.catalog) {
		return
	}
	for i := range r.pending.entry.Writes {
		write := &r.pending.entry.Writes[i]
		epoch, key := s.catalog.flaggedEpochs[write.Table], deriveReportedKey(write.Key)
		index, _, err := lostwrite.DecodeID(write.Value)
		if epoch == 0 || key == (api.RequestID{}) || err != nil {
			continue
		}
		if s.state.FindFence(epoch) != nil || s.hasNoOutcomeSince(r, key, api.Position{Epoch: epoch, Index: index}) {
			write.Value = lostwrite.EncodeUnusedID(index)
		}
	}
}

// hasNoOutcomeSince reports whether the remembered IDs show that key, which report lists, is unused since lost.
func (s *Sequencer) hasNoOutcomeSince(report *prefetchedRequest, key api.RequestID, lost api.Position) bool {
	hasUnappliedUse := s.overlay.findByID(s.seed.hashKey(0, key[:]), key) != nil || s.merged.checkAbsent(key) != nil ||
		s.outcomes.firstConflicts[key] != nil || s.outcomes.cancellations[key] != nil
	return report.query != nil && report.unrecordedIDs[key] && !hasUnappliedUse && s.remembersIDsSince(lost)
}

// markIDUsed precedes the logging of an attempt or a cancellation of r, which then depends on the cleared flags. A
// resubmission has its own row in its own list.
func (s *Sequencer) markIDUsed(r *prefetchedRequest) {
	if !r.mayUseLostID(s.catalog) {
		return
	}
	for _, table := range s.catalog.flaggedTables {
		index, isUnused, _ := lostwrite.DecodeID(s.readLostRow(r, table, metadata.LostKindID).Data)
		if isUnused && table != r.findResubmittedTable(s.catalog) {
			s.clearUnusedFlag(table, metadata.EncodeLostIDKey(metadata.LostKindID, r.ID, r.GetIDOwner()), index)
		}
	}
}

// clearUnusedFlag logs a write of its own, so that the current request keeps its scope and its tables.
func (s *Sequencer) clearUnusedFlag(table api.TableID, key []byte, index uint64) {
	caller, writtenTables, dependencies := s.caller, s.writtenTables, slices.Clone(s.dependencies)
	internal := prefetchedRequest{
		Request: &api.Request{Operations: []api.Operation{{Key: key, Value: lostwrite.EncodeIndex(index)}}},
		keys:    []evaluate.Key{{Hash: s.seed.hashKey(table, key), Table: table}},
	}
	internal.planWrites()
	s.caller = commit.Caller{Client: discardedResponses{}, Kind: api.KindWrite, User: caller.User}
	s.writtenTables = nil
	s.dependencies = s.dependencies[:0]
	s.predecessors = s.overlay.appendPredecessors(s.predecessors[:0], internal.pending)
	s.logWrite(internal.pending, 0, s.safeIndexScope)
	s.host.CountEvent("lost_id_used")
	s.caller = caller
	s.writtenTables = writtenTables
	s.predecessors = s.predecessors[:0]
	s.dependencies = dependencies
	s.observe(internal.pending)
}
