package replication

import (
	"errors"
	"slices"
	"sort"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/host"
)

var errChunkMismatch = errors.New("the frames of a relayed chunk differ from its shards in indexes or epoch")

// reorderBuffer assembles the chunks that arrive by different routes, and holds them until the log reaches them.
type reorderBuffer struct {
	// chunks is ascending by FirstIndex. Chunks overlap if the leader has sent a frame twice.
	chunks []*pendingChunk
	// bytes is at most maxBytes, unless there is only one chunk.
	bytes, maxBytes int
	codec           stripeCodec
}

type pendingChunk struct {
	chunkID
	Prerequisites
	// frames is nil until DataCount shards have arrived, and shards is nil afterwards.
	frames     []logentry.Frame
	shards     [][]byte
	shardCount int
	senders    api.NodeSet
	// seenAt is when the first shard arrived.
	seenAt host.Time
}

func (c *pendingChunk) getMemoryBytes() int { return c.ByteCount + frameOverheadBytes }

// findOrInsert makes room by dropping the highest indexes, which the log needs last. That may be the result itself.
func (b *reorderBuffer) findOrInsert(now host.Time, id chunkID, prerequisites Prerequisites) *pendingChunk {
	end := sort.Search(len(b.chunks), func(i int) bool { return b.chunks[i].FirstIndex > id.FirstIndex })
	for i := end - 1; i >= 0 && b.chunks[i].FirstIndex == id.FirstIndex; i-- {
		if b.chunks[i].chunkID == id {
			return b.chunks[i]
		}
	}
	// The prerequisites of any one transmission cover the frames.
	chunk := &pendingChunk{chunkID: id, Prerequisites: prerequisites, seenAt: now}
	b.chunks = slices.Insert(b.chunks, end, chunk)
	b.bytes += chunk.getMemoryBytes()
	for b.bytes > b.maxBytes && len(b.chunks) > 1 {
		b.remove(len(b.chunks) - 1)
	}
	return chunk
}

func (b *reorderBuffer) remove(offset int) {
	b.bytes -= b.chunks[offset].getMemoryBytes()
	b.chunks = slices.Delete(b.chunks, offset, offset+1)
}

// addFrames adds consecutive frames, of which there is at least one.
func (b *reorderBuffer) addFrames(now host.Time, frames []logentry.Frame, prerequisites Prerequisites) {
	chunk := b.findOrInsert(now, identifyChunk(frames, 1), prerequisites)
	chunk.frames = frames
	chunk.shards = nil
}

// addShard adds a shard of epoch. It discards the chunk if its frames turn out to be invalid.
func (b *reorderBuffer) addShard(now host.Time, from api.NodeID, epoch uint64, shard *Shard) error {
	chunk := b.findOrInsert(now, shard.chunkID, shard.Prerequisites)
	if chunk.frames != nil {
		return nil
	}
	if chunk.shards == nil {
		chunk.shards = make([][]byte, chunk.DataCount+1)
	}
	if chunk.shards[shard.Number] == nil {
		chunk.shardCount++
	}
	chunk.shards[shard.Number] = shard.Data
	chunk.senders = chunk.senders.With(from)
	if chunk.shardCount < chunk.DataCount {
		return nil
	}
	frames, err := logentry.ParseFrames(b.codec.decode(&chunk.chunkID, chunk.shards))
	chunk.shards = nil
	chunk.shardCount = 0
	if err != nil {
		return err
	}
	if !areConsecutive(frames, chunk.FirstIndex, epoch) || frames[len(frames)-1].LastIndex != chunk.LastIndex {
		return errChunkMismatch
	}
	chunk.frames = frames
	return nil
}

// findNext drops the chunks that end at or below lastIndex. It returns a complete chunk with the following entry, or
// nil and the nodes that have sent shards with that entry.
func (b *reorderBuffer) findNext(lastIndex uint64) (next *pendingChunk, senders api.NodeSet) {
	for offset := 0; offset < len(b.chunks) && b.chunks[offset].FirstIndex <= lastIndex+1; {
		switch chunk := b.chunks[offset]; {
		case chunk.LastIndex <= lastIndex:
			b.remove(offset)
		case chunk.frames != nil:
			return chunk, 0
		default:
			senders |= chunk.senders
			offset++
		}
	}
	return nil, senders
}

// findGapTime returns when a buffered chunk first showed that the next entry is missing, or now.
func (b *reorderBuffer) findGapTime(now host.Time) host.Time {
	if len(b.chunks) == 0 {
		return now
	}
	return b.chunks[0].seenAt
}

func identifyChunk(frames []logentry.Frame, dataCount int) chunkID {
	return chunkID{frames[0].FirstIndex, frames[len(frames)-1].LastIndex, dataCount, sumFrameBytes(frames)}
}

func sumFrameBytes(frames []logentry.Frame) (size int) {
	for i := range frames {
		size += len(frames[i].Data)
	}
	return size
}
