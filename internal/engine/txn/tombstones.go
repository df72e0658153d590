package txn

import (
	"math"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/storedvalue"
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
			key.tombstone = unknownTombstone // A spilled write has none yet.
		default:
			key.tombstone, err = p.store.GetTombstone(key.table, r.Operations[i].Key)
		}
	}
	return err
}

// readTombstone replaces key's prefetched tombstone if the overlay has a newer one.
func (s *Sequencer) readTombstone(key *prefetchedKey, name []byte) {
	if link := s.overlay.findReplacement(key.hash, key.table, name, &s.dependencies); link != nil {
		key.tombstone = link.owner.Version
	}
	if !s.catalog.logged.KeepsTombstones(key.table) {
		key.tombstone = unknownTombstone
	}
}

// markReplacedCounters follows the evaluation of r. A value that is no integer needs no tombstone: it fails every ADD.
func (s *Sequencer) markReplacedCounters(r *prefetchedRequest) {
	logged := s.catalog.logged
	if len(logged.Fenced)+len(logged.Resubmittable) == 0 || s.state.GetClusterVersion() < api.ClusterVersion4 {
		return
	}
	for i := range r.Operations {
		kind, key := r.Operations[i].Kind, &r.keys[r.keys[i].firstUse]
		if (kind == api.OpPut || kind == api.OpDelete) && logged.KeepsTombstones(key.table) {
			write := &r.pending.entry.Writes[key.writeCount-1]
			_, write.ReplacesCounter = storedvalue.ParseCounter(write.Value)
		}
	}
}
