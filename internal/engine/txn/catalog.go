package txn

import (
	"fmt"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/engine/txn/evaluate"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/scope"
)

// catalog is an immutable index of the tables of one metadata.State.
type catalog struct {
	state  *metadata.State
	seed   hashSeed
	byName map[string]*table
	byID   map[api.TableID]*table
	// withMinimum holds one table for each distinct minimum rule.
	withMinimum []*table
	logged      *logentry.Catalog
	// dictionaryTables maps the ID of each compression dictionary to its table.
	dictionaryTables map[uint32]api.TableID
	lostWriteTables  []api.TableID
	droppedFences    []droppedFence
	// flaggedTables holds those of lostWriteTables that flag unused IDs, and flaggedEpochs their epochs.
	flaggedTables []api.TableID
	flaggedEpochs map[api.TableID]uint64
	// lostWriteEpochs holds the epoch of the list of each loss record and each fence.
	lostWriteEpochs map[api.TableID]uint64
	// indexSets holds the table.indexes that are not nil.
	indexSets map[api.TableID]*evaluate.IndexSet
	// predecessors holds those of all indexes.
	predecessors []api.TableID
}

type table struct {
	*metadata.Table
	defaultScope []byte
	// minimumRule is nil if every rule is allowed.
	minimumRule *scope.Rule
	// minimumRuleErr is set if MinimumRule does not compile for the present membership.
	minimumRuleErr error
	// fenceError is the refusal for this table; nil unless it is fenced.
	fenceError *api.Error
	// hasSynchronousFence is set if a write under a rule other than ASYNC may be missing.
	hasSynchronousFence bool
	// lastFenceEpoch is the latest epoch whose orphans may write this table.
	lastFenceEpoch uint64
	// indexes is nil if the table has none.
	indexes *evaluate.IndexSet
}

func newCatalog(state *metadata.State, seed hashSeed, getAwaited func(*metadata.Fence) api.NodeSet) *catalog {
	c := &catalog{
		byName: map[string]*table{}, logged: &logentry.Catalog{NextTable: state.NextTable},
		dictionaryTables: map[uint32]api.TableID{}, indexSets: map[api.TableID]*evaluate.IndexSet{},
	}
	c.state = state
	c.seed = seed
	c.byID = map[api.TableID]*table{}
	for i := range state.Tables {
		t := &table{Table: &state.Tables[i], defaultScope: []byte(state.Tables[i].DefaultScope)}
		if t.MinimumRule != "" {
			c.compileMinimumRule(t, state.GetTopology())
		}
		c.byName[t.Name] = t
		c.byID[t.ID] = t
		c.logged.Live = append(c.logged.Live, t.ID)
		for _, dictionary := range t.Dictionaries {
			c.dictionaryTables[dictionary.ID] = t.ID
		}
	}
	for i := range state.Fences {
		fence := &state.Fences[i]
		for _, grant := range fence.Grants {
			for _, id := range grant.Tables {
				if !slices.Contains(c.logged.Fenced, id) {
					c.logged.Fenced = append(c.logged.Fenced, id)
				}
				t := c.byID[id]
				if t == nil {
					c.droppedFences = append(c.droppedFences, droppedFence{id, fence.Epoch})
					continue
				}
				t.hasSynchronousFence = t.hasSynchronousFence || !grant.Rule.Async
				t.lastFenceEpoch = max(t.lastFenceEpoch, fence.Epoch)
				if t.fenceError == nil {
					t.fenceError = describeFence(t.Name, fence, state.FormatNodes(getAwaited(fence)))
				}
			}
		}
	}
	c.addLosses()
	return c
}

func describeFence(tableName string, fence *metadata.Fence, awaited string) *api.Error {
	remedy := "they are being merged"
	if awaited != "" {
		remedy = fmt.Sprintf("awaiting %s: bring those nodes back, or give up their writes with 'quorate node declare-lost'",
			awaited)
	}
	return api.Errorf(api.CodeRefused, "table %q is fenced, because acknowledged writes after %d:%d may be missing; %s",
		tableName, fence.Epoch, fence.AfterIndex, remedy)
}

// findID returns the ID of the named table, or 0.
func (c *catalog) findID(name []byte) api.TableID {
	if t := c.byName[string(name)]; t != nil {
		return t.ID
	}
	return 0
}

// resolve returns the named table, if it is still the one that was prefetched as id.
func (c *catalog) resolve(name []byte, id api.TableID) (*table, *api.Error) {
	if t := c.byName[string(name)]; t != nil && t.ID == id {
		return t, nil
	}
	return nil, api.Errorf(api.CodeErr, "unknown table %.128q", name)
}
