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
	writes    deque.Deque[writeRecord]
	pinned    deque.Deque[*pendingWrite]
	suspended suspendedSet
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
		links: newLinkTable(maxBytes), indexKeys: newIndexKeys(), runKeyCount: sortedRunKeyCount, suspended: newSuspendedSet(),
	}
}

type pendingWrite struct {
	commit.Transaction
	entry logentry.Entry
	// bytes counts toward account.
	bytes   int
	account *fairshare.Account
	// hashes[i] belongs to entry.Writes[i].
	hashes []uint64
	// The arrays back hashes and entry.Writes for most writes, which saves two allocations.
	firstHashes [2]uint64
	firstWrite  [1]logentry.Write
}

// writeRecord holds what the eviction of most writes needs. The pendingWrite has left the processor's cache by then.
type writeRecord struct {
	pending *pendingWrite
	index   uint64
	// endLinkNumber follows the write's links.
	endLinkNumber      uint64
	account            *fairshare.Account
	bytes, deleteCount int32
	isSuspendable      bool
}

func newWriteRecord(pending *pendingWrite) writeRecord {
	record := writeRecord{
		pending: pending, index: pending.Index, account: pending.account, bytes: int32(pending.bytes),
		isSuspendable: pending.HasKeyOrders(),
	}
	for i := range pending.entry.Writes {
		if pending.entry.Writes[i].Delete {
			record.deleteCount++
		}
	}
	return record
}

// newPendingWrite returns a write with room for keyCount keys.
func newPendingWrite(keyCount int) *pendingWrite {
	pending := new(pendingWrite)
	pending.entry.Writes, pending.hashes = pending.firstWrite[:0], pending.firstHashes[:0]
	if keyCount > len(pending.firstWrite) {
		pending.entry.Writes = make([]logentry.Write, 0, keyCount)
		pending.hashes = slices.Grow(pending.hashes, keyCount)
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

// add indexes pending. idHash is unused without a request ID. orders is the result of commit.Transaction.Follow.
func (o *overlay) add(pending *pendingWrite, idHash uint64, orders []commit.KeyOrder) {
	for i, hash := range pending.hashes {
		link := o.links.insertLink(hash, pending)
		link.write = &pending.entry.Writes[i]
		if len(orders) > 0 {
			link.order = &orders[i]
		}
	}
	if pending.entry.ID != (api.RequestID{}) {
		if earlier := o.findIDLink(idHash, pending.entry.ID); earlier != nil {
			earlier.remove()
		}
		o.links.insertLink(idHash, pending)
	}
	pending.bytes = pending.entry.EstimateSize() + pendingWriteOverheadBytes
	pending.bytes += max(cap(pending.entry.Writes)-1, 0) * keyOverheadBytes
	record := newWriteRecord(pending)
	record.endLinkNumber = o.links.nextNumber
	o.writes.PushBack(record)
	o.countWrite(&record, 1)
	if len(pending.listIndexWrites()) > 0 {
		o.indexKeys.addWrite(pending)
	}
}

// countWrite adds a write to the overlay's sums if sign is 1, and subtracts it if sign is -1.
func (o *overlay) countWrite(record *writeRecord, sign int) {
	o.bytes += sign * int(record.bytes)
	record.account.Add(sign * int(record.bytes))
	o.deleteCount += sign * int(record.deleteCount)
	if record.isSuspendable {
		o.suspendableCount += sign
	}
}

// find returns the newest write to a key that has not aborted, or nil, and adds what that answer depends on.
func (o *overlay) find(hash uint64, table api.TableID, key []byte, dependencies *dependencySet) *keyLink {
	var aborted *keyLink
	for link := range o.links.listLinks(hash) {
		if !link.hasKey(table, key) {
			continue
		}
		if dependencies.observe(link.owner) {
			return link
		}
		aborted = keepLastAborted(aborted, link)
	}
	return nil
}

// findReplacement is find for the writes that leave a tombstone. It passes over the sums of ADDs.
func (o *overlay) findReplacement(hash uint64, table api.TableID, key []byte, dependencies *dependencySet) *keyLink {
	for link := range o.links.listLinks(hash) {
		isCandidate := link.hasKey(table, key) && (link.write.Delete || link.write.ReplacesCounter)
		if isCandidate && dependencies.observe(link.owner) {
			return link
		}
	}
	return nil
}

// keepLastAborted unlinks one of two consecutive aborted writes to a key, so that no later lookup visits both, and
// returns the other. A reader needs only the later abort record, which is safe no sooner. newer may be nil.
func keepLastAborted(newer, older *keyLink) *keyLink {
	switch {
	case newer == nil:
		return older
	case newer.owner.AbortRecord.Index < older.owner.AbortRecord.Index:
		newer.remove()
		return older
	default:
		older.remove()
		return newer
	}
}

func (l *keyLink) hasKey(table api.TableID, key []byte) bool {
	return l.write != nil && l.write.Table == table && bytes.Equal(l.write.Key, key)
}

// findByID returns the newest write with a request ID, or nil.
func (o *overlay) findByID(hash uint64, id api.RequestID) *pendingWrite {
	if link := o.findIDLink(hash, id); link != nil {
		return link.owner
	}
	return nil
}

func (o *overlay) findIDLink(hash uint64, id api.RequestID) *keyLink {
	for link := range o.links.listLinks(hash) {
		if link.write == nil && link.owner.entry.ID == id {
			return link
		}
	}
	return nil
}

// appendPredecessors appends the argument of commit.Transaction.Follow for pending.
func (o *overlay) appendPredecessors(predecessors []*commit.KeyOrder, pending *pendingWrite) []*commit.KeyOrder {
	if o.suspendableCount == 0 {
		return predecessors
	}
	for i, write := range pending.entry.Writes {
		link := o.find(pending.hashes[i], write.Table, write.Key, nil)
		var predecessor *commit.KeyOrder
		if link != nil && link.order.IsPending() {
			predecessor = link.order
		}
		predecessors = append(predecessors, predecessor)
	}
	return predecessors
}

func (o *overlay) findByIndex(index uint64) *pendingWrite {
	if offset := o.findWriteOffset(index); offset < o.writes.Len() && o.writes.At(offset).index == index {
		return o.writes.At(offset).pending
	}
	if offset := findOffset(&o.pinned, index); offset < o.pinned.Len() && o.pinned.At(offset).Index == index {
		return o.pinned.At(offset)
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

// findWriteOffset is findOffset for o.writes.
func (o *overlay) findWriteOffset(index uint64) int {
	return sort.Search(o.writes.Len(), func(i int) bool { return o.writes.At(i).index >= index })
}

// evict drops the writes that every prefetch sees: applied ones up to appliedIndex, and spilled ones up to
// storedIndex. An aborted write stays until it is applied, because readers depend on its abort record.
func (o *overlay) evict(appliedIndex, storedIndex uint64) {
	for o.runs.Len() > 0 && o.runs.Front().firstIndex <= storedIndex {
		o.runs.PopFront()
	}
	linkNumber, hasSuspended := o.links.firstNumber, len(o.suspended.byIndex) > 0
	for o.writes.Len() > 0 && o.writes.Front().index <= storedIndex {
		record := o.writes.PopFront()
		switch pending := record.pending; {
		case hasSuspended && pending.IsSuspended(): // releaseSuspended removes it.
			o.links.retainLinks(linkNumber, record.endLinkNumber)
			o.indexKeys.retainWrite(pending)
		case record.index > appliedIndex && pending.State == commit.Aborted:
			o.links.retainLinks(linkNumber, record.endLinkNumber)
			o.indexKeys.retainWrite(pending)
			o.pinned.PushBack(pending)
		default:
			o.remove(&record)
		}
		linkNumber = record.endLinkNumber
	}
	o.links.expireLinks(linkNumber)
	o.indexKeys.evict(storedIndex)
	for o.pinned.Len() > 0 && o.pinned.Front().Index <= appliedIndex {
		o.removeRetained(o.pinned.PopFront())
	}
}

// removeRetained removes a write that evict has kept.
func (o *overlay) removeRetained(pending *pendingWrite) {
	o.links.releaseRetained(pending)
	o.indexKeys.releaseWrite(pending)
	o.remove(new(newWriteRecord(pending)))
}

// remove leaves the write's links and index keys to its caller.
func (o *overlay) remove(record *writeRecord) {
	if o.links.hasRetained() && record.pending.State == commit.Committed {
		o.supersedeOlder(record.pending)
	}
	o.countWrite(record, -1)
}

// supersedeOlder hides the earlier writes to the keys of pending, which would otherwise reappear in place of the stored rows.
func (o *overlay) supersedeOlder(pending *pendingWrite) {
	for i, hash := range pending.hashes {
		for link := range o.links.listRetained(hash) {
			if link.owner.Index > pending.Index {
				break
			}
			if write := &pending.entry.Writes[i]; link.hasKey(write.Table, write.Key) {
				link.remove()
			}
		}
	}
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
