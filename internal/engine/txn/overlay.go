package txn

import (
	"bytes"
	"slices"
	"sort"

	"github.com/gammazero/deque"
	"github.com/zeebo/xxh3"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/flow/fairshare"
)

// pendingWriteOverheadBytes approximates the memory of a pendingWrite, and keyOverheadBytes that of each further key.
const pendingWriteOverheadBytes, keyOverheadBytes = 768, 112

// overlayHeadroomDivisor lets one user fill eight ninths of the overlay, or of its part for suspended entries.
const overlayHeadroomDivisor = 8

// overlay indexes the writes that a prefetch may not have seen in the store.
type overlay struct {
	// writes is in index order. pinned holds the aborted writes before it that were evicted by a spill.
	writes, pinned deque.Deque[*pendingWrite]
	suspended      suspendedSet
	// links holds the written keys, and the newest write of each request ID.
	links     linkTable
	indexKeys indexKeys
	// runs covers a contiguous part of writes, each with at least runKeyCount written keys.
	runs               deque.Deque[sortedRun]
	runKeyCount        int
	bytes, deleteCount int
	// suspendableCount of the writes could be suspended when they were added.
	suspendableCount int
}

func newOverlay(maxBytes int) overlay {
	return overlay{
		links: newLinkTable(maxBytes), indexKeys: indexKeys{}, runKeyCount: sortedRunKeyCount, suspended: newSuspendedSet(),
	}
}

type pendingWrite struct {
	commit.Transaction
	entry logentry.Entry
	// bytes counts toward account.
	bytes          int
	wasSuspendable bool
	account        *fairshare.Account
	// links[i] belongs to entry.Writes[i].
	links  []keyLink
	idLink keyLink
	// The arrays back links and entry.Writes for a single write, which saves two allocations.
	firstLink  [1]keyLink
	firstWrite [1]logentry.Write
}

// newPendingWrite returns a write with room for keyCount keys.
func newPendingWrite(keyCount int) *pendingWrite {
	pending := new(pendingWrite)
	pending.entry.Writes = pending.firstWrite[:0]
	pending.links = pending.firstLink[:0]
	if keyCount > 1 {
		pending.entry.Writes = make([]logentry.Write, 0, keyCount)
		pending.links = make([]keyLink, 0, keyCount)
	}
	return pending
}

// listIndexWrites returns the changes of indexes that accompany rows. It omits those of a build, which no query reads.
func (p *pendingWrite) listIndexWrites() []logentry.Write {
	if writes := p.entry.Writes; len(writes) > 1 && !writes[0].IsIndexEntry {
		return writes[len(p.entry.ListRowWrites()):]
	}
	return nil
}

// hashSeed differs between epochs, so that a client cannot choose keys that share a bucket. It affects no result.
type hashSeed uint64

// hashKey hashes a request ID if table is 0.
func (s hashSeed) hashKey(table api.TableID, key []byte) uint64 {
	return xxh3.HashSeed(key, uint64(s)+uint64(table))
}

// add indexes pending, whose links have only their hashes set.
func (o *overlay) add(pending *pendingWrite) {
	for i := range pending.links {
		link := &pending.links[i]
		link.write = &pending.entry.Writes[i]
		o.links.insertLink(link, pending)
		if link.write.Delete {
			o.deleteCount++
		}
	}
	o.indexKeys.addWrite(pending)
	if pending.entry.ID != (api.RequestID{}) {
		if earlier := o.findByID(pending.idLink.hash, pending.entry.ID); earlier != nil {
			o.links.removeLink(&earlier.idLink)
		}
		o.links.insertLink(&pending.idLink, pending)
	}
	pending.bytes = pending.entry.EstimateSize() + pendingWriteOverheadBytes
	pending.bytes += max(cap(pending.links)-1, 0) * keyOverheadBytes
	o.bytes += pending.bytes
	pending.account.Add(pending.bytes)
	o.writes.PushBack(pending)
}

// find returns the newest write to a key that has not aborted, or nil, and adds what that answer depends on.
func (o *overlay) find(hash uint64, table api.TableID, key []byte, dependencies *dependencySet) *keyLink {
	var aborted *keyLink
	for link := *o.links.getBucket(hash); link != nil; {
		candidate := link
		link = link.older
		if !candidate.hasKey(hash, table, key) {
			continue
		}
		if dependencies.observe(candidate.owner) {
			return candidate
		}
		aborted = o.keepLastAborted(aborted, candidate)
	}
	return nil
}

// findReplacement is find for the writes that leave a tombstone. It passes over the sums of ADDs.
func (o *overlay) findReplacement(hash uint64, table api.TableID, key []byte, dependencies *dependencySet) *keyLink {
	for link := *o.links.getBucket(hash); link != nil; link = link.older {
		isCandidate := link.hasKey(hash, table, key) && (link.write.Delete || link.write.ReplacesCounter)
		if isCandidate && dependencies.observe(link.owner) {
			return link
		}
	}
	return nil
}

// keepLastAborted unlinks one of two consecutive aborted writes to a key, so that no later lookup visits both, and
// returns the other. A reader needs only the later abort record, which is safe no sooner. newer may be nil.
func (o *overlay) keepLastAborted(newer, older *keyLink) *keyLink {
	switch {
	case newer == nil:
		return older
	case newer.owner.AbortRecord.Index < older.owner.AbortRecord.Index:
		o.links.removeLink(newer)
		return older
	default:
		o.links.removeLink(older)
		return newer
	}
}

func (l *keyLink) hasKey(hash uint64, table api.TableID, key []byte) bool {
	return l.hash == hash && l.write != nil && l.write.Table == table && bytes.Equal(l.write.Key, key)
}

// findByID returns the newest write with a request ID, or nil.
func (o *overlay) findByID(hash uint64, id api.RequestID) *pendingWrite {
	for link := *o.links.getBucket(hash); link != nil; link = link.older {
		if link.hash == hash && link.write == nil && link.owner.entry.ID == id {
			return link.owner
		}
	}
	return nil
}

// setKeyOrders follows add, with the result of commit.Transaction.Follow.
func (o *overlay) setKeyOrders(pending *pendingWrite, orders []commit.KeyOrder) {
	for i := range orders {
		pending.links[i].order = &orders[i]
	}
	pending.wasSuspendable = len(orders) > 0
	if pending.wasSuspendable {
		o.suspendableCount++
	}
}

// appendPredecessors appends the argument of commit.Transaction.Follow for pending.
func (o *overlay) appendPredecessors(predecessors []*commit.KeyOrder, pending *pendingWrite) []*commit.KeyOrder {
	if o.suspendableCount == 0 {
		return predecessors
	}
	for i, write := range pending.entry.Writes {
		link := o.find(pending.links[i].hash, write.Table, write.Key, nil)
		var predecessor *commit.KeyOrder
		if link != nil && link.order.IsPending() {
			predecessor = link.order
		}
		predecessors = append(predecessors, predecessor)
	}
	return predecessors
}

func (o *overlay) findByIndex(index uint64) *pendingWrite {
	for _, writes := range []*deque.Deque[*pendingWrite]{&o.writes, &o.pinned} {
		offset := findOffset(writes, index)
		if offset < writes.Len() && writes.At(offset).Index == index {
			return writes.At(offset)
		}
	}
	if pending := o.suspended.byIndex[index]; pending != nil && pending.entry.Kind == logentry.KindWrite {
		return pending
	}
	return nil
}

// findOffset returns the offset of the first write at or above index.
func findOffset(writes *deque.Deque[*pendingWrite], index uint64) int {
	return sort.Search(writes.Len(), func(i int) bool { return writes.At(i).Index >= index })
}

// evict drops the writes that every prefetch sees: applied ones up to appliedIndex, and spilled ones up to
// storedIndex. An aborted write stays until it is applied, because readers depend on its abort record.
func (o *overlay) evict(appliedIndex, storedIndex uint64) {
	for o.runs.Len() > 0 && o.runs.Front().firstIndex <= storedIndex {
		o.runs.PopFront()
	}
	for o.writes.Len() > 0 && o.writes.Front().Index <= storedIndex {
		o.warmEvictions()
		switch pending := o.writes.PopFront(); {
		case pending.IsSuspended(): // releaseSuspended removes it.
		case pending.State == commit.Aborted:
			o.pinned.PushBack(pending)
		default:
			o.remove(pending)
		}
	}
	for o.pinned.Len() > 0 && o.pinned.Front().Index <= appliedIndex {
		o.remove(o.pinned.PopFront())
	}
}

// supersedeOlder unlinks the earlier writes to link's key, which would otherwise reappear in place of the stored one.
func (o *overlay) supersedeOlder(link *keyLink) {
	for older := link.older; older != nil; {
		candidate := older
		older = older.older
		if candidate.hasKey(link.hash, link.write.Table, link.write.Key) {
			o.links.removeLink(candidate)
		}
	}
}

func (o *overlay) remove(pending *pendingWrite) {
	for i := range pending.links {
		link := &pending.links[i]
		if pending.State == commit.Committed {
			o.supersedeOlder(link)
		}
		o.links.removeLink(link)
		if link.write.Delete {
			o.deleteCount--
		}
	}
	o.indexKeys.removeWrite(pending)
	o.links.removeLink(&pending.idLink)
	if pending.wasSuspendable {
		o.suspendableCount--
	}
	o.bytes -= pending.bytes
	pending.account.Add(-pending.bytes)
}

// dependencySet holds Pending transactions. Duplicates are harmless, so only recent ones are removed.
type dependencySet []*commit.Transaction

// observe reports whether pending has not aborted, and adds the transaction that makes that final. s may be nil.
func (s *dependencySet) observe(pending *pendingWrite) bool {
	decider := &pending.Transaction
	if pending.State == commit.Aborted {
		decider = pending.AbortRecord
	}
	if s != nil && decider.State == commit.Pending && !slices.Contains((*s)[max(len(*s)-8, 0):], decider) {
		*s = append(*s, decider)
	}
	return pending.State != commit.Aborted
}
