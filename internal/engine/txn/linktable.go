package txn

import (
	"math/bits"

	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/engine/commit"
)

// overlayBytesPerBucket sizes a linkTable: 524,288 buckets with the default budget.
const overlayBytesPerBucket = 1024

// linkTable is a hash table whose elements hold their own hash and their neighbours in the bucket. A lookup mostly
// reads one empty bucket, and a removal searches nothing. It never grows, because the overlay's budget bounds its load.
// See journal/leader-loop.md.
type linkTable struct {
	// buckets holds the newest link of each list. Its length is a power of two.
	buckets []*keyLink
}

// keyLink is an element of the list, in index order, of the written keys and request IDs that share a bucket.
type keyLink struct {
	hash         uint64
	older, newer *keyLink
	// owner is nil unless the link is in the table. write is nil for the link of a request ID.
	owner *pendingWrite
	write *logentry.Write
	// order is nil unless owner may be suspended.
	order *commit.KeyOrder
}

func newLinkTable(maxOverlayBytes int) linkTable {
	return linkTable{buckets: make([]*keyLink, 1<<bits.Len(uint(maxOverlayBytes/overlayBytesPerBucket/2)))}
}

func (t *linkTable) getBucket(hash uint64) **keyLink {
	return &t.buckets[hash&uint64(len(t.buckets)-1)]
}

func (t *linkTable) insertLink(link *keyLink, owner *pendingWrite) {
	bucket := t.getBucket(link.hash)
	link.owner = owner
	link.older = *bucket
	if link.older != nil {
		link.older.newer = link
	}
	*bucket = link
}

// removeLink does nothing if link is not in the table.
func (t *linkTable) removeLink(link *keyLink) {
	if link.owner == nil {
		return
	}
	if link.older != nil {
		link.older.newer = link.newer
	}
	if link.newer != nil {
		link.newer.older = link.older
	} else {
		*t.getBucket(link.hash) = link.older
	}
	link.owner = nil
	link.older = nil
	link.newer = nil
}
