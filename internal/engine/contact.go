package engine

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

// interactiveTimeout is how long gateways limit pipelines after the last answer to an interactive client.
const interactiveTimeout = 2 * time.Second

// logAges marks the end of the leader's log. The store's own marks stand still while apply does, and a gateway
// must notice a gap in its contact then too.
type logAges struct {
	marks storage.AgeMarks
	// markedAt is 0 until the first call of describeContact.
	markedAt host.Time
}

// describeContact returns what a reply batch tells its gateway about the log.
func (l *leader) describeContact(now host.Time) forward.Contact {
	if !l.isServing {
		// The store may be far behind the log.
		return forward.Contact{WriteOutage: l.outage.cause, Catalog: l.engine.catalog}
	}
	horizon, ages := l.engine.config.Store.GetRequestHorizon(), &l.logAges
	if ages.markedAt != 0 {
		ages.marks.Advance(now-ages.markedAt, horizon.MaxAttemptAge, l.batcher.lastIndex)
	}
	ages.markedAt = now
	return forward.Contact{
		Position:    api.Position{Epoch: l.batcher.epoch, Index: l.batcher.lastIndex},
		SafeIndex:   l.grants.GetReleasedIndex(),
		StaleIndex:  max(horizon.StaleIndex, ages.marks.GetStaleIndex()),
		WriteOutage: l.outage.cause,

		ReplicatedIndex:       l.findReplicatedIndex(),
		HasInteractiveClients: now < l.interactiveUntil,
		HasParallelReads:      l.engine.config.Options.ParallelReads,
		Catalog:               l.engine.catalog,
	}
}

// describeCatalog returns forward.Contact.Catalog for state.
func describeCatalog(state *metadata.State) (catalog forward.Catalog) {
	if state.GetClusterVersion() < api.ClusterVersion5 {
		return catalog
	}
	catalog.Version = uint64(state.NextTable) + uint64(state.GetDropSequence())
	parents := map[api.TableID]bool{}
	for i := range state.Tables {
		if index := state.Tables[i].Index; index != nil && index.IsUnique {
			parents[index.Parent] = true
		}
	}
	for i := range state.Tables {
		if table := &state.Tables[i]; parents[table.ID] {
			catalog.UniqueTables |= forward.NewTableFilter([]byte(table.Name))
		}
	}
	return catalog
}
