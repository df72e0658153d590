package txn

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostwrite"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/engine/txn/evaluate"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

// An operator may resubmit a lost write long after the store has forgotten what its client did with the ID: a resend
// that committed or conflicted, or a cancellation. So the list of lost writes says which IDs are unused. The leader
// sets that flag on a reported ID if a fence has let no attempt have an outcome, or if the remembered IDs show the same.
// It clears the flag before it logs an attempt. Without the flag, only the remembered IDs count.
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

var errLossAcknowledged = api.Errorf(api.CodeErr, "the loss is acknowledged, so the deletes that followed it are forgotten")

// checkResubmission stops a resubmission that has outlasted its loss record's tombstones and flags. It would skip some
// writes for their lack, and commit later ones.
func (r *prefetchedRequest) checkResubmission(c *catalog) *api.Error {
	last := len(r.Operations) - 1
	if last < 1 || !api.IsResubmissionMark(&r.Operations[last]) || r.findResubmittedTable(c) != 0 ||
		!metadata.IsLostWriteTableName(r.Operations[last].Table) {
		return nil
	}
	return errLossAcknowledged
}

// mayUseLostID reports whether r is a write or a CANCEL whose ID may be flagged. That includes a generated ID from an
// earlier epoch: a mirror lists a write whose gateway has not released the receipt, and so resends it.
func (r *prefetchedRequest) mayUseLostID(c *catalog) bool {
	return len(c.flaggedTables) > 0 && (r.Kind == api.KindCancel || r.Origin != 0 ||
		(r.FirstEpoch != 0 && r.FirstEpoch < c.state.Epoch) || r.findResubmittedTable(c) != 0)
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

// deriveReportedKey returns the request key of the ID that rowKey lists, or zero for another kind of row.
func (c *catalog) deriveReportedKey(rowKey []byte) (api.RequestID, metadata.UserIdentity) {
	key, isValid := metadata.DecodeLostKey(rowKey)
	if !isValid || key.Kind != metadata.LostKindID {
		return api.RequestID{}, metadata.UserIdentity{}
	}
	owner := c.state.FindUserIdentity(key.User)
	return deriveSaltedKey(&api.Request{ID: api.RequestID(rowKey[1:]), User: key.User}, owner), owner
}

// reportedID holds the prefetched reads of one ID row of a report.
type reportedID struct {
	// row is the one that the report replaces. Several gateways may report one write.
	row storedvalue.Value
	// operations is nil unless the report's transaction also has a whole record of the write.
	operations []api.Operation
}

// readReportedIDs sets r.unrecordedIDs and r.reportedIDs.
func (p *prefetcher) readReportedIDs(r *prefetchedRequest) error {
	if r.unrecordedIDs == nil {
		return nil
	}
	r.reportedIDs = map[api.RequestID]reportedID{}
	for i := range r.Operations {
		put := &r.Operations[i]
		key, _ := r.reportCatalog.deriveReportedKey(put.Key)
		if key == (api.RequestID{}) {
			continue
		}
		record, err := p.store.GetRequest(storage.RequestQuery{Key: key, LegacyKey: key})
		if err != nil {
			return err
		}
		row, err := p.store.Get(r.keys[i].Table, put.Key, storedvalue.ReadOptions{Spilled: p.isSpilled})
		if err != nil {
			return err
		}
		r.unrecordedIDs[key] = !record.Found || record.Aborted
		r.reportedIDs[key] = reportedID{row, lostwrite.FindOperations(r.Operations[i:])}
	}
	return nil
}

// flagReportedIDs precedes the logging of r.
func (s *Sequencer) flagReportedIDs(r *prefetchedRequest) {
	if !r.isReport(s.catalog) || r.query == nil {
		return
	}
	for i := range r.pending.entry.Writes {
		write := &r.pending.entry.Writes[i]
		epoch := s.catalog.flaggedEpochs[write.Table]
		key, owner := s.catalog.deriveReportedKey(write.Key)
		reported, isRead := r.reportedIDs[key]
		index, _, err := lostwrite.DecodeID(write.Value)
		if epoch == 0 || !isRead || err != nil {
			continue
		}
		replaced := evaluate.Key{Hash: r.pending.hashes[i], Table: write.Table, Value: reported.row}
		s.readKey(&replaced, write.Key)
		if s.catalog.isOfFormerOwner(write.Table, write.Value, owner) {
			// The row may list a write of the present user with the same ID. A former user's needs no flag.
			if replaced.Value.Found {
				write.Value = replaced.Value.Data
			}
			continue
		}
		_, isFlagged, _ := lostwrite.DecodeID(replaced.Value.Data)
		isFlagged = isFlagged && !s.catalog.isOfFormerOwner(write.Table, replaced.Value.Data, owner)
		if isFlagged || s.isRefusedByFence(epoch, reported.operations) ||
			(r.unrecordedIDs[key] && s.hasNoOutcomeSince(key, api.Position{Epoch: epoch, Index: index})) {
			write.Value = lostwrite.EncodeUnusedID(index)
		}
	}
}

// isRefusedByFence reports whether a fence has refused every resend of a lost write of epoch. operations is nil if they
// are unknown. One of two data nodes needs no table grant while it serves alone, so its writes may use no fenced table.
func (s *Sequencer) isRefusedByFence(epoch uint64, operations []api.Operation) bool {
	fence := s.state.FindFence(epoch)
	if fence == nil {
		return false
	}
	return len(s.state.ListUnverifiedTables(fence)) == 0 || slices.ContainsFunc(operations, func(used api.Operation) bool {
		return slices.Contains(fence.GetTables(), s.catalog.findID(used.Table))
	})
}

// hasNoOutcomeSince reports whether key, of which the store has no outcome, is unused since lost.
func (s *Sequencer) hasNoOutcomeSince(key api.RequestID, lost api.Position) bool {
	hasUnappliedUse := s.overlay.findByID(s.seed.hashKey(0, key[:]), key) != nil || s.merged.checkAbsent(key) != nil ||
		s.outcomes.firstConflicts[key] != nil || s.outcomes.cancellations[key] != nil
	return !hasUnappliedUse && s.remembersIDsSince(lost)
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
