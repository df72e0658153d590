package kvstore

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// A stale key whose time is far in the future would take space until then. So the sweep's rounds also move a cursor through
// the whole expiry index, cyclically. The writes that can make a key stale pace it, which keeps the index within a constant
// multiple of the live keys, at a constant cost for each write. See journal/bugs/f964-stale-expiry-keys-fill-the-disk.md.

const (
	// The cursor passes keptKeysPerWrite keys that stay for each write. Stale keys take credit only if lacksCompactionSpace.
	keptKeysPerWrite = 4
	// A page's rows are read only if at least half of expirySampleCount random keys of it are stale.
	expirySampleCount = 16
)

// expiryCycle is the position of the cursor. It is not stored.
type expiryCycle struct {
	// cursor is the next index key, or nil at the start of a cycle.
	cursor []byte
	// creditKeyCount is the number of keys that the cursor may pass and keep.
	creditKeyCount int
	// hasCompleted is false during the first cycle, which needs no credit: restarts must not keep the cursor from the last keys.
	hasCompleted bool
}

// advanceCycle adds to staleKeys. It sets hasBacklog if the limit of a round, and not the credit, has stopped it.
func (r *sweepRound) advanceCycle() error {
	cycle := &r.cycle
	// A deletion marker is as large as its key, and frees it only in a compaction. While that does not fit, the markers of a
	// backlog would fill the disk. See journal/bugs/f1190-expiry-sweep-fills-the-disk.md.
	lacksSpace := false
	r.store.tryUseBuffer(func(buffer *writeBuffer) {
		if lacksSpace = buffer.fs.space.lacksCompactionSpace.Load(); lacksSpace {
			sendRequest(buffer.fs.gauge.requests)
		}
	})
	if !cycle.hasCompleted && !lacksSpace {
		cycle.creditKeyCount = max(cycle.creditKeyCount, maxSweepKeyCount/2)
	}
	keptCount := 0
	for _, table := range slices.Sorted(maps.Keys(r.bounds)) {
		for keys := r.getRemainingSpan(table); bytes.Compare(keys.lower, keys.upper) < 0; keys.lower = cycle.cursor {
			if cycle.creditKeyCount < expiryPageKeyCount {
				return nil
			}
			if len(r.staleKeys)+keptCount >= maxSweepKeyCount {
				r.hasBacklog = true
				return nil
			}
			page, err := r.store.listExpiryKeys(keys, expiryPageKeyCount)
			if err != nil {
				return err
			}
			if cycle.cursor = keys.upper; len(page) == expiryPageKeyCount {
				cycle.cursor = getSuccessor(page[len(page)-1].key)
			}
			staleCount, err := r.sweepPage(page)
			if err != nil {
				return err
			}
			keptCount += len(page) - staleCount
			if cycle.creditKeyCount -= len(page); !lacksSpace {
				cycle.creditKeyCount += staleCount
			}
		}
	}
	*cycle = expiryCycle{hasCompleted: true}
	return nil
}

// getRemainingSpan starts at the table's bound, below which the index has only Pebble's deletion markers.
func (r *sweepRound) getRemainingSpan(table api.TableID) span {
	keys := span{lower: encodeExpiryKey(table, uint64(r.bounds[table]), nil), upper: newTableSpan(prefixExpiry, table).upper}
	if bytes.Compare(r.cycle.cursor, keys.lower) > 0 {
		keys.lower = r.cycle.cursor
	}
	return keys
}

// sweepPage adds the stale keys of page to staleKeys, unless a sample shows that they are the minority.
func (r *sweepRound) sweepPage(page []expiryEntry) (staleCount int, err error) {
	if len(page) > expirySampleCount {
		// The simulator requires a deterministic seed.
		random := rand.New(rand.NewPCG(uint64(r.unixMillis), uint64(decodeExpiryTime(page[0].key))))
		sample := make([]expiryEntry, expirySampleCount)
		for i := range sample {
			sample[i] = page[random.IntN(len(page))]
		}
		if err := r.store.readExpiryRows(sample); err != nil || 2*len(listStaleKeys(sample)) < len(sample) {
			return 0, err
		}
	}
	if err := r.store.readExpiryRows(page); err != nil {
		return 0, err
	}
	staleKeys := listStaleKeys(page)
	r.staleKeys = append(r.staleKeys, staleKeys...)
	return len(staleKeys), nil
}

func listStaleKeys(entries []expiryEntry) (keys [][]byte) {
	for _, entry := range entries {
		if !entry.row.Found {
			keys = append(keys, entry.key)
		}
	}
	return keys
}
