package txn

import (
	"container/list"
	"iter"
	"math/bits"

	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/engine/commit"
)

const (
	// overlayBytesPerBucket sizes a linkTable: 262,144 buckets with the default budget.
	overlayBytesPerBucket = 2048
	// filterBitCount is the size of a bucket's filter. Its other 48 bits number a million links a second for nine years.
	filterBitCount = 16
	linksPerChunk  = 512
	// maxSpareChunkCount expired chunks are kept for later links.
	maxSpareChunkCount = 8
)

// linkTable is a hash table whose elements expire in the order of their insertion, like the match finder of an LZ77
// compressor. Links have consecutive numbers, and refer to each other by those. A number below firstNumber ends a list, so
// an expiry only advances firstNumber, and touches neither a bucket nor a write. Most lookups end at the bucket. The buckets
// never grow, because the overlay's budget bounds their load.
//
// The few writes that outlast their successors have their links copied to retained first.
// See journal/overlay-expiry.md.
type linkTable struct {
	// buckets has a length that is a power of two.
	buckets []linkBucket
	// chunks holds the links from firstNumber to below nextNumber. All its other elements are zero.
	chunks                  [][]keyLink
	firstNumber, nextNumber uint64
	// retained holds a list of *keyLink for each hash, oldest first. They are older than every link in chunks.
	retained         map[uint64]*list.List
	retainedElements map[*pendingWrite][]*list.Element
}

// linkBucket holds the number of a list's newest link, and below it a filter with one bit set for each of its hashes.
type linkBucket uint64

func (b linkBucket) getNumber() uint64 { return uint64(b >> filterBitCount) }

func getFilterBit(hash uint64) linkBucket { return 1 << (hash >> 32 % filterBitCount) }

// keyLink is an element of the list, in index order, of the written keys and request IDs that share a bucket.
type keyLink struct {
	hash, olderNumber uint64
	// owner is nil once the link has been removed. write is nil for the link of a request ID.
	owner *pendingWrite
	write *logentry.Write
	// order is nil unless owner may be suspended.
	order *commit.KeyOrder
}

// remove hides l. The next lookup that reaches it takes it out of its list.
func (l *keyLink) remove() { l.owner = nil }

func newLinkTable(maxOverlayBytes int) linkTable {
	return linkTable{
		buckets:     make([]linkBucket, 1<<bits.Len(uint(maxOverlayBytes/overlayBytesPerBucket/2))),
		firstNumber: linksPerChunk, nextNumber: linksPerChunk, // An empty bucket then has an expired number.
		retained: map[uint64]*list.List{}, retainedElements: map[*pendingWrite][]*list.Element{},
	}
}

func (t *linkTable) getBucket(hash uint64) *linkBucket {
	return &t.buckets[hash&uint64(len(t.buckets)-1)]
}

func (t *linkTable) getLink(number uint64) *keyLink {
	return &t.chunks[number/linksPerChunk-t.firstNumber/linksPerChunk][number%linksPerChunk]
}

// findNewest returns the first link of the list that may have hash, or nil. It may have another hash, or be removed.
func (t *linkTable) findNewest(hash uint64) *keyLink {
	if bucket := *t.getBucket(hash); bucket&getFilterBit(hash) != 0 && bucket.getNumber() >= t.firstNumber {
		return t.getLink(bucket.getNumber())
	}
	return nil
}

// insertLink returns a link of owner without a write.
func (t *linkTable) insertLink(hash uint64, owner *pendingWrite) *keyLink {
	if int(t.nextNumber/linksPerChunk-t.firstNumber/linksPerChunk) == len(t.chunks) {
		t.chunks = append(t.chunks, make([]keyLink, linksPerChunk))
	}
	link, bucket, filter := t.getLink(t.nextNumber), t.getBucket(hash), getFilterBit(hash)
	link.hash, link.owner = hash, owner
	if number := bucket.getNumber(); number >= t.firstNumber {
		link.olderNumber = number
		filter |= *bucket & (1<<filterBitCount - 1)
	}
	*bucket = linkBucket(t.nextNumber<<filterBitCount) | filter
	t.nextNumber++
	return link
}

func (t *linkTable) hasRetained() bool { return len(t.retainedElements) > 0 }

// listLinks yields the links with hash, newest first.
func (t *linkTable) listLinks(hash uint64) iter.Seq[*keyLink] {
	return func(yield func(*keyLink) bool) {
		for link := t.findNewest(hash); link != nil; link = t.findOlder(link) {
			if link.hash == hash && link.owner != nil && !yield(link) {
				return
			}
		}
		if t.hasRetained() {
			t.visitRetained(hash, (*list.List).Back, (*list.Element).Prev, yield)
		}
	}
}

// findOlder returns the next link of a list that is not removed, or nil, and takes the removed ones out of the list.
func (t *linkTable) findOlder(link *keyLink) *keyLink {
	for link.olderNumber >= t.firstNumber {
		older := t.getLink(link.olderNumber)
		if older.owner != nil {
			return older
		}
		link.olderNumber = older.olderNumber
	}
	return nil
}

func (t *linkTable) visitRetained(
	hash uint64, getFirst func(*list.List) *list.Element, getNext func(*list.Element) *list.Element, visit func(*keyLink) bool,
) {
	links := t.retained[hash]
	if links == nil {
		return
	}
	for next := getFirst(links); next != nil; {
		element := next
		next = getNext(next)
		if link := element.Value.(*keyLink); link.owner == nil {
			links.Remove(element)
		} else if !visit(link) {
			return
		}
	}
}

// retainLinks makes the links from firstNumber to below endNumber outlast their expiry, until releaseRetained.
func (t *linkTable) retainLinks(firstNumber, endNumber uint64) {
	for number := firstNumber; number < endNumber; number++ {
		link := *t.getLink(number)
		if link.owner == nil {
			continue
		}
		if t.retained[link.hash] == nil {
			t.retained[link.hash] = list.New()
		}
		t.retainedElements[link.owner] = append(t.retainedElements[link.owner], t.retained[link.hash].PushBack(&link))
	}
}

// listRetained yields the retained links with hash, oldest first.
func (t *linkTable) listRetained(hash uint64) iter.Seq[*keyLink] {
	return func(yield func(*keyLink) bool) {
		t.visitRetained(hash, (*list.List).Front, (*list.Element).Next, yield)
	}
}

// releaseRetained removes the retained links of owner.
func (t *linkTable) releaseRetained(owner *pendingWrite) {
	for _, element := range t.retainedElements[owner] {
		hash := element.Value.(*keyLink).hash
		if links := t.retained[hash]; links != nil {
			if links.Remove(element); links.Len() == 0 {
				delete(t.retained, hash)
			}
		}
	}
	delete(t.retainedElements, owner)
}

// expireLinks drops the links below endNumber.
func (t *linkTable) expireLinks(endNumber uint64) {
	for t.firstNumber < endNumber {
		start := t.firstNumber % linksPerChunk
		count := min(endNumber-t.firstNumber, linksPerChunk-start)
		chunk := t.chunks[0]
		clear(chunk[start : start+count])
		t.firstNumber += count
		if start+count < linksPerChunk {
			break
		}
		t.chunks[0] = nil
		t.chunks = t.chunks[1:]
		if len(t.chunks) < int((t.nextNumber-t.firstNumber)/linksPerChunk)+maxSpareChunkCount {
			t.chunks = append(t.chunks, chunk)
		}
	}
}
