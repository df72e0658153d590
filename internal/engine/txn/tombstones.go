package txn

import (
	"math"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/txn/evaluate"
)

// While a table's lost writes may be resubmitted, the store keeps a tombstone for each delete, and for each put that an
// ADD could build on. The conditions api.IfTombstone and api.IfLastReplaced let a resubmission respect them.

// unknownTombstone equals the version of no write.
var unknownTombstone = api.Position{Epoch: math.MaxUint64}

// readTombstones follows the reads of r's keys.
func (p *prefetcher) readTombstones(r *prefetchedRequest) (err error) {
	for i := 0; i < len(r.Operations) && err == nil; i++ {
		key := &r.keys[i]
		switch {
		case !r.Operations[i].ReadsTombstone():
		case p.isSpilled:
			key.Tombstone = unknownTombstone // A spilled write has none yet.
		default:
			key.Tombstone, err = p.store.GetTombstone(key.Table, r.Operations[i].Key)
		}
	}
	return err
}

// readTombstone replaces key's prefetched tombstone if the overlay has a newer one.
func (s *Sequencer) readTombstone(key *evaluate.Key, name []byte) {
	if link := s.overlay.findReplacement(key.Hash, key.Table, name, &s.dependencies); link != nil {
		key.Tombstone = link.owner.Version
	}
	if !s.catalog.logged.KeepsTombstones(key.Table) {
		key.Tombstone = unknownTombstone
	}
}
