package txn

import (
	"cmp"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// catalogChecks holds what follows from one request and one catalog. The sequencer evaluates it again if its catalog
// has changed since.
type catalogChecks struct {
	catalog     *catalog
	accessError *api.Error
	// tableError reports an unknown table. readTable is set for a read without it.
	tableError *api.Error
	readTable  *table
	// The remaining fields belong to a write. writtenTables lacks the unknown tables.
	fenceError, dictionaryError *api.Error
	writtenTables               []*table
	// mayBeOrphan says that an earlier attempt under a client's ID may be among the writes that a fence waits for.
	mayBeOrphan bool
	// requiresNoDelete says that the request has RequiresNoDelete and a condition to which that applies.
	requiresNoDelete bool
	// tableArray backs writtenTables for most writes.
	tableArray [2]*table
}

func (c *catalogChecks) evaluate(current *catalog, r *prefetchedRequest) {
	c.catalog, c.accessError = current, auth.CheckRequest(current.state, r.Request)
	if c.accessError == nil {
		c.accessError = cmp.Or(r.CheckClusterVersion(current.state.GetClusterVersion()), r.checkOwner(current))
	}
	if r.Kind == api.KindWrite {
		c.fenceError, c.tableError = c.resolveTables(r)
		c.checkDroppedTables(r)
		c.dictionaryError = c.checkDictionaries(r)
		c.requiresNoDelete = r.RequiresNoDelete &&
			slices.ContainsFunc(r.Operations, func(operation api.Operation) bool { return operation.Condition == api.IfAbsent })
	} else if r.Kind.IsRead() {
		c.readTable, c.tableError = current.resolve(r.Table, r.keys[0].Table)
	}
}

// resolveTables sets writtenTables and mayBeOrphan, and returns the values of fenceError and tableError.
func (c *catalogChecks) resolveTables(r *prefetchedRequest) (fenceError, err *api.Error) {
	c.writtenTables = c.tableArray[:0]
	var t, fenced *table
	isBlind, hasSynchronousFence, acceptsGeneratedID := true, false, true
	for i := range r.Operations {
		operation := &r.Operations[i]
		if t == nil || t.ID != r.keys[i].Table {
			var tableErr *api.Error
			t, tableErr = c.catalog.resolve(operation.Table, r.keys[i].Table)
			if tableErr != nil {
				err = cmp.Or(err, tableErr)
				continue
			}
		}
		if operation.WritesKey() && !slices.Contains(c.writtenTables, t) {
			c.writtenTables = append(c.writtenTables, t)
		}
		isBlind = isBlind && !operation.ReadsKey() && t.indexes == nil // A write of an indexed table reads the old row.
		if t.fenceError != nil {
			if fenced == nil || t.lastFenceEpoch > fenced.lastFenceEpoch {
				fenced = t
			}
			hasSynchronousFence = hasSynchronousFence || t.hasSynchronousFence
			acceptsGeneratedID = acceptsGeneratedID && t.WriteWhileFenced
		}
	}
	c.mayBeOrphan = fenced != nil && r.Origin != 0 && r.Since.Epoch <= fenced.lastFenceEpoch
	switch {
	case fenced == nil:
	case hasSynchronousFence || !isBlind:
		fenceError = fenced.fenceError
	case r.Since.Epoch > fenced.lastFenceEpoch:
		// No leader logs a request whose Since is beyond its own epoch, so no attempt is an orphan.
	case r.FirstEpoch <= fenced.lastFenceEpoch:
		// An earlier attempt may be an orphan that later orphans have read, so the merge could skip neither.
		fenceError = api.Errorf(api.CodeRefused, "the request ID may belong to a missing write: %s",
			fenced.fenceError.Message).WithReason(api.ErrorFencedResend)
	case !acceptsGeneratedID:
		fenceError = fenced.fenceError
	}
	return fenceError, err
}

// checkDictionaries refuses a value that a gateway compressed for an earlier table of the same name. That
// table's dictionaries were dropped with it, so no node could read the value. The same refuses a router's value that
// storedvalue.Codec.ReplaceUndecodable has replaced.
func (c *catalogChecks) checkDictionaries(r *prefetchedRequest) *api.Error {
	for i := range r.Operations {
		id := storedvalue.GetDictionaryID(r.Operations[i].Value)
		if id != 0 && c.catalog.dictionaryTables[id] != r.keys[i].Table {
			return api.Errorf(api.CodeRefused,
				"a value cannot be decompressed: table %q was dropped and created again while the write was in progress, "+
					"or the router sent a damaged value", r.Operations[i].Table)
		}
	}
	return nil
}
