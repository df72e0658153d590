package feed

import (
	"math"
	"sync"
	"time"

	"github.com/tidwall/btree"
)

const (
	// DefaultCacheBytes holds about a second of 40,000 writes/s of 1 KB, and the chunks of the consumers that are behind.
	DefaultCacheBytes = 128 << 20
	// A chunk is cached for one to two cacheLifetimes. So an idle feed holds no memory, and no frame is served for long
	// after the log has dropped it.
	cacheLifetime = 4 * time.Second
	// maxRunLength bounds the work of one lookup. A live chunk often has only one frame.
	maxRunLength = 64
)

// tier divides the log at the index that was applied one to two cacheLifetimes ago. Each tier has its own readers, memory
// and turns, so no number of consumers that are far behind can delay those at the end of the log.
type tier int

const (
	tierLive tier = iota
	tierBacklog
)

// chunkCache holds only applied frames, which never change. It is safe for concurrent use.
type chunkCache struct {
	store    Store
	maxBytes int

	mutex sync.Mutex
	// chunks is keyed by last index. Two loads of the backlog may overlap.
	chunks btree.Map[uint64, *cachedChunk]
	queues [2]evictionQueue
	// expireChunks is scheduled exactly while isScheduled is set. isUsed says that there was a call since its last run.
	isScheduled, isUsed bool
	// The live tier follows liveAfterIndex. nextLiveAfterIndex was applied at the last expireChunks.
	liveAfterIndex, nextLiveAfterIndex uint64
}

type cachedChunk struct {
	*chunk
	queue *evictionQueue
	// chargedBytes includes the rows.
	chargedBytes int
	isOld        bool
}

// evictionQueue holds a tier's chunks, oldest first.
type evictionQueue struct {
	chunks     []*cachedChunk
	byteCount  int
	addedCount uint64
}

// findChunks returns up to maxRunLength consecutive chunks, from the one that holds index. It also returns the tier of index.
func (c *chunkCache) findChunks(index uint64) (run []*chunk, indexTier tier) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recordUseLocked()
	if index <= c.liveAfterIndex {
		indexTier = tierBacklog
	}
	c.chunks.Ascend(index, func(_ uint64, cached *cachedChunk) bool {
		if cached.firstIndex > index {
			return false
		}
		run, index = append(run, cached.chunk), cached.last.Index+1
		return len(run) < maxRunLength
	})
	return run, indexTier
}

// findGapEnd returns the index up to which the cache lacks what follows index.
func (c *chunkCache) findGapEnd(index uint64) uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	endIndex := uint64(math.MaxUint64)
	c.chunks.Ascend(index, func(_ uint64, next *cachedChunk) bool {
		if next.firstIndex > index {
			endIndex = next.firstIndex - 1
		}
		return false
	})
	return endIndex
}

// recordUse keeps the live tier open while consumers wait without reading.
func (c *chunkCache) recordUse() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recordUseLocked()
}

func (c *chunkCache) recordUseLocked() {
	c.isUsed = true
	if !c.isScheduled {
		c.isScheduled = true
		c.liveAfterIndex = c.store.GetApplied().Index
		c.nextLiveAfterIndex = c.liveAfterIndex
		time.AfterFunc(cacheLifetime, c.expireChunks)
	}
}

func (c *chunkCache) addChunk(added *chunk, chunkTier tier) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recordUseLocked()
	cached := &cachedChunk{chunk: added, queue: &c.queues[chunkTier]}
	cached.queue.chunks = append(cached.queue.chunks, cached)
	cached.queue.addedCount++
	c.chunks.Set(added.last.Index, cached)
	c.chargeBytes(cached, added.byteCount)
}

// addRowBytes does nothing if owner is not cached.
func (c *chunkCache) addRowBytes(owner *chunk, byteCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached, isCached := c.chunks.Get(owner.last.Index); isCached && cached.chunk == owner {
		c.chargeBytes(cached, byteCount)
	}
}

func (c *chunkCache) chargeBytes(cached *cachedChunk, byteCount int) {
	queue, maxBytes := cached.queue, c.maxBytes/4
	if queue == &c.queues[tierLive] {
		maxBytes = c.maxBytes - maxBytes
	}
	cached.chargedBytes += byteCount
	queue.byteCount += byteCount
	for queue.byteCount > maxBytes {
		c.evictOldest(queue)
	}
}

func (c *chunkCache) evictOldest(queue *evictionQueue) {
	oldest := queue.chunks[0]
	queue.chunks[0] = nil
	queue.chunks = queue.chunks[1:]
	queue.byteCount -= oldest.chargedBytes
	if cached, _ := c.chunks.Get(oldest.last.Index); cached == oldest {
		c.chunks.Delete(oldest.last.Index)
	}
	if queue == &c.queues[tierLive] {
		// Whoever still needs the chunk is behind, and must not evict the later ones by loading it again.
		c.liveAfterIndex = max(c.liveAfterIndex, oldest.last.Index)
	}
}

func (c *chunkCache) expireChunks() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.liveAfterIndex = max(c.liveAfterIndex, c.nextLiveAfterIndex)
	c.nextLiveAfterIndex = c.store.GetApplied().Index
	for i := range c.queues {
		queue := &c.queues[i]
		for len(queue.chunks) > 0 && queue.chunks[0].isOld {
			c.evictOldest(queue)
		}
		for _, cached := range queue.chunks {
			cached.isOld = true
		}
	}
	// A chunk that is left has been added since the last run, which is a use.
	c.isScheduled, c.isUsed = c.isUsed, false
	if c.isScheduled {
		time.AfterFunc(cacheLifetime, c.expireChunks)
	}
}
