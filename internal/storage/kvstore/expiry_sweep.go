package kvstore

import (
	"maps"
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// Apply does not read the row that it overwrites or deletes, so that row's key stays in the expiry index. Once its time
// has passed, or the cursor of expiryCycle reaches it, a round of the sweep finds it stale in the background, and a later
// Apply deletes it.

const (
	// sweepIntervalMillis is the pause after a round that has not reached maxSweepKeyCount.
	sweepIntervalMillis = 1000
	maxSweepKeyCount    = 16 * expiryPageKeyCount
)

// expiryBounds holds a lower bound on the expiry times of each table's index keys. An absent table has no key.
type expiryBounds map[api.TableID]int64

func (b expiryBounds) includeTime(table api.TableID, expiresAt int64) {
	if bound, isFound := b[table]; !isFound || expiresAt < bound {
		b[table] = expiresAt
	}
}

// expirySweep belongs to the applier.
type expirySweep struct {
	// added bounds the keys that were written since the last round began, and unswept the earlier ones. unswept is nil
	// before the first round and during each.
	added, unswept expiryBounds
	// result receives the running round when it ends. It is nil between rounds.
	result chan *sweepRound
	// nextRoundMillis is on the retention clock.
	nextRoundMillis int64
	// cycle belongs to the round while one runs.
	cycle expiryCycle
	// tables has the getTableBit of each table that may have index keys, and writeCount counts the writes of such tables since
	// the last round began.
	tables     uint64
	writeCount int
	// addedHashes has the hashKey of each index key that was written during the running round.
	addedHashes []uint64
}

func (s *expirySweep) countWrite(rowKey []byte) {
	if s.tables&getTableBit(rowKey) != 0 {
		s.writeCount++
	}
}

// addKey must be called for every index key that is written.
func (s *expirySweep) addKey(rowKey, expiryKey []byte) {
	s.added.includeTime(decodeTable(expiryKey), decodeExpiryTime(expiryKey))
	s.tables |= getTableBit(rowKey)
	if s.result != nil {
		s.addedHashes = append(s.addedHashes, hashKey(expiryKey))
	}
}

// advanceSweep reads nothing and waits for no round.
func (a *applier) advanceSweep() error {
	sweep := &a.expirySweep
	select {
	case round := <-sweep.result:
		if err := a.finishSweepRound(round); err != nil {
			return err
		}
	default:
	}
	if sweep.result != nil || a.progress.clockMillis < sweep.nextRoundMillis {
		return nil
	}
	round := &sweepRound{store: a.store, unixMillis: a.progress.frameMillis, bounds: sweep.unswept, cycle: sweep.cycle}
	round.cycle.creditKeyCount += keptKeysPerWrite * sweep.writeCount
	if round.bounds != nil {
		for table, expiresAt := range sweep.added {
			round.bounds.includeTime(table, expiresAt)
		}
	}
	result := make(chan *sweepRound, 1)
	*sweep = expirySweep{added: expiryBounds{}, result: result, tables: sweep.tables}
	a.backgroundWork = append(a.backgroundWork, func() {
		round.err = round.findStaleKeys()
		result <- round
	})
	return nil
}

func (a *applier) finishSweepRound(round *sweepRound) error {
	sweep := &a.expirySweep
	sweep.result = nil
	sweep.unswept, sweep.cycle = round.bounds, round.cycle
	for table := range round.bounds {
		sweep.tables |= getTableBit(encodeTableKey(prefixRow, table, nil))
	}
	if len(round.staleKeys) < maxSweepKeyCount && !round.hasBacklog {
		sweep.nextRoundMillis = a.progress.clockMillis + sweepIntervalMillis
	}
	if round.err != nil || len(round.staleKeys) == 0 {
		return round.err
	}
	slices.Sort(sweep.addedHashes)
	return a.store.database.update(func(changes batch) error {
		for _, key := range round.staleKeys {
			// A write during the round may have made the key current again. A later round then reads it again.
			if _, wasAdded := slices.BinarySearch(sweep.addedHashes, hashKey(key)); !wasAdded {
				changes.delete(key)
			}
		}
		return nil
	})
}

// sweepRound finds stale index keys that are due at unixMillis, and raises bounds past them. Then it advances cycle.
type sweepRound struct {
	store      *Store
	unixMillis int64
	bounds     expiryBounds
	cycle      expiryCycle
	staleKeys  [][]byte
	hasBacklog bool
	err        error
}

func (r *sweepRound) findStaleKeys() error {
	if r.bounds == nil {
		if err := r.store.useDatabase(r.loadBounds); err != nil {
			return err
		}
	}
	for _, table := range slices.Sorted(maps.Keys(r.bounds)) {
		if err := r.sweepTable(table); err != nil {
			return err
		}
	}
	return r.advanceCycle()
}

// loadBounds reads the first index key of each table.
func (r *sweepRound) loadBounds() (err error) {
	r.bounds = expiryBounds{}
	keys := newPrefixSpan(prefixExpiry)
	for hasMore := true; hasMore && err == nil; {
		hasMore = false
		err = r.store.database.scan(keys, ascending, func(key, _ []byte) error {
			r.bounds[decodeTable(key)] = decodeExpiryTime(key)
			keys.lower = newTableSpan(prefixExpiry, decodeTable(key)).upper
			hasMore = true
			return errStopScan
		})
	}
	return err
}

// sweepTable stops at the first row that the leader has yet to delete, so no round reads a backlog again.
func (r *sweepRound) sweepTable(table api.TableID) error {
	keys := span{
		lower: encodeExpiryKey(table, uint64(r.bounds[table]), nil),
		upper: encodeExpiryKey(table, uint64(r.unixMillis)+1, nil),
	}
	for r.bounds[table] <= r.unixMillis && len(r.staleKeys) < maxSweepKeyCount {
		page, err := r.store.readExpiryPage(keys, expiryPageKeyCount)
		if err != nil {
			return err
		}
		for _, entry := range page {
			r.bounds[table] = decodeExpiryTime(entry.key)
			if entry.row.Found {
				return nil
			}
			r.staleKeys = append(r.staleKeys, entry.key)
		}
		if len(page) < expiryPageKeyCount {
			r.bounds[table] = r.unixMillis + 1
			return nil
		}
		keys.lower = getSuccessor(page[len(page)-1].key)
	}
	return nil
}
