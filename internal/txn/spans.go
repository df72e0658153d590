package txn

import (
	"bytes"
	"cmp"
	"iter"
	"sort"

	"github.com/gammazero/deque"
	"github.com/tidwall/btree"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/entry"
)

// maxLinksIndexedPerRange bounds the delay that an occasional range adds when the overlay is large.
const maxLinksIndexedPerRange = 512

// spanIndex orders the overlay's links by table, key and index. Ranges fill it, so a workload without
// them pays nothing. See journal/fault-suite.md.
type spanIndex struct {
	// links holds exactly the links of the overlay's writes up to lastIndex. It is nil before the first range.
	links     *btree.BTreeG[*keyLink]
	lastIndex uint64
}

func isLinkLess(a, b *keyLink) bool {
	if order := cmp.Or(cmp.Compare(a.write.Table, b.write.Table), bytes.Compare(a.write.Key, b.write.Key)); order != 0 {
		return order < 0
	}
	return b.owner != nil && (a.owner == nil || a.owner.Index < b.owner.Index) // A search key has no owner.
}

func (s *spanIndex) remove(pending *pendingWrite) {
	for i := 0; pending.Index <= s.lastIndex && i < len(pending.links); i++ {
		s.links.Delete(&pending.links[i])
	}
}

// iterateUnindexed yields, in index order, the writes that o.spans lacks.
func (o *overlay) iterateUnindexed(yield func(*pendingWrite) bool) {
	for _, writes := range []*deque.Deque[*pendingWrite]{&o.pinned, &o.writes} {
		for i := sort.Search(writes.Len(), func(i int) bool { return writes.At(i).Index > o.spans.lastIndex }); i < writes.Len(); i++ {
			if !yield(writes.At(i)) {
				return
			}
		}
	}
}

func (o *overlay) extendSpanIndex() {
	if o.spans.links == nil {
		o.spans.links = btree.NewBTreeGOptions(isLinkLess, btree.Options{NoLocks: true})
	}
	limit := o.spans.links.Len() + maxLinksIndexedPerRange
	for pending := range o.iterateUnindexed {
		for i := range pending.links {
			o.spans.links.Set(&pending.links[i])
		}
		if o.spans.lastIndex = pending.Index; o.spans.links.Len() >= limit {
			return
		}
	}
}

// iterateSpan yields the links of the writes to [start, end), each key's in index order. An empty end is open.
func (o *overlay) iterateSpan(table api.TableID, start, end []byte) iter.Seq[*keyLink] {
	isInSpan := func(link *keyLink) bool {
		write := link.write
		return write.Table == table && bytes.Compare(write.Key, start) >= 0 && (len(end) == 0 || bytes.Compare(write.Key, end) < 0)
	}
	return func(yield func(*keyLink) bool) {
		o.extendSpanIndex()
		isStopped := false
		o.spans.links.Ascend(&keyLink{write: &entry.Write{Table: table, Key: start}}, func(link *keyLink) bool {
			if !isInSpan(link) {
				return false
			}
			isStopped = !yield(link)
			return !isStopped
		})
		for pending := range o.iterateUnindexed {
			for i := range pending.links {
				if link := &pending.links[i]; isStopped || isInSpan(link) && !yield(link) {
					return
				}
			}
		}
	}
}
