package commit

import "slices"

// A suspended write takes effect at its copy, after entries that were logged later. If one of those changed the same
// key, the feed could show both only out of order. So a write follows the last write to each of its keys for as long
// as that one may be suspended. A successor waits, is suspended and is resumed as a dependent is, but it survives the
// abort of its predecessor.

// KeyOrder is an element of the list, in index order, of the Pending writes to one key that may be suspended. Its
// predecessor's write is a blocker of its own. Each key has its own list, so an abort costs one step for each key.
type KeyOrder struct {
	write                  *Transaction
	predecessor, successor *KeyOrder
}

// IsPending reports whether a later write to the key must follow o, which may be nil.
func (o *KeyOrder) IsPending() bool { return o != nil && o.write.State == Pending }

// HasSuspendedPredecessor reports whether an entry with these predecessors must be suspended from the start.
func HasSuspendedPredecessor(predecessors []*KeyOrder) bool {
	return slices.ContainsFunc(predecessors, func(order *KeyOrder) bool {
		return order != nil && order.write.waitsForResume()
	})
}

// Follow makes a write that has just been added wait for the earlier writes to its keyCount keys. predecessors is
// empty, or holds for each key the end of its list or nil. Follow returns the keys' new ends, or nil if the write
// cannot be suspended.
func (t *Transaction) Follow(keyCount int, predecessors []*KeyOrder) []KeyOrder {
	t.isSuspendable = t.isSuspendable || slices.ContainsFunc(predecessors, (*KeyOrder).IsPending)
	if !t.isSuspendable {
		return nil
	}
	t.keyOrders = make([]KeyOrder, keyCount)
	for i := range t.keyOrders {
		t.keyOrders[i].write = t
	}
	for i, predecessor := range predecessors {
		linkOrders(predecessor, &t.keyOrders[i])
	}
	return t.keyOrders
}

// HasKeyOrders reports whether Follow has returned any.
func (t *Transaction) HasKeyOrders() bool { return len(t.keyOrders) > 0 }

// linkOrders makes two elements adjacent. Either may be nil.
func linkOrders(predecessor, successor *KeyOrder) {
	if predecessor != nil {
		predecessor.successor = successor
	}
	if successor != nil {
		successor.predecessor = predecessor
	}
	if predecessor != nil && successor != nil {
		successor.write.countBlocker(predecessor.write)
	}
}

// unlinkKeys removes a resolved write from its keys' lists. Each successor then follows that key's predecessor.
func (t *Transaction) unlinkKeys() {
	for i := range t.keyOrders {
		order := &t.keyOrders[i]
		linkOrders(order.predecessor, order.successor)
		order.predecessor = nil
		order.successor = nil
	}
}

// appendSuccessors appends a write once for each key in which it directly follows t.
func (t *Transaction) appendSuccessors(writes []*Transaction) []*Transaction {
	for i := range t.keyOrders {
		if successor := t.keyOrders[i].successor; successor != nil {
			writes = append(writes, successor.write)
		}
	}
	return writes
}

// bypassAborted takes an aborted write out of the way of its successors.
func (t *Tracker) bypassAborted(write *Transaction) {
	earlierCount := len(t.bypassing)
	t.bypassing = write.appendSuccessors(t.bypassing)
	if write.GetResumeIndex() != 0 {
		for _, successor := range t.bypassing[earlierCount:] {
			successor.resumedBlockerCount--
		}
	}
	write.unlinkKeys()
}

// releaseBypassing completes bypassAborted. It is a step of Advance, because nothing may abort a ready transaction.
func (t *Tracker) releaseBypassing() {
	for _, successor := range t.bypassing {
		t.releaseBlocker(successor)
	}
	t.bypassing = nil
}
